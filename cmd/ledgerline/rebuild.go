package main

import (
	"github.com/spf13/cobra"

	"ledgerline/client"
)

func init() {
	root.AddCommand(ordering(&cobra.Command{
		Use:   "rebuild EXECUTOR",
		Short: "Destroy an executor's key and data, and resync it",
		Long: `Destroy an executor's key and data. If it has a seat, a standby takes that. It
then copies the state afresh, checked against two variants.`,
	}, client.Admin.Rebuild))
}
