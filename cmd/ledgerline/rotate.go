package main

import (
	"github.com/spf13/cobra"

	"ledgerline/client"
)

func init() {
	root.AddCommand(ordering(&cobra.Command{
		Use:   "rotate EXECUTOR",
		Short: "Hand a healthy executor's seat to a standby, and rebuild it",
		Long: `Hand a healthy executor's seat to a standby, and then rebuild it. Unlike eject,
this keeps three seats voting throughout.`,
	}, client.Admin.Rotate))
}
