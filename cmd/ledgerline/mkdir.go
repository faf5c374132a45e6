package main

import "github.com/spf13/cobra"

func init() {
	cmd := &cobra.Command{Use: "mkdir PATH...", Short: "Make directories", GroupID: namespaceGroup, Args: cobra.MinimumNArgs(1)}
	parents := cmd.Flags().BoolP("parents", "p", false, "make missing parents, and accept a directory that exists")
	mode := modeFlag(cmd, 0o755)
	root.AddCommand(writing(cmd, func(in *invocation) error {
		mkdir := in.session.Mkdir
		if *parents {
			mkdir = in.session.MkdirAll
		}
		return in.eachPath(in.args, func(path string) error {
			return in.changed(path)(mkdir(in.ctx, path, uint32(*mode)))
		})
	}))
}
