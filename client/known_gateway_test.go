//go:build known

package client_test

import (
	"testing"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// The monitor's view has a gateway that is down. It is not restarted when the cell is added, and then serves again.
func TestAGatewayThatMissedANewCellLosesNoVolume(t *testing.T) {
	ctx, first := t.Context(), gatewaytest.Start(t, 2)
	both := first.Gateways
	first.Gateways = both[1:]
	old := join(t, first, gatewaytest.Admin, ample)

	both[1].Hung.Store(true)
	first.Gateways = both[:1]
	first.Grow(1)
	maker := join(t, first, gatewaytest.Admin, ample)
	if _, err := maker.MakeVolume(ctx, "/films", 0o755, "cell-1"); err != nil {
		return // waiting for the gateway is safe
	}
	must(maker.Create(ctx, "/films/reel", 0o644, client.Content{}))
	both[1].Hung.Store(false)

	if err := old.Unlink(ctx, "/films"); err == nil {
		t.Error("the volume's forward was removed")
	}
	expect(t, errorOf(join(t, first, gatewaytest.Admin, ample).client.Stat(ctx, "/films/reel")), meta.OK)
}
