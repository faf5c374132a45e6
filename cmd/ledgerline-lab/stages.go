package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"ledgerline/internal/lab/meter"
	"ledgerline/internal/lab/report"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "stages TRACE...",
		Short: "Say where requests waited, from the traces that scripts/observe took on separate machines",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			reads, writes, err := meter.SavedStages(paths)
			if err != nil {
				return err
			}
			if len(reads)+len(writes) == 0 {
				return errors.New("no request's whole way is in these traces; they must be of a cell's gateways, leader and seats")
			}
			return report.WriteRows(os.Stdout, append(report.StageRows("reads", reads), report.StageRows("writes", writes)...))
		},
	})
}
