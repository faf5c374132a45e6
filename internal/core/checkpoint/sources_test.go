package checkpoint

import (
	"slices"
	"testing"

	"ledgerline/internal/core/bulk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// sourcedBench is a resync without end in a cell whose executors each have a machine. A source's
// one worker applies a checkpoint, and then scans the ranges that are booked for it.
type sourcedBench struct {
	*wiredBench
	workers   map[string]*worker
	busyUntil node.Ticks
	// arrivals are the answers on their way and the jobs of its store, by the tick at which they end.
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

const tripTicks = node.Tenth / 10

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
		b.arrivals[w.busyUntil+tripTicks] = append(b.arrivals[w.busyUntil+tripTicks], func() { b.answer(m.Id, request) })
	case m.Status.Applied < b.manager.certified:
		m.Status.Applied++
		w.busyUntil = now + w.slowness*applyTicks
	}
}

func TestOneSlowSourceDoesNotSlowAResync(t *testing.T) {
	usual := newSourcedBench().run()
	for _, slowness := range []node.Ticks{2, 3, 4} {
		for _, id := range []string{"a2", "b2", "d2"} {
			for challenges := range uint32(2) {
				b := newSourcedBench()
				b.workers[id].slowness, b.manager.view.Member("d1").Challenges = slowness, challenges
				got := b.run()
				if t.Logf("%s takes %d times as long, beside %d challengers: %d MB/s of %d", id, slowness, challenges, got, usual); got < usual*9/10 {
					t.Fail()
				}
			}
		}
	}
}

func TestAResyncLeavesASuccessorAloneWhileOthersCanServe(t *testing.T) {
	b := newSourcedBench()
	b.manager.view.Voting, b.manager.view.Member("d1").Challenges = wire.SeatCount-1, 1
	b.manager.Link(&node.Peer{ID: "d2"}, false)
	if got := b.run(); got < 150 || b.workers["d1"].scans > 0 {
		t.Errorf("it copies %d MB/s, and the successor scanned %d ranges", got, b.workers["d1"].scans)
	}
}

func TestASuccessorThatMustVouchScansFewRanges(t *testing.T) {
	b := newSourcedBench()
	b.manager.view.Voting, b.manager.view.Member("d1").Challenges = wire.SeatCount-1, 1
	for _, gone := range []string{"a1", "a2", "b2", "c2", "d2"} {
		b.manager.Link(&node.Peer{ID: gone}, false)
	}
	if got := b.run(); got == 0 || b.workers["d1"].scans > rangesWhenPressed*int(b.manager.certified) {
		t.Errorf("it copies %d MB/s, and the successor scanned %d ranges at %d checkpoints", got, b.workers["d1"].scans, b.manager.certified)
	}
}

// The gauge goes by the links to monitors, and to machines with two variants.
func TestAResyncYieldsOnlyToLinksThatItCanCrowd(t *testing.T) {
	for name, test := range map[string]struct {
		machine, site string
		yields        bool
	}{
		"on a machine of its own": {"own", "", false},
		"beside a monitor":        {"m1", "", true},
		"beside another variant":  {"b1", "", true},
		"in another site":         {"own", "west", true},
	} {
		b := newSourcedBench()
		mgr, cell := b.manager, &node.Cell{MonitorMachines: map[string]string{"m1": "m1"}}
		for _, m := range mgr.view.Members {
			cell.Executors = append(cell.Executors, node.Member{ID: m.Id, Variant: m.Variant, Machine: m.Id})
		}
		mgr.self.ID, mgr.view.Crowded = "a3", true
		cell.Executors = append(cell.Executors, node.Member{ID: "a3", Variant: "a", Machine: test.machine})
		mgr.distant, mgr.unprobed = distantIn(cell, "a3"), bulk.Unprobed(cell)
		mgr.view.Members = append(mgr.view.Members, &wire.Member{Id: "a3", Variant: "a", Status: new(wire.Status), Process: &wire.Process{Site: test.site}})
		b.workers["a3"] = &worker{slowness: 1}
		mgr.Link(&node.Peer{ID: "b1"}, false)
		if got := b.run(); test.yields && got > 0 || !test.yields && got < 150 {
			t.Errorf("%s it copies %d MB/s while the leader's probes are late", name, got)
		}
	}
}
