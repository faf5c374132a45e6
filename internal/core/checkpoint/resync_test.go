package checkpoint

import (
	"errors"
	"testing"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/variant"
	"ledgerline/meta"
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
	if k.askForRanges(); len(k.resync.lanes[0].sources) != 3 {
		t.Error("a range was not to be checked, though three variants hold the state")
	}
}

// cutOffKeeper is at a checkpoint that its peers have long forgotten.
func cutOffKeeper(applied uint64) *Keeper {
	k := newBench("a1", "b1", "c1").keeper
	k.storing = busyStore{}
	k.shelved, k.queued, k.applied = applied, applied, applied
	k.certified, k.view.Certified, k.view.Forgotten = 100, 100, 60
	return k
}

func TestOnlyAStoreThatIsNoCopyIsDiscardedInPlace(t *testing.T) {
	for _, c := range []struct {
		name                string
		applied             uint64
		change              func(*Keeper)
		discarded, stranded bool
	}{
		{"empty", 0, func(*Keeper) {}, true, false},
		{"half built", 5, func(k *Keeper) { k.resync = newResync(wholeSpans(), 0, true) }, true, false},
		{"whole", 5, func(*Keeper) {}, false, true},
		{"torn", 0, func(k *Keeper) { k.tornUntil = 3 }, false, true},
		{"contradicting the log", 5, func(k *Keeper) {
			k.certificates[5] = &wire.Certificate{Rules: uint32(meta.OldestRules), Number: 5, Hash: []byte("own")}
			k.certify([]*wire.Certificate{{Rules: uint32(meta.OldestRules), Number: 5, Hash: []byte("other")}})
		}, false, false},
	} {
		k := cutOffKeeper(c.applied)
		c.change(k)
		k.considerResync()
		if discarded := !k.ready; discarded != c.discarded || k.stranded != c.stranded {
			t.Errorf("a store that is %s: discarded is %v, and stranded %v", c.name, discarded, k.stranded)
		}
	}
}

// The journal is trimmed by Durable, whatever a view says.
func TestNothingIsDurableBeyondTheStoreOrDuringAResync(t *testing.T) {
	k := cutOffKeeper(5)
	for number := range uint64(10) {
		k.certificates[number] = &wire.Certificate{Rules: uint32(meta.OldestRules), Number: number}
	}
	if early, late := k.Durable(3), k.Durable(9); early.GetNumber() != 3 || late.GetNumber() != 5 {
		t.Errorf("a store at checkpoint 5 is durable at %v and %v", early, late)
	}
	k.resync = &resync{copied: true}
	if c := k.Durable(5); c != nil {
		t.Errorf("a copy that is not flushed is durable at %v", c)
	}
}

type folderBench struct {
	*bench
	folder disk.FS
}

func (b folderBench) Disk() disk.FS { return b.folder }

func TestASeedDoesNotReplaceAStoreThatIsInUse(t *testing.T) {
	folder := osdisk.Dir(t.TempDir())
	for _, name := range []string{SeedFile, storeDir + "/data", shelfDir + "/0000.log"} {
		err := disk.Replace(folder, name, []byte("data"))
		if err != nil {
			t.Fatal(err)
		}
	}
	k := &Keeper{env: folderBench{newBench(), folder}, open: func() (variant.Store, error) { return nil, errors.ErrUnsupported }}
	err := k.plantSeed()
	if kept, _ := folder.List(storeDir); err == nil || len(kept) == 0 {
		t.Errorf("the store holds %v, and the error is %v", kept, err)
	}
}
