package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/spf13/cobra"

	"ledgerline/internal/lab/load"
	"ledgerline/internal/lab/report"
)

func init() {
	var where site
	var count int
	var asJSON bool
	command := &cobra.Command{
		Use:   "latency",
		Short: "Measure one client that sends one request at a time",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx := command.Context()
			where.faultless = true
			return where.with(ctx, 0, func(s *service) error {
				conns, hangUp, err := load.Dial(ctx, s.config, 1)
				if err != nil {
					return err
				}
				defer hangUp()
				reads, writes, err := load.Alone(ctx, conns[0], fmt.Sprintf("/lab-%08x", rand.Uint32()), count)
				switch {
				case err != nil:
				case asJSON:
					err = json.NewEncoder(os.Stdout).Encode(map[string]report.Percentiles{"read_ms": reads, "write_ms": writes})
				default:
					_, err = fmt.Printf("reads   %s\nwrites  %s\n", reads, writes)
				}
				return err
			})
		},
	}
	where.addFlags(command.Flags())
	command.Flags().IntVar(&count, "count", 2000, "the files to create, look up and remove")
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	root.AddCommand(command)
}
