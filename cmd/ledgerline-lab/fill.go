package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"ledgerline/client"
	"ledgerline/internal/lab/load"
)

// connectionsPerGateway is few enough for requests to share packets, and enough
// for replies to be checked on several cores.
const connectionsPerGateway = 2

func init() {
	var s scope
	var config, state, cell string
	command := &cobra.Command{
		Use:   "fill WORKLOAD.json --config FILE --state FILE",
		Short: "Fill a running cluster once, for any number of runs with the same --state",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			w, err := s.load(args[0])
			if err != nil {
				return err
			}
			service, err := client.LoadConfig(config)
			if err != nil {
				return err
			}
			ns := load.NewNamespace(planOf(w))
			if _, err := fill(command.Context(), ns, service, cell); err != nil {
				return err
			}
			return ns.Save(state)
		},
	}
	s.addFlags(command.Flags())
	command.Flags().StringVar(&config, "config", "", "the cluster's client configuration `file`")
	command.Flags().StringVar(&state, "state", "", "the `file` in which to keep what is known of the namespace")
	command.Flags().StringVar(&cell, "cell", "", "put the whole namespace in the cell of this `name` (default: each volume in the emptiest)")
	command.MarkFlagRequired("config")
	command.MarkFlagRequired("state")
	root.AddCommand(command)
}

// fill creates a namespace, in one cell if that is named, and returns how many writes it made a second.
func fill(ctx context.Context, ns *load.Namespace, config *client.Config, cell string) (float64, error) {
	conns, hangUp, err := load.Dial(ctx, config, fewConnections(config))
	if err != nil {
		return 0, err
	}
	defer hangUp()
	if cell != "" {
		if conns, err = load.MakingVolumesIn(ctx, cell, conns); err != nil {
			return 0, err
		}
	}
	rate, err := withProgress("filling", ns.FillWrites(), func(progress load.Progress) error { return ns.Fill(ctx, conns, progress) })
	if err != nil {
		return 0, fmt.Errorf("filling the namespace: %w", err)
	}
	return rate, nil
}

func fewConnections(config *client.Config) int {
	return connectionsPerGateway * len(config.Cells[0].Gateways)
}
