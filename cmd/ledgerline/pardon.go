package main

import (
	"context"

	"github.com/spf13/cobra"

	"ledgerline/client"
)

func init() {
	root.AddCommand(ordering(&cobra.Command{
		Use:               "pardon",
		Aliases:           []string{"clear-quarantine"},
		Short:             "Clear the quarantine of a variant that was wrong twice",
		Long:              "Clear the quarantine of a variant that was wrong twice, so that it can be seated again.\nMend the variant first: `ledgerline status --json` holds the evidence, and `ledgerline evidence` checks it.",
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}, func(admin client.Admin, ctx context.Context, _ string) error { return admin.ClearQuarantine(ctx) }))
}
