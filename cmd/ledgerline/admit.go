package main

import (
	"context"

	"github.com/spf13/cobra"

	"ledgerline/client"
)

func init() {
	root.AddCommand(ordering(&cobra.Command{
		Use:   "admit",
		Short: "Go on without a monitor that the others are waiting for",
		Long: `Go on without a monitor that the others are waiting for. Status names it and its machine.
A majority of the monitors must be running, and none of them refilling a lost disk.
A leader that waits for executors to confirm its log goes on without them too.

This is your word that none of those monitors has had its disk lost, restored or rolled back.
If one has, writes that only it and the absent monitor held can be lost. So the cell skips the
numbers that they may have drawn, and "collect" spares older contents, as after a recovery.`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}, func(admin client.Admin, ctx context.Context, _ string) error { return admin.Admit(ctx) }))
}
