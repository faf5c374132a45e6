package client_test

import (
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestAdmitIsRepeatedUntilThereIsALeader(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	c := dial(t, cell, time.Minute)
	cell.Gateways[0].Leaderless.Store(true)
	gatewaytest.Eventually(t, "the gateway misses the leader", func() bool {
		status, err := c.Status(t.Context())
		return err == nil && status.Cells[0].Stale
	})
	admin, ended := must(c.Admin("")), make(chan error, 1)
	go func() { ended <- admin.Admit(t.Context()) }()
	gatewaytest.Eventually(t, "it is repeated, or ends", func() bool { return len(cell.Commands()) > 1 || len(ended) > 0 })
	if len(ended) > 0 {
		t.Fatalf("with no leader it ended with %v", <-ended)
	}
	cell.Gateways[0].Leaderless.Store(false)
	must(0, <-ended)
}
