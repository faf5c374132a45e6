package main

import (
	"github.com/spf13/cobra"

	"ledgerline/internal/daemon/confine"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:    confine.LauncherCommand + " POLICY",
		Short:  "Confine this process, and become an executor, for the warden that started it",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE:   func(_ *cobra.Command, args []string) error { return confine.Launch(args[0]) },
	})
}
