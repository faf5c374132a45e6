package main

import (
	"errors"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use: "touch PATH...", Short: "Make empty files, or set the times of those that exist",
		GroupID: namespaceGroup, Args: cobra.MinimumNArgs(1),
	}
	mode := modeFlag(cmd, 0o644)
	root.AddCommand(writing(cmd, func(in *invocation) error {
		return in.eachPath(in.args, func(path string) error {
			attr, err := in.session.Create(in.ctx, path, uint32(*mode), client.Content{})
			// A path such as "/" or "a/.." exists, but is no place for a new name.
			if errors.Is(err, meta.Exists) || errors.Is(err, meta.Invalid) {
				return in.changeEach([]string{path}, meta.Request{Op: meta.OpSetAttr, Set: meta.SetAtimeNow | meta.SetMtimeNow})
			}
			return in.changed(path)(attr, err)
		})
	}))
}
