package test

import (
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
