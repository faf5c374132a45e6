package checkpoint

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"sync/atomic"

	"ledgerline/internal/core/node"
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
	hasUnread      bool
	applied        uint64
	offChain       bool
	copied         tally
	opening        opening
}

// opening counts the checkpoints that the storing worker applies again, for the actor to read meanwhile.
type opening struct{ replayed, toReplay atomic.Uint32 }

func (o *opening) describe(since node.Ticks) *wire.Opening {
	if o == nil {
		return nil
	}
	return &wire.Opening{Seconds: uint32(since / node.Second), Replayed: o.replayed.Load(), ToReplay: o.toReplay.Load()}
}

// recover opens the store and mends it. Its files may each be at a different
// checkpoint, so every kept one since the oldest is applied again. If the checkpoint log
// runs out too soon, the rest is fetched like any other.
func (mgr *Manager) recover(imported bool) {
	var found recovered
	mgr.opening = &found.opening
	if imported {
		mgr.onStore(mgr.plantSeed, nil)
	}
	// The checkpoint log is a job of its own, since a large store takes longer to open than a leader waits to be refuted.
	var newest *wire.Certificate
	mgr.onStore(func() (err error) {
		mgr.checkpointLog, err = openCheckpointLog(mgr.env.Disk())
		newest = newestOf(mgr.checkpointLog.unclaimed)
		return err
	}, func() {
		mgr.foundInLog = newest
		mgr.logRead = true
	})
	mgr.onStore(func() (err error) {
		if err := checkRules(mgr.checkpointLog.unclaimed); err != nil {
			return err
		}
		folder, err := adoptFolder(mgr.env.Disk())
		if err != nil {
			return err
		}
		mgr.standing, found.missing, found.offChain = folder.standing, folder.missing, folder.offChain
		if len(found.missing) > 0 {
			if found.copied, err = readTally(mgr.env.Disk()); err != nil {
				return err
			}
		}
		// A crash may have come while startResync was removing the store, and no variant need open half of one.
		if lacksEverything(found.missing) {
			if err := mgr.env.Disk().Remove(storeDir); err != nil {
				return err
			}
		}
		if mgr.store, err = mgr.open(); err != nil {
			return err
		}
		found.oldest, found.newest = mgr.store.Marks()
		for !mgr.checkpointLog.isReadBackTo(found.oldest) {
			if err := mgr.checkpointLog.readOlder(); err != nil {
				return err
			}
		}
		return mgr.reapply(&found)
	}, func() {
		mgr.hasUnread, mgr.opening = found.hasUnread, nil
		mgr.certificates, mgr.held, mgr.keptAfter = found.certificates, found.held, found.keptAfter
		mgr.oldest, mgr.tornUntil, mgr.auditAfter = found.oldest, found.newest, mgr.view.GetCertified()
		mgr.logged, mgr.queued, mgr.applied, mgr.ready = found.applied, found.applied, found.applied, true
		mgr.replayed = found.applied
		mgr.offChain = mgr.offChain || found.offChain
		if len(found.missing) > 0 {
			mgr.resync = newResync(found.missing, mgr.ticks, true)
			mgr.resync.meter = newMeter(found.copied, mgr.ticks)
		}
		mgr.env.Log().Info("store opened", "from", found.oldest, "through", mgr.applied, "rebuilding", mgr.resync != nil, "took", mgr.ticks.Duration())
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

func (mgr *Manager) reapply(found *recovered) error {
	found.certificates = maps.Clone(mgr.checkpointLog.unclaimed)
	found.held = map[uint64]*held{}
	found.applied = found.oldest
	found.opening.toReplay.Store(uint32(max(newestOf(found.certificates).GetNumber(), found.oldest) - found.oldest))
	for number := found.oldest + 1; ; number++ {
		changes, ok := mgr.checkpointLog.get(number)
		if !ok {
			break
		}
		h := &held{digest: sha256.Sum256(changes), size: len(changes), inLog: true}
		found.held[number] = h
		if number > found.applied+1 || !bytes.Equal(h.digest[:], found.certificates[number].GetDigest()) {
			h.changes = changes // its certificate may yet come, and few others may hold it
			continue
		}
		if err := mgr.applyToStore(found.certificates[number], without(changes, found.missing)); err != nil {
			return err
		}
		found.applied = number
		found.opening.replayed.Add(1)
	}
	found.keptAfter = found.oldest
	for _, c := range mgr.checkpointLog.claimThrough(found.oldest) {
		found.held[c.Number] = c.held
		found.keptAfter--
	}
	found.hasUnread = !mgr.checkpointLog.isReadBackTo(found.keptAfter)
	maps.DeleteFunc(found.certificates, func(number uint64, _ *wire.Certificate) bool { return number < found.keptAfter })
	maps.DeleteFunc(mgr.checkpointLog.changes, func(number uint64, _ wal.Location) bool { return number > found.keptAfter && found.held[number] == nil })
	return nil
}
