package main

import (
	"github.com/spf13/cobra"

	"ledgerline/internal/gateway"
	"ledgerline/internal/monitor"
	"ledgerline/internal/node"
	"ledgerline/internal/process"
)

func init() {
	builds := map[node.Kind]process.Build{
		node.Monitor: func(host *process.Host) (node.Actor, error) {
			return monitor.New(host.Env, &host.Config.Cell)
		},
		node.Gateway: func(host *process.Host) (node.Actor, error) {
			return gateway.New(host.Env, host.Post, host.Clients, host.ClientTLS, host.Config.Cells)
		},
	}
	root.AddCommand(&cobra.Command{
		Use:       "node KIND",
		Short:     "Run a monitor or a gateway for the warden that started it",
		Hidden:    true,
		ValidArgs: []string{string(node.Monitor), string(node.Gateway)},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		Run:       func(_ *cobra.Command, args []string) { process.Main(builds[node.Kind(args[0])]) },
	})
}
