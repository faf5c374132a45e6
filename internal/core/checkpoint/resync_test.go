package checkpoint

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// With no leader the view stands still, and may show a checkpoint that no store had yet applied.
func TestAStoreIsGivenUpOnlyForSourcesThatAreAhead(t *testing.T) {
	const had = 23
	for peersAt, wantStranded := range map[uint64]bool{had: false, had + 1: true} {
		b := newBench("a1", "b1", "c1")
		k := b.keeper
		k.storing, k.shelving = busyStore{}, busyStore{}
		k.shelved, k.queued, k.applied, k.certified, k.view.Certified = had, had, had, had+1, had+1
		for _, m := range k.view.Members {
			m.Status.Applied, m.Status.KeptAfter = peersAt, peersAt
		}
		for range 2 * strandedTicks {
			k.Tick()
		}
		if discarded := !k.ready; discarded || k.stranded != wantStranded {
			t.Errorf("a store at checkpoint %d, with its peers at %d, is stranded: %v; discarded: %v", had, peersAt, k.stranded, discarded)
		}
	}
}

// The second variant may be a liar, which claims the state and serves nothing.
func TestATrustedCopyServesAloneUntilThreeVariantsCan(t *testing.T) {
	b := newBench("a1", "a2", "c1", "c2")
	k := b.keeper
	k.view.Trusted, k.resync = "a2", newResync(wholeSpans(), 0, false)
	for !k.resync.copied && k.ticks < 30*node.Second {
		b.passCheckpoint(func(*node.Peer, *wire.Range) *wire.Range { return nil })
	}
	if !k.resync.copied {
		t.Error("the resync waited for the liar")
	}

	k = newBench("a1", "a2", "b1", "c1").keeper
	k.view.Trusted, k.resync = "a2", newResync(wholeSpans(), 0, false)
	if k.askForRanges(); len(k.resync.lanes[0].sources) != 2 {
		t.Error("a range was not to be checked, though three variants hold the state")
	}
}
