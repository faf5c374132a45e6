package checkpoint

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// The executor of catchUp has missed so many checkpoints, each of so many parts.
const missedCheckpoints, missedParts = 30, 2

// catchUp returns how long that takes over one link that carries a part in some ticks, if some peers never answer. It gives up at a limit.
func catchUp(partTicks, limit node.Ticks, silent ...string) node.Ticks {
	b := newBench("a1", "a2", "b1", "b2", "c1", "c2")
	mgr := b.manager
	changes := bytes.Repeat([]byte{1}, missedParts*mgr.partBytes)
	digest := sha256.Sum256(changes)
	for number := range uint64(missedCheckpoints) {
		mgr.certificates[number+1] = &wire.Certificate{Number: number + 1, Digest: digest[:], Size: uint64(len(changes))}
	}
	var link []letter
	for ; mgr.logged < missedCheckpoints && mgr.ticks < limit; mgr.ticks++ {
		mgr.fetch()
		link = append(link, slices.DeleteFunc(b.sent, func(l letter) bool { return slices.Contains(silent, l.to) })...)
		b.sent = nil
		if len(link) > 0 && (mgr.ticks+1)%partTicks == 0 {
			asked := link[0].GetCheckpointRequest()
			mgr.receivePart(link[0].to, &wire.CheckpointPart{
				Number: asked.Number, Offset: asked.Offset, Size: uint64(len(changes)),
				Data: bytes.Clone(changes[asked.Offset:][:mgr.partBytes]), Statement: &wire.Statement{Digests: digest[:]},
			})
			link = link[1:]
		}
		for mgr.held[mgr.logged+1] != nil {
			mgr.logged++
			mgr.applied++
		}
	}
	return mgr.ticks
}

func TestAnExecutorCatchesUpOverASlowLinkAndWastesLittleOfIt(t *testing.T) {
	for _, partTicks := range []node.Ticks{node.Tenth, node.Second, 5 * node.Second} {
		needed := missedCheckpoints * missedParts * partTicks
		if took := catchUp(partTicks, 2*needed); took > needed*7/4 {
			t.Errorf("it took %v or more over a link that needs %v", took.Duration(), needed.Duration())
		}
	}
}

func TestASilentMachineCostsAnExecutorThatCatchesUpLittleTime(t *testing.T) {
	if took := catchUp(1, lateTicks, "a1", "b1", "c1"); took > 2*node.Second {
		t.Errorf("it took %v", took.Duration())
	}
}

// pacedBench is an executor that lacks some old checkpoints of 1 MiB, which come from other machines.
type pacedBench struct {
	*bench
	changes []byte
	digest  [sha256.Size]byte
	// largest is the largest part that has come.
	largest int
}

func newPacedBench(missed uint64, peers ...string) *pacedBench {
	b := &pacedBench{bench: newBench(peers...), changes: bytes.Repeat([]byte{1}, 1<<20)}
	b.digest = sha256.Sum256(b.changes)
	mgr := b.manager
	mgr.partBytes, mgr.distant, mgr.certified = usualRangeBytes/partsPerRange, peers, missed+freshCheckpoints
	for number := range missed {
		mgr.certificates[number+1] = &wire.Certificate{Number: number + 1, Digest: b.digest[:], Size: uint64(len(b.changes))}
	}
	return b
}

// run returns how long it takes to fetch all. Serve says how long a peer takes, and whether it heeds the limit.
func (b *pacedBench) run(serve func(peer string) (node.Ticks, bool)) node.Ticks {
	mgr, due := b.manager, map[node.Ticks][]letter{}
	for ; mgr.certificates[mgr.logged+1] != nil && mgr.ticks < lateTicks; mgr.ticks++ {
		mgr.budget.Tick(mgr.view.Crowded)
		mgr.fetch()
		for _, l := range b.sent {
			took, _ := serve(l.to)
			due[mgr.ticks+took] = append(due[mgr.ticks+took], l)
		}
		b.sent = nil
		for _, l := range due[mgr.ticks] {
			asked := l.GetCheckpointRequest()
			data := b.changes[asked.Offset:]
			if _, heeds := serve(l.to); heeds {
				data = data[:min(len(data), mgr.sizeOf(partOrder{CheckpointRequest: asked}))]
			}
			b.largest = max(b.largest, len(data))
			mgr.receivePart(l.to, &wire.CheckpointPart{
				Number: asked.Number, Offset: asked.Offset, Size: uint64(len(b.changes)), Data: bytes.Clone(data), Statement: &wire.Statement{Digests: b.digest[:]},
			})
		}
		for mgr.held[mgr.logged+1] != nil {
			mgr.logged++
			mgr.applied++
		}
	}
	return mgr.ticks
}

