package checkpoint

import (
	"errors"
	"testing"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/meta"
)

// With no leader the view stands still, and may show a checkpoint that no store had yet applied.
func TestAStoreIsGivenUpOnlyForSourcesThatAreAhead(t *testing.T) {
	const had = 23
	for peersAt, wantStranded := range map[uint64]bool{had: false, had + 1: true} {
		b := newBench("a1", "b1", "c1")
		mgr := b.manager
		mgr.storing, mgr.logging = busyStore{}, busyStore{}
		mgr.logged, mgr.queued, mgr.applied, mgr.certified, mgr.view.Certified = had, had, had, had+1, had+1
		for _, m := range mgr.view.Members {
			m.Status.Applied, m.Status.KeptAfter = peersAt, peersAt
		}
		for range 2 * strandedTicks {
			mgr.Tick()
		}
		if discarded := !mgr.ready; discarded || mgr.stranded != wantStranded {
			t.Errorf("a store at checkpoint %d, with its peers at %d, is stranded: %v; discarded: %v", had, peersAt, mgr.stranded, discarded)
		}
	}
}

// The second variant may be a liar, which claims the state and serves nothing.
func TestATrustedCopyServesAloneUntilThreeVariantsCan(t *testing.T) {
	b := newBench("a1", "a2", "c1", "c2")
	mgr := b.manager
	mgr.view.Trusted, mgr.resync = "a2", newResync(wholeSpans(), 0, false)
	for !mgr.resync.copied && mgr.ticks < 30*node.Second {
		b.passCheckpoint(func(*node.Peer, *wire.Range) *wire.Range { return nil })
	}
	if !mgr.resync.copied {
		t.Error("the resync waited for the liar")
	}

	mgr = newBench("a1", "a2", "b1", "c1").manager
	mgr.view.Trusted, mgr.resync = "a2", newResync(wholeSpans(), 0, false)
	if mgr.askForRanges(); len(mgr.resync.lanes[0].sources) != 3 {
		t.Error("a range was not to be checked, though three variants hold the state")
	}
}

// cutOffManager is at a checkpoint that its peers have long forgotten.
func cutOffManager(applied uint64) *Manager {
	mgr := newBench("a1", "b1", "c1").manager
	mgr.storing = busyStore{}
	mgr.logged, mgr.queued, mgr.applied = applied, applied, applied
	mgr.certified, mgr.view.Certified, mgr.view.Forgotten = 100, 100, 60
	return mgr
}

func TestOnlyAStoreThatIsNoCopyIsDiscardedInPlace(t *testing.T) {
	for _, c := range []struct {
		name                string
		applied             uint64
		change              func(*Manager)
		discarded, stranded bool
	}{
		{"empty", 0, func(*Manager) {}, true, false},
		{"half built", 5, func(mgr *Manager) { mgr.resync = newResync(wholeSpans(), 0, true) }, true, false},
		{"whole", 5, func(*Manager) {}, false, true},
		{"torn", 0, func(mgr *Manager) { mgr.tornUntil = 3 }, false, true},
		{"contradicting the log", 5, func(mgr *Manager) {
			mgr.certificates[5] = &wire.Certificate{Rules: uint32(meta.OldestRules), Number: 5, Hash: []byte("own")}
			mgr.certify([]*wire.Certificate{{Rules: uint32(meta.OldestRules), Number: 5, Hash: []byte("other")}})
		}, false, false},
	} {
		mgr := cutOffManager(c.applied)
		c.change(mgr)
		mgr.considerResync()
		if discarded := !mgr.ready; discarded != c.discarded || mgr.stranded != c.stranded {
			t.Errorf("a store that is %s: discarded is %v, and stranded %v", c.name, discarded, mgr.stranded)
		}
	}
}

// The journal is trimmed by Durable, whatever a view says.
func TestNothingIsDurableBeyondTheStoreOrDuringAResync(t *testing.T) {
	mgr := cutOffManager(5)
	for number := range uint64(10) {
		mgr.certificates[number] = &wire.Certificate{Rules: uint32(meta.OldestRules), Number: number}
	}
	if early, late := mgr.Durable(3), mgr.Durable(9); early.GetNumber() != 3 || late.GetNumber() != 5 {
		t.Errorf("a store at checkpoint 5 is durable at %v and %v", early, late)
	}
	mgr.resync = &resync{copied: true}
	if c := mgr.Durable(5); c != nil {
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
	for _, name := range []string{SeedFile, storeDir + "/data", logDir + "/0000.log"} {
		err := disk.Replace(folder, name, []byte("data"))
		if err != nil {
			t.Fatal(err)
		}
	}
	mgr := &Manager{env: folderBench{newBench(), folder}, open: func() (variant.Store, error) { return nil, errors.ErrUnsupported }}
	err := mgr.plantSeed()
	if kept, _ := folder.List(storeDir); err == nil || len(kept) == 0 {
		t.Errorf("the store holds %v, and the error is %v", kept, err)
	}
}
