package checkpoint

import (
	"bytes"
	"crypto/sha256"
	"maps"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/wal"
	"ledgerline/internal/core/wire"
)

// recovered is what an executor finds on its disk.
type recovered struct {
	certificates   map[uint64]*wire.Certificate
	held           map[uint64]*held
	missing        []span
	oldest, newest uint64
	keptAfter      uint64
	applied        uint64
	offChain       []byte
}

// recover opens the store and mends it. Its files may each be at a different
// checkpoint, so every kept one since the oldest is applied again. If the shelf
// runs out too soon, the rest is fetched like any other.
func (k *Keeper) recover(imported bool) {
	var found recovered
	if imported {
		k.onStore(k.plantSeed, nil)
	}
	// The shelf is a job of its own, since a large store takes longer to open than a leader waits to be refuted.
	var newest *wire.Certificate
	k.onStore(func() (err error) {
		k.shelf, found.certificates, err = openShelf(k.env.Disk())
		newest = newestOf(found.certificates)
		return err
	}, func() {
		k.foundOnShelf = newest
		k.shelfRead = true
	})
	k.onStore(func() (err error) {
		if err := checkRules(found.certificates); err != nil {
			return err
		}
		if found.missing, err = readMissing(k.env.Disk()); err != nil {
			return err
		}
		found.offChain, err = disk.ReadFile(k.env.Disk(), offChainFile)
		if err != nil {
			return err
		}
		if k.store, err = k.open(); err != nil {
			return err
		}
		found.oldest, found.newest = k.store.Marks()
		return k.reapply(&found)
	}, func() {
		k.certificates, k.held, k.keptAfter = found.certificates, found.held, found.keptAfter
		k.oldest, k.tornUntil, k.auditAfter = found.oldest, found.newest, k.view.GetCertified()
		k.shelved, k.queued, k.applied, k.ready = found.applied, found.applied, found.applied, true
		k.offChain = k.offChain || len(found.offChain) > 0
		if len(found.missing) > 0 {
			k.resync = newResync(found.missing, k.ticks, true)
		}
		k.env.Log().Info("store opened", "from", found.oldest, "through", k.applied, "rebuilding", k.resync != nil)
	})
}

// newestOf returns nil if there is none.
func newestOf(certificates map[uint64]*wire.Certificate) (newest *wire.Certificate) {
	for _, c := range certificates {
		if c.Number >= newest.GetNumber() {
			newest = c
		}
	}
	return newest
}

func (k *Keeper) reapply(found *recovered) error {
	found.held = map[uint64]*held{}
	found.applied = found.oldest
	for number := found.oldest + 1; ; number++ {
		changes, ok := k.shelf.get(number)
		if !ok {
			break
		}
		h := &held{digest: sha256.Sum256(changes), size: len(changes), onShelf: true}
		found.held[number] = h
		if number > found.applied+1 || !bytes.Equal(h.digest[:], found.certificates[number].GetDigest()) {
			h.changes = changes // its certificate may yet come, and few others may hold it
			continue
		}
		if err := k.applyToStore(found.certificates[number], without(changes, found.missing)); err != nil {
			return err
		}
		found.applied = number
	}
	// Older checkpoints are checked against their certificates when they are served.
	for found.keptAfter = found.oldest; found.keptAfter > 0; found.keptAfter-- {
		at, ok := k.shelf.changes[found.keptAfter]
		c := found.certificates[found.keptAfter]
		if !ok || len(c.GetDigest()) != sha256.Size {
			break
		}
		found.held[found.keptAfter] = &held{digest: wire.Digest(c.Digest), size: at.Size() - shelfHeader, onShelf: true}
	}
	maps.DeleteFunc(found.certificates, func(number uint64, _ *wire.Certificate) bool { return number < found.keptAfter })
	maps.DeleteFunc(k.shelf.changes, func(number uint64, _ wal.Location) bool { return found.held[number] == nil })
	return nil
}
