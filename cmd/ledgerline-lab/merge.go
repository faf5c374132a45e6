package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"ledgerline/internal/input"
	"ledgerline/internal/lab/report"
)

func init() {
	var out output
	command := &cobra.Command{
		Use:   "merge REPORT.json...",
		Short: "Join the reports of generators that ran with --part and one --start-at",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			parts := make([]*report.Report, len(paths))
			for i, path := range paths {
				data, err := input.ReadText(path)
				if err != nil {
					return err
				}
				parts[i] = new(report.Report)
				if err := json.Unmarshal(data, parts[i]); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			merged, err := report.Merge(parts)
			if err != nil {
				return err
			}
			return out.write(merged)
		},
	}
	out.addFlags(command.Flags())
	root.AddCommand(command)
}
