package main

import (
	"strings"

	"github.com/spf13/cobra"
)

func init() {
	cmd := &cobra.Command{Use: "ln SOURCE... TARGET", Short: "Make hard or symbolic links", GroupID: namespaceGroup, Args: cobra.MinimumNArgs(2)}
	symbolic := cmd.Flags().BoolP("symbolic", "s", false, "make symbolic links")
	root.AddCommand(writing(cmd, func(in *invocation) error {
		link := in.session.Link
		if *symbolic {
			link = in.session.Symlink
		}
		return in.eachSource(false, func(from, to string) error {
			if strings.HasSuffix(to, "/") {
				return errFinalSlash
			}
			return in.changed(to)(link(in.ctx, from, to))
		})
	}))
}
