package checkpoint

import (
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// resyncAgainst returns how long 2,000 ranges take, if variant c acts on each request only after a delay.
func resyncAgainst(delay node.Ticks, act func(*Manager, *node.Peer, *wire.Range)) node.Ticks {
	b := newBench("a1", "a2", "b1", "b2", "b3", "c1", "c2", "c3")
	mgr := b.manager
	var spans []span
	for i := range uint64(2000) {
		spans = append(spans, span{numberedKey(backlinkTable, i), numberedKey(backlinkTable, i+1)})
	}
	mgr.resync = newResync(spans, 0, false)
	due := map[node.Ticks][]func(){}
	for !mgr.resync.copied {
		b.passCheckpoint(func(from *node.Peer, answer *wire.Range) *wire.Range {
			due[mgr.ticks+delay] = append(due[mgr.ticks+delay], func() { act(mgr, from, answer) })
			return nil
		})
		for _, do := range due[mgr.ticks] {
			do()
		}
	}
	return mgr.ticks
}

// The store waits at a range's checkpoint, so one slow source holds up every lane.
func TestADawdlerCannotHoldUpAResync(t *testing.T) {
	usual := resyncAgainst(0, (*Manager).receiveRange)
	for name, act := range map[string]func(*Manager, *node.Peer, *wire.Range){
		"answering": (*Manager).receiveRange,
		"refusing": func(mgr *Manager, from *node.Peer, r *wire.Range) {
			mgr.receiveRange(from, &wire.Range{Request: r.Request})
		},
		"hanging up": func(mgr *Manager, from *node.Peer, _ *wire.Range) {
			mgr.Link(from, false)
			mgr.Link(from, true)
		},
	} {
		took := resyncAgainst(rangeTicks-node.Second/4, act)
		t.Logf("%s just in time: %v, against %v", name, took.Duration(), usual.Duration())
		if took > usual*3/2 {
			t.Errorf("%s just in time drew the resync out", name)
		}
	}
}

// busyStore never gets to its jobs.
type busyStore struct{}

func (busyStore) Do(func() error, func()) {}

func TestOneVariantCannotTakeAllOfASource(t *testing.T) {
	for name, ahead := range map[string]uint64{"at the present checkpoint": 0, "at a later one": leadCheckpoints} {
		for checkpoint := range uint64(20) { // each draws other lots
			b := newBench("a1", "c1", "c2", "c3")
			mgr := b.manager
			mgr.storing, mgr.server = busyStore{}, newServer()
			mgr.queued, mgr.applied, mgr.certified = checkpoint, checkpoint, checkpoint
			ask := func(peer string, checkpoint, start uint64) {
				request := &wire.RangeRequest{Checkpoint: checkpoint, Start: numberedKey(backlinkTable, start)}
				mgr.Receive(&node.Peer{ID: peer, Variant: peer[:1]}, &wire.Message{Body: &wire.Message_RangeRequest{RangeRequest: request}})
			}
			for start := range uint64(60) {
				ask([]string{"c1", "c2", "c3"}[start%3], checkpoint+ahead, start)
			}
			for start := range uint64(rangesOnStandby / 2) {
				ask("a1", checkpoint+leadCheckpoints, start)
			}
			if slices.ContainsFunc(b.sent, func(l letter) bool { return l.to == "a1" }) {
				t.Errorf("at checkpoint %d, ranges %s kept another variant from its half", checkpoint, name)
			}
		}
	}
}

// Exports that run together ask one gateway for the same ranges. It takes an answer, or a refusal, for all of them.
func TestARangeThatIsAskedForAgainTakesNoSecondPlace(t *testing.T) {
	b := newBench("a1")
	mgr := b.manager
	mgr.storing, mgr.server = busyStore{}, newServer()
	for range rangesOnStandby + 1 {
		request := &wire.RangeRequest{Checkpoint: mgr.queued + leadCheckpoints, Start: []byte{backlinkTable}}
		mgr.Receive(&node.Peer{ID: "a1", Variant: "a"}, &wire.Message{Body: &wire.Message_RangeRequest{RangeRequest: request}})
	}
	if len(b.sent) > 0 || len(mgr.server.ranges) != 1 {
		t.Errorf("one range was booked %d times and refused %d times", len(mgr.server.ranges), len(b.sent))
	}
}

// Each scan on a seat takes processor time from its rounds, and a range at the present checkpoint is scanned at once.
func TestALiarGetsNoMoreScansFromASeatThanAResyncDoes(t *testing.T) {
	b := newBench("a1", "c1", "c2")
	mgr := b.manager
	mgr.self.ID = "a1"
	mgr.view.Member("a1").Role = wire.Member_ACTIVE
	mgr.storing, mgr.server = busyStore{}, newServer()
	scansAfterAFlood := func() int {
		for start := range uint64(60) {
			mgr.acceptRange(&node.Peer{ID: []string{"c1", "c2"}[start%2], Variant: "c"}, &wire.RangeRequest{Checkpoint: mgr.queued, Start: numberedKey(backlinkTable, start)})
		}
		scans := mgr.server.scanning["c"]
		clear(mgr.server.scanning) // the store has done them
		return scans
	}
	for range 3 {
		mgr.queued++
		first := scansAfterAFlood()
		more := scansAfterAFlood()
		if first != rangesOnStandby || more > 0 {
			t.Errorf("at checkpoint %d it queued %d scans, and then %d more", mgr.queued, first, more)
		}
	}
	mgr.ticks += 2 * node.Second
	if scansAfterAFlood() == 0 {
		t.Error("in a cell that has stopped, it serves no more ranges")
	}
}

// expectFullPaceBesideAClaimToLag rebuilds a copy of a variant from some peers, of which c1 begins to say that it lags.
func expectFullPaceBesideAClaimToLag(t *testing.T, variant string, peers ...string) {
	t.Helper()
	const fast = 2e9
	b := newWiredBench(peers...)
	b.manager.self.Variant = variant
	b.run(5, fast)
	usual := b.run(5, fast)
	b.lags = map[string]uint64{"c1": rangeLag - 1}
	b.run(2, fast)
	got := b.run(5, fast)
	if got < usual*9/10 {
		t.Errorf("from %v, the claim slowed it from %d MB/s to %d", peers, usual/1e6, got/1e6)
	}
	for _, l := range b.manager.resync.lanes {
		if l.request != nil && !b.manager.corroborated(l) {
			t.Errorf("a range is asked only of %v", l.variants())
		}
	}
}

// Whoever says that it lags is asked for fewer ranges, and the liar's may be one of only three variants.
func TestASourceThatClaimsToLagDoesNotSlowAResync(t *testing.T) {
	expectFullPaceBesideAClaimToLag(t, "a", "a1", "a2", "b1", "c1")
	expectFullPaceBesideAClaimToLag(t, "d", "a1", "a2", "b1", "b2", "c1")
}
