package main

import (
	"encoding/hex"

	"github.com/spf13/cobra"
)

func init() {
	root.AddCommand(writing(&cobra.Command{
		Use: "nonce", Short: "Print 32 random bytes that no single executor chose",
		GroupID: archiveGroup, Args: cobra.NoArgs, ValidArgsFunction: cobra.NoFileCompletions,
	}, func(in *invocation) error {
		nonce, err := in.session.Nonce(in.ctx)
		if err != nil {
			return err
		}
		text := hex.EncodeToString(nonce)
		return in.out.record(map[string]string{"nonce": text}, text)
	}))
}
