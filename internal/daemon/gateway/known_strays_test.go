//go:build known

package gateway_test

import (
	"strings"
	"testing"

	"ledgerline/internal/daemon/gateway"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// The second cell's gateway is down from before the stray is made until the first cell has lost writes.
func TestARecoveryLeadsToNoStrayThatWasNeverChecked(t *testing.T) {
	cells := gatewaytest.Start(t, 1).Grow(1)
	cells[1].Gateways[0].Kill()
	cells[1].Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpMkdir, Path: "stray", Mode: 0o755}})
	cells[0].Leap()
	isMending := func(alarms string) bool { return strings.Contains(alarms, "compare its root") }
	awaitAlarms(t, cells[0], "an alarm", isMending)
	cells[1].Gateways[0].Start()
	awaitAlarms(t, cells[0], "the end of the alarm", func(alarms string) bool { return !isMending(alarms) })
	_, err := gateway.DoOwn(t.Context(), cells[0].Gateways[0].Actor, meta.Request{Op: meta.OpStat, Path: "stray"})
	if err == nil {
		t.Fatal("the stray has a forward")
	}
	if err != meta.NotFound {
		t.Fatal(err)
	}
}
