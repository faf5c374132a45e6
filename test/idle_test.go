package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/lab/cell"
)

// A node that is ticked on time runs a burst for each tick, and more for its messages. A busy
// machine only makes those fewer, and the test waits for a span in which the cell has nothing else to do.
func TestIdleGatewaysAndStandbysSleepThroughTicks(t *testing.T) {
	r := startAlone(t, "--standbys", "3")
	const span = 2 * time.Second
	var rates []float64
	for patience := r.patiently(); patience.Err() == nil; {
		status := r.awaitWhole()
		sleepers := slices.Concat(status.With("serving"), status.With("standby"))
		bursts := func(n cell.Node) float64 { return r.metric(n.MetricsAddress, "loop_burst_seconds_count") }
		began := time.Now()
		var before []float64
		for _, n := range sleepers {
			before = append(before, bursts(n))
		}
		time.Sleep(span)
		rates = nil
		for i, n := range sleepers {
			rates = append(rates, (bursts(n)-before[i])/time.Since(began).Seconds())
		}
		t.Logf("bursts a second: %.0f", rates)
		// The lab keeps one gateway awake, by asking it for the status.
		slices.Sort(rates)
		if rates[len(rates)-2] < float64(node.Second) {
			return
		}
	}
	t.Errorf("idle nodes ran %.0f bursts a second", rates)
}

// A busy machine only makes the reports fewer, and the test waits for a span in which the cell is settled.
func TestAMachineWithoutANodeCostsItsCellLittle(t *testing.T) {
	f := prepareFleet(t, "gateways = 1\nstandbys = 0")
	for _, name := range []string{"a", "b", "c"} {
		f.list(name, "")
	}
	f.list("d", "drain = true")
	f.start()
	address := f.awaitSeatsApart().With("leader")[0].MetricsAddress
	exchanged := func(name, direction string) float64 {
		machine, _ := f.layout().Machine(name)
		return f.metric(address, fmt.Sprintf("link_bytes_total{direction=%q,peer=%q}", direction, machine.Warden))
	}
	// A spare's report is a signature and a time.
	const reportBytes = 70
	f.await("the spare to report seldom, and be sent little", func(cell.Status) bool {
		heard, sent := exchanged("d", "received"), exchanged("d", "sent")
		began, sentToMember := time.Now(), exchanged("a", "sent")
		f.await("some more reports", func(cell.Status) bool {
			return exchanged("d", "received") >= heard+3*reportBytes
		})
		count := (exchanged("d", "received") - heard) / reportBytes
		share := (exchanged("d", "sent") - sent) / (exchanged("a", "sent") - sentToMember)
		t.Logf("%.1f reports in %v, and %.3f of a member's bytes", count, time.Since(began), share)
		return count < 2*time.Since(began).Seconds() && share < 0.1
	})
}
