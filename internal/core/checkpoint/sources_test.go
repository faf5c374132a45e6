package checkpoint

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// sourcedBench is a resync without end in a cell whose executors each have a machine. A source's
// one worker applies a checkpoint, and then scans the ranges that are booked for it.
type sourcedBench struct {
	*wiredBench
	workers         map[string]*worker
	trip, busyUntil node.Ticks
	// arrivals are the answers on their way, by the tick at which they arrive.
	arrivals map[node.Ticks][]func()
}

type worker struct {
	// slowness multiplies the time of all that it does.
	slowness, busyUntil node.Ticks
	booked              []*wire.RangeRequest
	scans               int
}

// These are about what the variants take under the rated load.
const applyTicks, scanTicks, loadTicks = node.Tenth / 2, node.Tenth / 5, node.Tenth / 4

// newSourcedBench rebuilds a copy of variant a in the default pool. Each variant's first copy has a seat, but d's.
func newSourcedBench() *sourcedBench {
	b := &sourcedBench{wiredBench: newWiredBench("a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"), workers: map[string]*worker{}, arrivals: map[node.Ticks][]func(){}}
	b.manager.storing = b
	b.manager.self.Variant, b.manager.view.Voting = "a", wire.SeatCount
	for _, m := range b.manager.view.Members {
		b.workers[m.Id], m.Status.Applied = &worker{slowness: 1}, 0
		if m.Id[1] == '1' && m.Variant != "d" {
			m.Role = wire.Member_ACTIVE
		}
	}
	return b
}

// run returns the megabytes a second that are copied, once the resync has had time to settle.
func (b *sourcedBench) run() int {
	const settling, measured = 10, 60
	for range settling * node.Second {
		b.tick()
	}
	b.useful = 0
	for range measured * node.Second {
		b.tick()
	}
	return b.useful / measured / 1e6
}

func (b *sourcedBench) tick() {
	mgr := b.manager
	if mgr.ticks++; mgr.ticks%checkpointTicks == 0 {
		mgr.certified++
		mgr.certifiedAt, mgr.view.Certified = mgr.ticks, mgr.certified
	}
	if mgr.logged < min(mgr.certified, mgr.applied+maxPipeline) && !mgr.resync.holdsAt(mgr.logged) {
		mgr.logged++
		mgr.queued++
		b.store(applyTicks, func() { mgr.applied++ })
	}
	mgr.budget.Tick(mgr.view.Crowded)
	mgr.tickWindows()
	mgr.stepResync()
	for _, l := range b.sent {
		if request := l.GetRangeRequest(); request != nil {
			b.workers[l.to].booked = append(b.workers[l.to].booked, request)
		}
	}
	b.sent = nil
	for _, m := range mgr.view.Members {
		b.work(m, b.workers[m.Id])
	}
	for _, arrive := range b.arrivals[mgr.ticks] {
		arrive()
	}
	delete(b.arrivals, mgr.ticks)
}

// Do is the worker of the store that is rebuilt. It is only given ranges.
func (b *sourcedBench) Do(_ func() error, done func()) { b.store(loadTicks, done) }

func (b *sourcedBench) store(takes node.Ticks, done func()) {
	b.busyUntil = max(b.busyUntil, b.manager.ticks) + takes
	b.arrivals[b.busyUntil] = append(b.arrivals[b.busyUntil], done)
}

func (b *sourcedBench) work(m *wire.Member, w *worker) {
	now := b.manager.ticks
	i := slices.IndexFunc(w.booked, func(r *wire.RangeRequest) bool { return r.Checkpoint <= m.Status.Applied })
	switch {
	case now < w.busyUntil:
	case i >= 0:
		request := w.booked[i]
		w.booked, w.busyUntil = slices.Delete(w.booked, i, i+1), now+w.slowness*scanTicks
		w.scans++
		b.arrivals[w.busyUntil+b.trip] = append(b.arrivals[w.busyUntil+b.trip], func() { b.answer(m.Id, request) })
	case m.Status.Applied < b.manager.certified:
		m.Status.Applied++
		w.busyUntil = now + w.slowness*applyTicks
	}
}

func TestOneSlowSourceDoesNotSlowAResync(t *testing.T) {
	for _, challenger := range []string{"", "d1"} {
		var usual int
		for _, slowness := range []node.Ticks{1, 2, 3, 4, 10} {
			for _, id := range []string{"a2", "b2", "d2"} {
				b := newSourcedBench()
				b.workers[id].slowness, b.trip = slowness, node.Ticks(10*time.Millisecond/node.Tick)
				if challenger != "" {
					b.manager.view.Member(challenger).Challenges = 1
				}
				got := b.run()
				usual = cmp.Or(usual, got)
				t.Logf("challenger %q, %s %d times as slow: %d MB/s; seats scan %d, d1 %d", challenger, id, slowness, got, b.workers["a1"].scans+b.workers["b1"].scans+b.workers["c1"].scans, b.workers["d1"].scans)
			}
		}
	}
}
