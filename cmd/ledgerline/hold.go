package main

import (
	"github.com/spf13/cobra"

	"ledgerline/meta"
)

func init() {
	cmd := &cobra.Command{
		Use:   "hold NAME PATH...",
		Short: "Lock files under a named legal hold",
		Long: `Lock files under a named legal hold, which has no end until it is lifted. Both need an administrator with uid 0.
"ledgerline stat" lists a file's holds.

In a vault, a hold on a directory covers all that is beneath it, and each later deposit once it settles.
Elsewhere it would lock only the directory itself, so one that has files is refused. With -r the hold is put on all that
is beneath the directory now, but not on what arrives later. With --directory-only the files stay free.`,
		Example: "  ledgerline hold case-1138 /letters/1962.pdf\n  ledgerline hold -r case-1138 /letters\n  ledgerline hold --lift -r case-1138 /letters",
		GroupID: archiveGroup,
		Args:    cobra.MinimumNArgs(2),
	}
	lift := cmd.Flags().Bool("lift", false, "lift the hold")
	protect := protectFlag(cmd)
	root.AddCommand(writing(cmd, func(in *invocation) error {
		op := meta.OpHold
		if *lift {
			op = meta.OpUnhold
		}
		return protect(in, in.args[1:], meta.Request{Op: op, Name: in.args[0]})
	}))
}
