package main

import (
	"github.com/spf13/cobra"

	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use:     "hold NAME PATH...",
		Short:   "Lock files under a named legal hold",
		Long:    "Lock files under a named legal hold, which has no end until an administrator lifts it.\n`ledgerline stat` lists a file's holds.",
		Example: "  ledgerline hold case-1138 /letters/1962.pdf\n  ledgerline hold --lift case-1138 /letters/1962.pdf",
		GroupID: archiveGroup,
		Args:    cobra.MinimumNArgs(2),
	}
	lift := cmd.Flags().Bool("lift", false, "lift the hold")
	root.AddCommand(writing(cmd, func(in *invocation) error {
		op := meta.OpHold
		if *lift {
			op = meta.OpUnhold
		}
		return in.changeEach(in.args[1:], meta.Request{Op: op, Name: in.args[0]})
	}))
}
