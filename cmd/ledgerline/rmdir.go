package main

import "github.com/spf13/cobra"

func init() {
	cmd := &cobra.Command{Use: "rmdir PATH...", Short: "Remove empty directories", GroupID: namespaceGroup, Args: cobra.MinimumNArgs(1)}
	root.AddCommand(writing(cmd, func(in *invocation) error {
		return in.eachPath(in.args, func(path string) error {
			if err := in.session.Rmdir(in.ctx, path); err != nil {
				return err
			}
			return in.out.record(map[string]string{"removed": path}, "")
		})
	}))
}
