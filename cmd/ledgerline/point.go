package main

import (
	"encoding/hex"
	"fmt"

	"github.com/spf13/cobra"

	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use:   "point PATH --size BYTES --digest SHA256 --locator TEXT",
		Short: "Point a file at contents that are stored already",
		Long: `Point a file at contents that are stored already, by setting its size, digest and
locator in one step. The mount does this itself; this is for a store of your own.`,
		GroupID: namespaceGroup,
		Args:    cobra.ExactArgs(1),
	}
	request := meta.Request{Op: meta.OpSetAttr, Set: meta.SetContent}
	override, flags := overrideFlag(cmd), cmd.Flags()
	digest := flags.String("digest", "", "the contents' SHA-256, in hexadecimal")
	flags.Uint64Var(&request.Size, "size", 0, "their size")
	flags.StringVar(&request.Value, "locator", "", "where they are")
	flags.SetAnnotation("locator", mayBeEmpty, []string{"an empty file is nowhere"})
	for _, name := range []string{"size", "digest", "locator"} {
		cmd.MarkFlagRequired(name)
	}
	root.AddCommand(writing(cmd, func(in *invocation) error {
		sum, err := hex.DecodeString(*digest)
		if err != nil || len(sum) != len(request.Digest) {
			return fmt.Errorf("%w: --digest is 64 hexadecimal digits", meta.Invalid)
		}
		request.Digest, request.Flags = meta.Digest(sum), override()
		return in.changeEach(in.args, request)
	}))
}
