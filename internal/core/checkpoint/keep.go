package checkpoint

import (
	"time"

	"ledgerline/internal/core/wal"
	"ledgerline/internal/core/wire"
)

// Checkpoints are kept for a copy that is away, which may take hours and much of the disk (journal/absence.md).

// mostLag is what variant.Store allows its files.
const mostLag = time.Minute

// keptSum is the size of the checkpoints after one and through another.
type keptSum struct {
	after, through, bytes uint64
}

// keptBytes goes on from its last sum, since there are many checkpoints while none can be forgotten.
func (mgr *Manager) keptBytes() uint64 {
	k, after := &mgr.kept, max(mgr.keptAfter, mgr.view.GetForgotten())
	for ; k.after < min(after, k.through) && mgr.held[k.after+1] != nil; k.after++ {
		k.bytes -= uint64(mgr.held[k.after+1].size)
	}
	if k.after != after {
		*k = keptSum{after: after, through: after}
	}
	for k.through < mgr.applied {
		k.through++
		k.bytes += uint64(mgr.held[k.through].size)
	}
	return k.bytes
}

// unwanted is the last checkpoint that need not be kept for peers. The monitors go by the disks that
// have room, so an executor on one that has far less lets go sooner, and leaves the serving to the others.
func (mgr *Manager) unwanted() uint64 {
	process := mgr.view.Member(mgr.self.ID).GetProcess()
	if process == nil || process.KeepBytes == nil {
		return mgr.view.GetForgotten()
	}
	bytes := mgr.keptBytes()
	through := mgr.kept.after
	for bytes/2 > *process.KeepBytes && through < mgr.view.Trimmed && through+wire.MinKept < mgr.applied {
		through++
		bytes -= uint64(mgr.held[through].size)
	}
	return through
}

// leastMarkAt is how far the store's files must be once it has a checkpoint. What they lack takes room later, when no
// refusal can stop it, so it must fit in this executor's share of the room above the disk's reserve.
func (mgr *Manager) leastMarkAt(number uint64) uint64 {
	process := mgr.view.Member(mgr.self.ID).GetProcess()
	if process == nil || process.KeepBytes == nil || !mgr.whole() {
		return 0
	}
	var bytes uint64
	for ; number > mgr.oldest && mgr.held[number] != nil; number-- {
		bytes += uint64(mgr.held[number].size)
		if bytes > *process.KeepBytes {
			return number
		}
	}
	return 0
}

// overdueMarkAt is how far the files must be for the sake of what was applied again at the start. A store's own
// timers begin anew whenever it is opened, so one that is restarted often would never save anything.
func (mgr *Manager) overdueMarkAt(c *wire.Certificate) uint64 {
	if first := mgr.certificates[mgr.oldest+1]; first == nil || time.Duration(c.WallTime-first.WallTime) < mostLag {
		return 0
	}
	return mgr.replayed
}

// forget drops the checkpoints that neither a peer nor this store's own recovery can need.
func (mgr *Manager) forget() {
	through := min(mgr.unwanted(), mgr.oldest, mgr.applied)
	if through <= mgr.keptAfter {
		return
	}
	after := mgr.keptAfter
	mgr.keptAfter, mgr.hasUnread = through, false
	mgr.keptBytes() // while their sizes are still known
	for number := after; number < through; number++ {
		delete(mgr.certificates, number)
		delete(mgr.held, number+1)
	}
	mgr.tidyLog(func() error { return mgr.checkpointLog.forget(through) })
}

// tidyLog runs a job that gives up files, and notes how many are left to remove.
func (mgr *Manager) tidyLog(job func() error) {
	var surplus int
	mgr.surplus = 0
	mgr.logging.Do(func() error {
		err := job()
		surplus = mgr.checkpointLog.log.Surplus()
		return err
	}, func() { mgr.surplus = surplus })
}

func (mgr *Manager) shrinkLog() {
	if mgr.surplus > 0 && mgr.ticks%wal.ShrinkPause(mgr.surplus) == 0 {
		mgr.tidyLog(mgr.checkpointLog.log.Shrink)
	}
}

// readOlder finds some more of the checkpoints that an earlier instance kept for its peers.
// It takes one segment at a time, since this executor's own checkpoints wait for the same worker.
func (mgr *Manager) readOlder() {
	if !mgr.hasUnread || mgr.readingOlder || mgr.keptAfter <= mgr.view.Forgotten {
		return
	}
	mgr.readingOlder = true
	after := mgr.keptAfter
	var older []keptCheckpoint
	var more bool
	mgr.logging.Do(func() error {
		err := mgr.checkpointLog.readOlder()
		older = mgr.checkpointLog.claimThrough(after)
		more = !mgr.checkpointLog.isReadBackTo(after - uint64(len(older)))
		return err
	}, func() {
		mgr.readingOlder = false
		if !mgr.hasUnread {
			return
		}
		for _, c := range older {
			mgr.certificates[c.Number], mgr.held[c.Number] = c.Certificate, c.held
		}
		mgr.keptAfter, mgr.hasUnread = after-uint64(len(older)), more
	})
}

// claimedAfter counts what has yet to be read as kept. A peer that saw no holder would give its store up.
func (mgr *Manager) claimedAfter() uint64 {
	if mgr.hasUnread {
		return min(mgr.keptAfter, mgr.view.GetForgotten())
	}
	return mgr.keptAfter
}
