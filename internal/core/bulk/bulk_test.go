package bulk

import (
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/core/node"
)

// rig is a leader on machine a, and four nodes that catch up over one link to machine b.
type rig struct {
	gauge   *Gauge
	budgets [4]Budget
	random  *rand.Rand
	ticks   node.Ticks
	// The link carries bytesPerTick, and has queued still to carry. Its round trip is distance.
	bytesPerTick, queued int
	distance             node.Ticks
	// The nodes ask at every tick, or once in burst for all of that time, as resyncs do.
	burst node.Ticks
	// answer says how long a node takes to echo a probe that the link holds for a trip, or -1 if it never does.
	answer func(id string, trip node.Ticks) node.Ticks
	echoes map[node.Ticks][]func()
}

func newRig(bytesPerSecond int, onB ...node.Member) *rig {
	cell := &node.Cell{Monitors: []string{"m1"}, MonitorMachines: map[string]string{"m1": "a"}}
	for _, m := range onB {
		m.Machine = "b"
		cell.Executors = append(cell.Executors, m)
	}
	return &rig{
		gauge: NewGauge(cell, "m1"), random: rand.New(rand.NewPCG(1, 2)), bytesPerTick: bytesPerSecond / int(node.Second),
		answer: func(_ string, trip node.Ticks) node.Ticks { return trip }, echoes: map[node.Ticks][]func(){},
	}
}

var honest, liar = node.Member{ID: "e1", Variant: "A"}, node.Member{ID: "e2", Variant: "B"}

func (r *rig) mayAsk() bool {
	return r.burst == 0 || r.ticks%r.burst == 0 && r.queued < 2*int(r.burst)*r.bytesPerTick
}

// run returns the share of the link that was used, and the median of its queue.
func (r *rig) run(span node.Ticks) (used float64, queue node.Ticks) {
	var carried int
	var queues []node.Ticks
	for range span {
		r.ticks++
		for i := range r.budgets {
			b := &r.budgets[i]
			for b.Tick(r.gauge.Crowded()); r.mayAsk() && b.Allows(r.burst/2); {
				r.queued += b.Piece()
				b.Spend(b.Piece())
			}
		}
		carried += min(r.queued, r.bytesPerTick)
		r.queued = max(r.queued-r.bytesPerTick, 0)
		queues = append(queues, node.Ticks(r.queued/r.bytesPerTick))
		due, number := r.gauge.Tick(r.random.Uint64)
		for _, id := range due {
			if took := r.answer(id, r.distance+queues[len(queues)-1]); took >= 0 {
				r.echoes[r.ticks+took] = append(r.echoes[r.ticks+took], func() { r.gauge.Echoed(id, number) })
			}
		}
		for _, echo := range r.echoes[r.ticks] {
			echo()
		}
		delete(r.echoes, r.ticks)
	}
	slices.Sort(queues)
	return float64(carried) / float64(r.bytesPerTick*int(span)), queues[len(queues)/2]
}

func TestTransfersUseALinkAndLeaveNoQueueInIt(t *testing.T) {
	for _, carries := range []int{2.5e6, 12e6, 125e6, 1250e6} {
		for _, distance := range []node.Ticks{0, 16} {
			r := newRig(carries, honest, liar)
			r.distance = distance
			used, queue := r.run(node.Second * 90)
			t.Logf("%d kB/s, %v away: %.0f%% used, and a median queue of %v", carries/1e3, distance.Duration(), 100*used, queue.Duration())
			if used < 0.4 || queue > distance/4 {
				t.Fail()
			}
		}
	}
}

func TestALiarCannotShowAQueue(t *testing.T) {
	for name, members := range map[string][]node.Member{"alone": {liar}, "beside an honest node": {honest, liar}, "beside a silent one": {{ID: "gone", Variant: "A"}, liar}} {
		r := newRig(100e9, members...)
		r.answer = func(id string, trip node.Ticks) node.Ticks {
			return map[string]node.Ticks{honest.ID: trip, liar.ID: node.Ticks(r.random.IntN(40)), "gone": -1}[id]
		}
		r.run(10 * node.Second)
		if rate := r.budgets[0].Over(1); rate != mostRate {
			t.Errorf("%s, it held a budget to %d bytes a tick", name, rate)
		}
	}
}

func TestAGuessedEchoHidesNoQueue(t *testing.T) {
	r := newRig(2.5e6, honest, liar)
	r.answer = func(_ string, trip node.Ticks) node.Ticks {
		r.gauge.Echoed(liar.ID, int64(r.ticks))
		r.gauge.Echoed(liar.ID, -int64(r.ticks))
		return trip
	}
	if _, queue := r.run(30 * node.Second); queue > 0 {
		t.Errorf("the median queue was %v", queue.Duration())
	}
}

func TestADelayThatNoCutRemovesBecomesTheUsualOne(t *testing.T) {
	for name, delay := range map[string]func(*rig) node.Ticks{
		"a longer way":        func(*rig) node.Ticks { return 10 },
		"jitter":              func(r *rig) node.Ticks { return node.Ticks(3 * r.random.ExpFloat64()) },
		"checkpoints' bursts": func(r *rig) node.Ticks { return max(20-r.ticks%(node.Second/4), 0) },
	} {
		r := newRig(125e6, honest, liar)
		r.run(5 * node.Second)
		r.answer = func(_ string, trip node.Ticks) node.Ticks { return trip + delay(r) }
		r.run(2 * keptSeconds * node.Second)
		used, _ := r.run(60 * node.Second)
		if t.Logf("after %s, %.0f%% of the link was used", name, 100*used); used < 0.3 {
			t.Fail()
		}
	}
}

func TestANodeThatIsBehindGainsHoweverCrowdedTheLinksAre(t *testing.T) {
	const written = 5 << 20
	var b Budget
	gained := 0
	for tick := range 10 * node.Second {
		if tick%(node.Second/4) == 0 {
			b.Earn(written)
			gained -= written
		}
		for b.Tick(true); b.Allows(0); {
			gained += b.Piece()
			b.Spend(b.Piece())
		}
	}
	if least := b.Over(10 * node.Second); gained < least*9/10 || gained > 2*least {
		t.Errorf("it gained %d bytes, and the least rate allows %d", gained, least)
	}
}

func TestAMachineThatStallsNowAndThenShowsNoQueue(t *testing.T) {
	const every = 3*node.Second/2 + 1
	for _, stall := range []node.Ticks{node.Tenth, 3 * node.Tenth} {
		r := newRig(125e6, honest, liar)
		r.run(5 * node.Second)
		r.answer = func(_ string, trip node.Ticks) node.Ticks { return max(trip, stall-r.ticks%every) }
		r.run(2 * keptSeconds * node.Second)
		used, queue := r.run(60 * node.Second)
		if t.Logf("with stalls of %v, %.0f%% was used, and the median queue was %v", stall.Duration(), 100*used, queue.Duration()); used < 0.3 || queue > 0 {
			t.Fail()
		}
	}
}

// A monitor that returns with an empty disk brings about a new term, just as its machine's resyncs begin.
func TestAQueueInALeadersFirstSecondDoesNotBecomeTheUsualOne(t *testing.T) {
	r := newRig(100e9, honest, liar)
	r.answer = func(string, node.Ticks) node.Ticks { return min(r.ticks-probeTicks, node.Second/2) }
	if r.run(5 * node.Second); !r.gauge.Crowded() {
		t.Error("half a second of queue went unseen")
	}
}
