package bulk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/core/node"
)

// host stalls a machine for 5 to 50 ms at a time. Each second it picks anew what share of the time, up to most.
type host struct {
	random *rand.Rand
	most   float64
	// stalled has an entry for each tick so far.
	stalled []bool
	share   float64
}

// resumesAt returns the first tick from some time on at which the machine runs.
func (h *host) resumesAt(at node.Ticks) node.Ticks {
	const meanStall = 5.5
	for ; ; at++ {
		for len(h.stalled) <= int(at) {
			before := len(h.stalled) / int(node.Second)
			if h.stalled = append(h.stalled, false); h.random.Float64() < h.share/(1-h.share)/meanStall {
				h.stalled = append(h.stalled, slices.Repeat([]bool{true}, 1+h.random.IntN(10))...)
			}
			if len(h.stalled)/int(node.Second) > before {
				h.share = h.most * h.random.Float64()
			}
		}
		if !h.stalled[at] {
			return at
		}
	}
}

// newJitteryRig has eight machines beside the leader's, of which only the first is behind the link. Their hosts stall the last so many.
func newJitteryRig(bytesPerSecond, stalling int, most float64) *rig {
	r := newRig(bytesPerSecond)
	r.distance = 1
	cell := &node.Cell{Monitors: []string{"m1"}, MonitorMachines: map[string]string{"m1": "a"}}
	hosts := map[string]*host{}
	for i := range 8 {
		id := fmt.Sprint("m", i+2)
		cell.Monitors, cell.MonitorMachines[id] = append(cell.Monitors, id), id
		if hosts[id] = (&host{random: r.random}); i >= 8-stalling {
			hosts[id].most = most
		}
	}
	r.gauge = NewGauge(cell, "m1")
	r.answer = func(id string, trip node.Ticks) node.Ticks {
		if id != "m2" {
			trip = r.distance
		}
		return hosts[id].resumesAt(r.ticks+trip) - r.ticks
	}
	return r
}

func TestHostsThatStallTheirMachinesCostTransfersLittle(t *testing.T) {
	for _, carries := range []int{2.5e6, 125e6, 100e9} {
		unhindered, _ := newJitteryRig(carries, 0, 0).run(60 * node.Second)
		for _, stalling := range []int{1, 8} {
			for _, most := range []float64{0.1, 0.3, 0.6, 0.8} {
				used, queue := newJitteryRig(carries, stalling, most).run(60 * node.Second)
				t.Logf("%d kB/s, %d stalled for up to %.0f%%: %.1f%% of the unhindered rate, and a median queue of %v", carries/1e3, stalling, 100*most, 100*used/unhindered, queue.Duration())
				if used < 0.7*unhindered || queue > node.Tenth/2 {
					t.Fail()
				}
			}
		}
	}
}

func TestPairsOfStallsStarveNoTransfer(t *testing.T) {
	for _, stall := range []node.Ticks{node.Tenth, 3 * node.Tenth} {
		for _, every := range []node.Ticks{19*node.Tenth + 1, 23*node.Tenth + 1, 4*node.Second + 1} {
			r := newRig(125e6, honest, liar)
			r.run(5 * node.Second)
			r.answer = func(_ string, trip node.Ticks) node.Ticks {
				if at := r.ticks % every; at < 2*(stall+node.Tenth) {
					return max(trip, stall-at%(stall+node.Tenth))
				}
				return trip
			}
			used, queue := r.run(120 * node.Second)
			if t.Logf("with stalls of %v every %v, %.0f%% was used, and the median queue was %v", stall.Duration(), every.Duration(), 100*used, queue.Duration()); used < 0.3 || queue > node.Tenth/2 {
				t.Fail()
			}
		}
	}
}

func TestJitterThatHasEndedIsForgotten(t *testing.T) {
	r := newJitteryRig(2.5e6, 8, 0.6)
	r.run(20 * node.Second)
	learned := r.gauge.jitter
	r.answer, r.bytesPerTick = func(_ string, trip node.Ticks) node.Ticks { return trip }, 100*mostRate
	if r.run(forgetTicks + 2*node.Second); learned == 0 || r.gauge.jitter > 0 {
		t.Errorf("the jitter went from %v to %v", learned.Duration(), r.gauge.jitter.Duration())
	}
}

func TestALiarCannotPassForJitter(t *testing.T) {
	r := newRig(2.5e6, honest, liar)
	r.gauge = NewGauge(&node.Cell{
		Monitors: []string{"m1", "m2"}, MonitorMachines: map[string]string{"m1": "a", "m2": "b"},
		Executors: []node.Member{{ID: liar.ID, Variant: liar.Variant, Machine: "c"}},
	}, "m1")
	r.answer = func(id string, trip node.Ticks) node.Ticks {
		if id == liar.ID && r.ticks%node.Second > node.Second/2 && r.ticks > 2*node.Second {
			return node.Ticks(r.random.IntN(2) * 8)
		}
		return trip
	}
	if r.run(90 * node.Second); r.gauge.trialEndsAt == 0 || r.gauge.jitter > 0 {
		t.Errorf("the last trial ended at tick %d, with a jitter of %v", r.gauge.trialEndsAt, r.gauge.jitter.Duration())
	}
}

// Its bursts become part of the usual trip, and so could grow without end.
func TestALongResyncGainsOnALinkAndDoesNotFillIt(t *testing.T) {
	for _, carries := range []int{2.5e6, 12e6, 125e6} {
		r := newRig(carries, honest, liar)
		r.burst = node.Second / 4
		r.run(15 * 60 * node.Second)
		used, queue := r.run(120 * node.Second)
		if t.Logf("%d kB/s: %.0f%% used, and a median queue of %v", carries/1e3, 100*used, queue.Duration()); used < 0.3 || queue > node.Tenth/2 {
			t.Fail()
		}
	}
}
