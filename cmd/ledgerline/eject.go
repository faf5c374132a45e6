package main

import (
	"github.com/spf13/cobra"

	"ledgerline/client"
)

func init() {
	root.AddCommand(ordering(&cobra.Command{
		Use:   "eject EXECUTOR",
		Short: "Restart an executor, and give its seat to a standby",
		Long: `Restart an executor. If it has a seat, a standby takes that. It keeps its data,
and rejoins the pool once it has caught up.`,
	}, client.Admin.Eject))
}
