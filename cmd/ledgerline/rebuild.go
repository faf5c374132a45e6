package main

import (
	"context"

	"github.com/spf13/cobra"

	"ledgerline/client"
)

func init() {
	cmd := &cobra.Command{
		Use:   "rebuild EXECUTOR",
		Short: "Give an executor a new key and an empty folder, and resync it",
		Long: `Retire an executor's key, and set its data aside. If it has a seat, a standby takes
that. It then copies the state afresh, checked against the others. The old data is
deleted once copies of three variants would survive a power cut.

The order is refused while the cell would need that copy to outlast one lying variant
and one lost machine. If you know that this variant is the one that lies, say so with
--distrust: what its copies claim then no longer holds the order up.

While an alarm says that the executor's dissent is unresolved, --distrust does one thing
only: it accepts the history that outvoted the executor, and gives up the store that
dissented. That store may be the sound one, so read docs/operating/ALERTS.md first.`,
	}
	// This gains the rebuilding of a lying variant's last copy, which is no gain that was measured. It is off because no program can
	// tell that from an honest variant's last copy. Turn it on when the evidence shows which variant lies (journal/giving-up-a-copy.md).
	distrust := cmd.Flags().Bool("distrust", false, "take the executor's variant for the one that lies")
	root.AddCommand(ordering(cmd, func(admin client.Admin, ctx context.Context, executor string) error {
		if *distrust {
			return admin.RebuildDistrusted(ctx, executor)
		}
		return admin.Rebuild(ctx, executor)
	}))
}
