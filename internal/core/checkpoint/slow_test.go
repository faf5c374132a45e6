package checkpoint

import (
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// resyncAgainst returns how long 2,000 ranges take, if variant c acts on each request only after a delay.
func resyncAgainst(delay node.Ticks, act func(*Keeper, *node.Peer, *wire.Range)) node.Ticks {
	b := newBench("a1", "a2", "b1", "b2", "b3", "c1", "c2", "c3")
	k := b.keeper
	var spans []span
	for i := range uint64(2000) {
		spans = append(spans, span{numberedKey(backlinkTable, i), numberedKey(backlinkTable, i+1)})
	}
	k.resync = newResync(spans, 0, false)
	due := map[node.Ticks][]func(){}
	for !k.resync.copied {
		b.passCheckpoint(func(from *node.Peer, answer *wire.Range) *wire.Range {
			due[k.ticks+delay] = append(due[k.ticks+delay], func() { act(k, from, answer) })
			return nil
		})
		for _, do := range due[k.ticks] {
			do()
		}
	}
	return k.ticks
}

// The store waits at a range's checkpoint, so one slow source holds up every lane.
func TestADawdlerCannotHoldUpAResync(t *testing.T) {
	usual := resyncAgainst(0, (*Keeper).receiveRange)
	for name, act := range map[string]func(*Keeper, *node.Peer, *wire.Range){
		"answering": (*Keeper).receiveRange,
		"refusing":  func(k *Keeper, from *node.Peer, r *wire.Range) { k.receiveRange(from, &wire.Range{Request: r.Request}) },
		"hanging up": func(k *Keeper, from *node.Peer, _ *wire.Range) {
			k.Link(from, false)
			k.Link(from, true)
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
			k := b.keeper
			k.storing, k.server = busyStore{}, newServer()
			k.queued, k.applied, k.certified = checkpoint, checkpoint, checkpoint
			ask := func(peer string, checkpoint, start uint64) {
				request := &wire.RangeRequest{Checkpoint: checkpoint, Start: numberedKey(backlinkTable, start)}
				k.Receive(&node.Peer{ID: peer, Variant: peer[:1]}, &wire.Message{Body: &wire.Message_RangeRequest{RangeRequest: request}})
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
	k := b.keeper
	k.storing, k.server = busyStore{}, newServer()
	for range rangesOnStandby + 1 {
		request := &wire.RangeRequest{Checkpoint: k.queued + leadCheckpoints, Start: []byte{backlinkTable}}
		k.Receive(&node.Peer{ID: "a1", Variant: "a"}, &wire.Message{Body: &wire.Message_RangeRequest{RangeRequest: request}})
	}
	if len(b.sent) > 0 || len(k.server.ranges) != 1 {
		t.Errorf("one range was booked %d times and refused %d times", len(k.server.ranges), len(b.sent))
	}
}
