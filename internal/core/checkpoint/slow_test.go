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
