package main

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"ledgerline/client"
)

// target is one entry of Prometheus's file-based discovery.
type target struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

func init() {
	cmd := &cobra.Command{
		Use:   "targets",
		Short: "List the nodes' metrics addresses, as Prometheus reads them from a file",
		Long: `List the nodes' metrics addresses, as Prometheus reads them from a file. The output is
always JSON. Metrics are on loopback, so each machine needs a scraper of its own.`,
		Example:           "  ledgerline targets --machine db1 > monitoring/targets.json",
		GroupID:           operatorGroup,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	machine := cmd.Flags().String("machine", "", "list only the nodes of the machine with this `NAME`")
	root.AddCommand(reading(cmd, func(in *invocation) error {
		status, err := in.Status(in.ctx)
		if err != nil {
			return err
		}
		targets, err := targetsOf(status, *machine)
		if err != nil {
			return err
		}
		text, _ := json.MarshalIndent(targets, "", "  ")
		return in.out.record(targets, string(text))
	}))
}

// targetsOf fails rather than leave out a cell, which would then go unwatched.
func targetsOf(status *client.Status, machine string) (targets []target, err error) {
	for _, cell := range status.Cells {
		if len(cell.Nodes) == 0 {
			return nil, fmt.Errorf("nothing is known of %s; see `ledgerline status`", cell.Name)
		}
		for _, n := range cell.Nodes {
			if n.MetricsAddress != "" && (machine == "" || machine == n.Machine) {
				labels := map[string]string{"cell": cell.Name, "node": n.ID, "kind": n.Kind, "machine": n.Machine}
				targets = append(targets, target{[]string{n.MetricsAddress}, labels})
			}
		}
	}
	if len(targets) == 0 {
		return nil, errors.New("no node is listed; check --machine, and use an administrator's certificate")
	}
	return targets, nil
}
