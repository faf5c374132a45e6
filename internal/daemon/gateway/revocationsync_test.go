package gateway_test

import (
	"crypto/tls"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// It would begin to serve, while a revocation could still be confirmed without it.
func TestACellThatIsNotYetAnnouncedGetsNoListOfRevocations(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	config := cell.SisterCredentials("cell-1").ClientConfig(gatewaytest.Name)
	config.NextProtos = []string{"ledgerline-revocations"}
	isTold := func() bool {
		conn := must(tls.Dial("tcp", cell.Gateways[0].Address, config))
		defer conn.Close()
		_, err := conn.Read(make([]byte, 1))
		return err == nil
	}
	for range 10 {
		time.Sleep(50 * time.Millisecond)
		if isTold() {
			t.Fatal("it is told the list")
		}
	}
	cell.Grow(1)
	gatewaytest.Eventually(t, "the list", isTold)
}
