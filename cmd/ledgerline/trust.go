package main

import (
	"github.com/spf13/cobra"

	"ledgerline/client"
)

func init() {
	root.AddCommand(ordering(&cobra.Command{
		Use:   "trust EXECUTOR",
		Short: "Name the copy to believe when only one variant is left",
		Long: `Name the copy to believe when only one variant is left to attest the state.
It is also accepted once only two have been left for a minute, since one may serve nothing.

The other executors then resync from it alone, so no vote checks what it holds.
If it was compromised, its lies become the state.`,
	}, client.Admin.Trust))
}
