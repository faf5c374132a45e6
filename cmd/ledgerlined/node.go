package main

import (
	"fmt"

	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/gateway"
	"ledgerline/internal/daemon/highwater"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/daemon/process"
)

// runNode runs a monitor or a gateway for the warden that started it. It returns only an error.
func runNode(kind string) error {
	switch node.Kind(kind) {
	case node.Monitor:
		process.Main(buildMonitor)
	case node.Gateway:
		process.Main(buildGateway)
	}
	return fmt.Errorf("%q is neither %s nor %s", kind, node.Monitor, node.Gateway)
}

func buildMonitor(kit *process.Kit) (node.Actor, error) {
	kit.Config.Cell.Authority = pki.AuthorityKey(kit.Config.Credentials.Trust)
	return monitor.NewMarked(kit.Env, &kit.Config.Cell, kit.Note, highwater.Read(kit.Config.Dir), highwater.NewKeeper(kit.Config.Dir).Keep)
}

func buildGateway(kit *process.Kit) (node.Actor, error) {
	c := kit.Config
	actor, err := gateway.New(kit.Env, kit.Post, kit.Clients, &gateway.Setting{Credentials: c.Credentials, Cell: c.Cell.Name, Cells: c.Cells, Directories: kit.Directories, Added: c.Cell.Added, Loop: kit.Loop})
	if err != nil {
		return nil, err
	}
	gateway.KeepHighWater(actor, c.Dir)
	return actor, nil
}
