package gateway_test

import (
	"io"
	"testing"

	"ledgerline/api"
	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// Such a client reads the list only when it connects.
func TestAClientOfTheFirstProtocolIsHungUpOnWhenGatewaysMove(t *testing.T) {
	cell := gatewaytest.Start(t, 2)
	cell.Grow(0)
	c := must(tryProtocol(t, cell, cell.Credentials(gatewaytest.User), api.BareProtocol))
	cell.Gateways[0].Directories <- []string{gatewaytest.Name + " " + cell.Gateways[1].Address}
	for {
		kind, _, err := c.frames.Next()
		if err == io.EOF {
			return
		}
		if err != nil || kind == api.KindCells {
			t.Fatalf("it got a frame of kind %d (%v)", kind, err)
		}
	}
}
