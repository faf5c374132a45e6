package flow

import (
	"fmt"
	"testing"

	"ledgerline/internal/core/node"
)

// The window that a slow sync has opened takes the seats longer than MaxWait, so the leader refuses whole bundles.
func TestASlowSyncInAFullCellCostsALightNameNothing(t *testing.T) {
	for gateway, where := range []string{"at the heavy name's gateway", "at another"} {
		t.Run(where, func(t *testing.T) { slowSyncsBesideALightName(t, gateway, 2*node.Tenth) })
	}
}

func TestAVerySlowSyncInAFullCellCostsALightNameNothing(t *testing.T) {
	for gateway := range 2 {
		for _, delay := range []node.Ticks{3 * node.Tenth, 4 * node.Tenth} {
			slowSyncsBesideALightName(t, gateway, delay)
		}
	}
}

func slowSyncsBesideALightName(t *testing.T, gateway int, delay node.Ticks) {
	const capacity = 10
	offers := []offer{{name: "heavy", weight: 3 * capacity}, {name: "light", weight: 1, gateway: gateway}}
	var refused uint32
	for before := node.Ticks(0); before < 4*node.Second; before += node.Second / 4 {
		c := newCell(capacity)
		c.run(before, offers...)
		c.commitTicks = delay
		c.latency = delay
		refused += c.run(3*node.Second, offers...).refused["light"]
		c.commitTicks = 0
		c.latency = 0
		refused += c.run(4*node.Second, offers...).refused["light"]
	}
	if refused > 0 {
		t.Errorf("the light name was refused a weight of %d", refused)
	}
}

// A round waits for the next sync, so the least delay is well under the usual one.
func TestAShortWindowDoesNotIdleSeatsWhoseDelayVaries(t *testing.T) {
	for _, sync := range []node.Ticks{10, 20, 30} {
		c := newCell(500)
		c.syncTicks = sync
		c.run(long, load(1000))
		expectShare(t, fmt.Sprintf("with syncs of %v, the load", sync.Duration()), c.run(long, load(1000)).done["a"], 500, 0.9, 1.05)
	}
}