func prompt(string) (node.Ticks, bool) { return 0, true }

// Release 0.7.0 heeds no limit, so its parts are paid for afterwards.
func TestOldCheckpointsKeepToTheBudgetWhileLinksAreCrowded(t *testing.T) {
	const missed = 20
	for _, heeds := range []bool{true, false} {
		b := newPacedBench(missed, "a1", "b1")
		b.manager.view.Crowded = true
		took := b.run(func(string) (node.Ticks, bool) { return 0, heeds })
		allowed := b.manager.budget.Over(took)
		if allowed < (missed-2)<<20 || allowed > (missed+1)<<20 || heeds && b.largest > 8<<10 || b.manager.avoided("a1") > 0 {
			t.Errorf("it took %v, with parts of up to %d bytes", took.Duration(), b.largest)
		}
	}
}

func TestOldCheckpointsComeFastOverLinksWithRoom(t *testing.T) {
	if took := newPacedBench(200, "a1", "b1").run(prompt); took > 3*node.Second {
		t.Errorf("it took %v", took.Duration())
	}
}

func TestNothingThatAThirdVoteNeedsWaitsForTheBudget(t *testing.T) {
	held := &wire.Seat{Executor: "a1"}
	for name, seats := range map[string][]*wire.Seat{"a challenger": {held, held, held, {Executor: "d1"}}, "any, while a seat has nobody": {held, held, {}}} {
		b := newPacedBench(20, "a1", "b1")
		b.manager.self.ID, b.manager.view.Crowded, b.manager.view.Seats = "d1", true, seats
		if took := b.run(prompt); took > node.Tenth {
			t.Errorf("%s took %v", name, took.Duration())
		}
	}
}

func TestALiarCannotDrawOutACheckpointPieceByPiece(t *testing.T) {
	usual := newPacedBench(1, "a1", "c1").run(prompt)
	b := newPacedBench(1, "a1", "c1")
	b.manager.avoid("a1", node.Tenth)
	took := b.run(func(peer string) (node.Ticks, bool) {
		return map[string]node.Ticks{"c1": fetchTicks - 2}[peer], true
	})
	if took > usual+3*fetchTicks {
		t.Errorf("it took %v, against %v", took.Duration(), usual.Duration())
	}
}

// shareBytes is that of an executor of 2 GiB.
const shareBytes = 128 << 20

func TestFewLargeCheckpointsAreFetchedAhead(t *testing.T) {
	for size, want := range map[uint64]int{1 << 20: fetchAhead, shareBytes / 2: 4, 2 * shareBytes: 2} {
		b := newBench("a1", "b1")
		b.manager.shareBytes = shareBytes
		for number := range uint64(missedCheckpoints) {
			b.manager.certificates[number+1] = &wire.Certificate{Number: number + 1, Size: size}
		}
		b.manager.fetch()
		if len(b.sent) != want {
			t.Errorf("it asks for %d checkpoints of %d MiB at once, want %d", len(b.sent), size>>20, want)
		}
	}
}

func TestFewLargeCheckpointsStayInMemory(t *testing.T) {
	for size, want := range map[int]int{1 << 20: cachedCheckpoints, shareBytes / 2: 3, 2 * shareBytes: 1} {
		mgr := newBench().manager
		mgr.shareBytes = shareBytes
		for range missedCheckpoints {
			mgr.applied++
			mgr.held[mgr.applied] = &held{size: size, changes: []byte{}}
			mgr.uncache()
		}
		var cached int
		for _, h := range mgr.held {
			if h.changes != nil {
				cached++
			}
		}
		if cached != want {
			t.Errorf("it keeps %d checkpoints of %d MiB, want %d", cached, size>>20, want)
		}
	}
}
