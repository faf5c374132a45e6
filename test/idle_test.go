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
	var most float64
	for patience := r.patiently(); patience.Err() == nil; {
		status := r.awaitWhole()
		sleepers := slices.Concat(status.With("serving"), status.With("standby"))
		bursts := func(n cell.Node) float64 { return r.metric(n.MetricsAddress, "loop_burst_seconds_count") }
		time.Sleep(span) // a gateway stays awake for a while after it was asked for the status
		began := time.Now()
		var before []float64
		for _, n := range sleepers {
			before = append(before, bursts(n))
		}
		time.Sleep(span)
		most = 0
		for i, n := range sleepers {
			rate := (bursts(n) - before[i]) / time.Since(began).Seconds()
			t.Logf("%s: %.0f bursts a second", n.ID, rate)
			most = max(most, rate)
		}
		if most < float64(node.Second) {
			return
		}
	}
	t.Errorf("an idle node ran %.0f bursts a second", most)
}
