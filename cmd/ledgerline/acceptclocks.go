package main

import (
	"context"

	"github.com/spf13/cobra"

	"ledgerline/client"
)

func init() {
	root.AddCommand(ordering(&cobra.Command{
		Use:   "accept-clocks",
		Short: "Let the cell's time follow the monitors' clocks through a step of more than a day",
		Long: "Let the cell's time of day follow the monitors' clocks through the step that `ledgerline status` reports.\n" +
			"Check the clocks first. The cell's time never goes back, and retention and certificates end by it.",
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}, func(admin client.Admin, ctx context.Context, _ string) error { return admin.AcceptClocks(ctx) }))
}
