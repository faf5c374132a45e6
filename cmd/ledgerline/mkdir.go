package main

import (
	"context"

	"github.com/spf13/cobra"

	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{Use: "mkdir PATH...", Short: "Make directories", GroupID: namespaceGroup, Args: cobra.MinimumNArgs(1)}
	parents := cmd.Flags().BoolP("parents", "p", false, "make missing parents, and accept a directory that exists")
	mode := modeFlag(cmd, 0o755)
	cell := cmd.Flags().String("cell", "", "make top-level directories in this cell, and not in the emptiest")
	cmd.MarkFlagsMutuallyExclusive("parents", "cell")
	root.AddCommand(writing(cmd, func(in *invocation) error {
		mkdir := in.session.Mkdir
		if *parents {
			mkdir = in.session.MkdirAll
		} else if *cell != "" {
			mkdir = func(ctx context.Context, path string, mode uint32) (*meta.Attr, error) {
				return in.session.MakeVolume(ctx, path, mode, *cell)
			}
		}
		return in.eachPath(in.args, func(path string) error {
			return in.changed(path)(mkdir(in.ctx, path, uint32(*mode)))
		})
	}))
}
