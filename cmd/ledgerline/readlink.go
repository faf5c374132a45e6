package main

import "github.com/spf13/cobra"

func init() {
	cmd := &cobra.Command{Use: "readlink PATH...", Short: "Print the targets of symbolic links", GroupID: namespaceGroup, Args: cobra.MinimumNArgs(1)}
	root.AddCommand(reading(cmd, func(in *invocation) error {
		return in.eachPath(in.args, func(path string) error {
			target, err := in.Readlink(in.ctx, path)
			if err != nil {
				return err
			}
			return in.out.record(map[string]string{"path": path, "target": target}, in.out.name(target))
		})
	}))
}
