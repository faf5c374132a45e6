package main

import (
	"context"

	"github.com/spf13/cobra"

	"ledgerline/client"
)

func init() {
	root.AddCommand(ordering(&cobra.Command{
		Use:   "accept-clocks [MONITOR]",
		Short: "Say which clocks are right, when the cell doubts its time and refuses writes",
		Long: "Let the cell's time of day follow the monitors' clocks through the step that `ledgerline status` reports.\n" +
			"If they were set back, it stands still until they reach it.\n" +
			"If the clocks disagree, name the MONITOR whose clock is right.\n" +
			"Check the clocks first. The cell's time never goes back, and retention and certificates end by it.",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, func(admin client.Admin, ctx context.Context, monitor string) error {
		if monitor == "" {
			return admin.AcceptClocks(ctx)
		}
		return admin.FollowClock(ctx, monitor)
	}))
}
