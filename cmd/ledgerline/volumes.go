package main

import "github.com/spf13/cobra"

func init() {
	cmd := &cobra.Command{Use: "volumes", Short: "Show the cell of each top-level entry", GroupID: operatorGroup, Args: cobra.NoArgs}
	root.AddCommand(reading(cmd, func(in *invocation) error {
		for entry, err := range in.List(in.ctx, "/") {
			if err != nil {
				return err
			}
			path, cell := "/"+entry.Name, in.CellOf(entry.Attr.Inode)
			if err := in.out.record(map[string]string{"path": path, "cell": cell}, cell+"\t"+in.out.name(path)); err != nil {
				return err
			}
		}
		return nil
	}))
}
