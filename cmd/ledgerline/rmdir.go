package main

import (
	"github.com/spf13/cobra"

	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{Use: "rmdir PATH...", Short: "Remove empty directories", GroupID: namespaceGroup, Args: cobra.MinimumNArgs(1)}
	root.AddCommand(writing(cmd, func(in *invocation) error {
		return in.eachPath(in.args, func(path string) error {
			at, name, err := in.placeToRemove(path)
			if err == nil {
				_, err = in.session.Do(in.ctx, &meta.Request{Op: meta.OpRmdir, At: at, Path: name})
			}
			if err != nil {
				return err
			}
			return in.out.record(map[string]string{"removed": path}, "")
		})
	}))
}
