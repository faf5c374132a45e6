package main

import (
	"github.com/spf13/cobra"

	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/gateway"
	"ledgerline/internal/daemon/process"
)

func init() {
	builds := map[node.Kind]process.Build{
		node.Monitor: func(kit *process.Kit) (node.Actor, error) {
			return monitor.New(kit.Env, &kit.Config.Cell, kit.Note)
		},
		node.Gateway: func(kit *process.Kit) (node.Actor, error) {
			c := kit.Config
			return gateway.New(kit.Env, kit.Post, kit.Clients, &gateway.Setting{Credentials: c.Credentials, Cell: c.Cell.Name, Cells: c.Cells, Added: c.Cell.Added})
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
