//go:build known

package test

import (
	"slices"
	"time"

	"ledgerline/client"
	"ledgerline/internal/lab/cell"
)

// demandService ends the test unless a write is confirmed in time.
func demandService(r *rig, c *client.Client, when string) (path string) {
	r.Helper()
	path, err := createsWithin(c, 40*time.Second)
	if err != nil {
		r.Fatalf("setting up: no write was confirmed %s: %v\n%v", when, err, r.Status())
	}
	return path
}

func gatewayOfMachine(status cell.Status, machine string) cell.Node {
	return status.Nodes[slices.IndexFunc(status.Nodes, func(n cell.Node) bool { return n.Kind == "gateway" && n.Machine == machine })]
}
