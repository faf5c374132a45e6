package sim

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// All of a variant's copies share a machine. An operator orders two of them rebuilt, and before either
// has been, the third loses its store and a liar throws away all of its own. No operator must be needed.
func TestOrdersLeaveEnoughForALiarAndOneLostStore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := newWorld(seed, plotTrace(t))
		w.monitors = 4
		tried := false
		_, err := w.simulate(func(w *world) {
			executors := w.sitesOf(node.Executor)
			honest, liars := executors[0].machine.nodesOf(node.Executor), executors[1].machine.nodesOf(node.Executor)
			tried = !slices.ContainsFunc(honest, func(e *site) bool { return e.Variant != honest[0].Variant })
			if tried {
				staged(func(c cast) { c.rebuildAllButOneAndLoseIt(honest, liars) })(w)
			}
		})
		if err != nil {
			t.Fatalf("%.150s", err)
		}
		if tried {
			return
		}
	}
	t.Fatal("no cell had all of a variant's copies on one machine")
}

func (c cast) rebuildAllButOneAndLoseIt(honest, liars []*site) {
	const rebuildsWait = 3 * time.Second
	c.runUntil(c.now + ageingLasts)
	gateway := c.sitesOf(node.Gateway)[0].running
	for _, e := range honest[1:] {
		e.ordered = true
		e.cramped = false
		e.outages++ // Once an order has stopped it, it stays down.
		c.after(rebuildsWait, func() { e.outages-- })
		gateway.after(0, func() {
			gateway.voter.Command(&wire.Command{Kind: wire.Command_REBUILD, Executor: e.ID}, func(error) {})
		})
		c.runUntil(c.now + time.Second)
	}
	for _, e := range slices.Concat(honest[:1], liars) {
		c.keepDown(time.Second, e)
		e.diskHarmed = true
		e.disk = newDisk()
	}
	c.runUntil(c.now + rebuildsWait)
}
