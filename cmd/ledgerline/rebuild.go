package main

import (
	"github.com/spf13/cobra"

	"ledgerline/client"
)

func init() {
	root.AddCommand(ordering(&cobra.Command{
		Use:   "rebuild EXECUTOR",
		Short: "Give an executor a new key and an empty folder, and resync it",
		Long: `Retire an executor's key, and set its data aside. If it has a seat, a standby takes
that. It then copies the state afresh, checked against two variants. The old data is
deleted once copies of three variants would survive a power cut.`,
	}, client.Admin.Rebuild))
}
