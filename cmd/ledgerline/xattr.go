package main

import (
	"github.com/spf13/cobra"

	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{Use: "xattr", Short: "List, read, set and remove extended attributes", GroupID: namespaceGroup}
	cmd.AddCommand(
		reading(&cobra.Command{Use: "list PATH", Short: "Print the attributes' names", Args: cobra.ExactArgs(1)}, listXattrs),
		reading(&cobra.Command{Use: "get PATH NAME", Short: "Print an attribute's value", Args: cobra.ExactArgs(2)}, getXattr),
		writing(&cobra.Command{
			Use: "set PATH NAME VALUE", Short: "Set an attribute; name it user.NAME for mounts to list it", Args: cobra.ExactArgs(3), Annotations: map[string]string{dataFrom: "2"},
		}, func(in *invocation) error {
			return in.changeEach(in.args[:1], meta.Request{Op: meta.OpSetXattr, Name: in.args[1], Value: in.args[2]})
		}),
		writing(&cobra.Command{Use: "rm PATH NAME", Short: "Remove an attribute", Args: cobra.ExactArgs(2)}, func(in *invocation) error {
			return in.changeEach(in.args[:1], meta.Request{Op: meta.OpRemoveXattr, Name: in.args[1]})
		}),
	)
	root.AddCommand(family(cmd))
}

func listXattrs(in *invocation) error {
	names, err := in.ListXattr(in.ctx, in.args[0])
	if err != nil {
		return about(in.args[0], err)
	}
	for _, name := range names {
		if err := in.out.record(map[string]string{"name": name}, in.out.name(name)); err != nil {
			return err
		}
	}
	return nil
}

func getXattr(in *invocation) error {
	value, err := in.GetXattr(in.ctx, in.args[0], in.args[1])
	if err != nil {
		return about(in.args[0], err)
	}
	return in.out.record(map[string]string{"name": in.args[1], "value": value}, in.out.name(value))
}
