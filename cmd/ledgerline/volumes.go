package main

import (
	"cmp"

	"github.com/spf13/cobra"
)

func init() {
	cmd := &cobra.Command{Use: "volumes", Short: "Show the cell of each top-level entry", GroupID: operatorGroup, Args: cobra.NoArgs}
	cmd.AddCommand(adoptCommand(), dropCommand())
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

func adoptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "adopt PATH",
		Short: "Lead clients to a top-level entry that a recovery has left undecided or hidden",
		Args:  cobra.ExactArgs(1),
	}
	cell := cmd.Flags().String("cell", "", "the cell whose entry is meant, if several have one")
	return reading(cmd, func(in *invocation) error {
		renamed, err := in.AdoptVolume(in.ctx, in.args[0], *cell)
		return cmp.Or(about(in.args[0], err), printRenamed(in, renamed))
	})
}

func dropCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drop PATH",
		Short: "Give another name to a top-level entry that a recovery has left undecided or hidden",
		Args:  cobra.ExactArgs(1),
	}
	return reading(cmd, func(in *invocation) error {
		renamed, err := in.DropVolume(in.ctx, in.args[0])
		return cmp.Or(about(in.args[0], err), printRenamed(in, renamed))
	})
}

func printRenamed(in *invocation, paths []string) (err error) {
	for _, path := range paths {
		err = cmp.Or(err, in.out.record(map[string]string{"renamed_to": path}, "an entry of that name is now "+printable(path)))
	}
	return err
}
