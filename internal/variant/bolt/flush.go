package bolt

import (
	"errors"
	"math/rand/v2"
	"time"
)

const (
	// flushInterval is an average. The longest leaves half of the 30 seconds
	// that a mark may lag for the flush itself.
	flushInterval = 10 * time.Second
	// maxLiveRuns bounds what Start has to merge.
	maxLiveRuns = 4
	// maxMemoryRuns and maxDiskRuns bound the cost of a lookup. Writers wait
	// for merges rather than exceed them.
	maxMemoryRuns = 64
	maxDiskRuns   = 48
)

// jitter returns half to one and a half times a mean. Executors get the same
// checkpoints, and those that share a disk would otherwise flush together.
func jitter[N int | time.Duration](mean N) N { return mean/2 + rand.N(mean+1) }

// nextLiveMerge folds all runs of the live tables into one, if there are many. Most
// of their records die within seconds, and so never reach the disk.
func (s *store) nextLiveMerge() func() error {
	runs := s.view.Load().live
	if len(runs) < maxLiveRuns {
		return nil
	}
	return func() error {
		merged, err := mergeInMemory(runs, dropDeletions)
		if err == nil {
			s.update(func(v *view) { v.live = replaceRuns(v.live, runs, merged) })
		}
		return err
	}
}

// nextRecentJob chooses what to do with the recent runs. Only one goroutine does
// these jobs, so the runs that it picks stay in the view meanwhile.
func (s *store) nextRecentJob() func() error {
	v := s.view.Load()
	due := s.wanted > s.flushed || measure(v.recent).bytes > s.flushBytes
	if due && len(v.disk) < maxDiskRuns {
		return func() error { return s.flush(v) }
	}
	if runs := s.similarRuns(v.recent); runs != nil {
		return func() error { return s.mergeRecent(runs) }
	}
	return nil
}

func (s *store) mergeRecent(runs []*run) error {
	merged, err := mergeInMemory(runs, keepDeletions)
	if err == nil {
		s.update(func(v *view) { v.recent = replaceRuns(v.recent, runs, merged) })
	}
	return err
}

// flush moves the mark to the checkpoint of a view. It writes a whole copy of the
// live tables, and the recent runs become one run on disk.
func (s *store) flush(from *view) error {
	live, err := s.writeRun(from.live, dropDeletions, s.isFlushUrgent)
	if err != nil {
		return err
	}
	closeFiles(live.files)
	deletions := deletionPolicy(len(from.disk) > 0)
	flushed, err := s.writeRun(from.recent, deletions, s.isFlushUrgent)
	if err != nil {
		return err
	}
	return s.commit(flushed, deletions, func(m *manifest, disk []*run) []*run {
		m.mark, m.live = from.checkpoint, fileNumbers(live.files)
		return pushRun(disk, flushed)
	}, func(v *view) {
		v.recent = replaceRuns(v.recent, from.recent, new(run))
		s.mark, s.flushed, s.flushBytes = from.checkpoint, from.added, jitter(s.memoryBytes/flushShare)
	})
}

// isFlushUrgent reports whether Flush is waiting, or Apply may soon have to.
func (s *store) isFlushUrgent() bool {
	recent := s.view.Load().recent
	return s.awaited.Load() || measure(recent).bytes > s.memoryBytes/backlogShare*2/3 || len(recent) > maxMemoryRuns/2
}

// commit puts the run written into the store. plan edits the manifest and
// returns the new disk runs; once that is durable, they enter the view along
// with what edit does, and the files that are no longer named are removed.
func (s *store) commit(written *run, deletions deletionPolicy, plan func(*manifest, []*run) []*run, edit func(*view)) error {
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	old := s.manifest
	next := manifest{mark: old.mark, live: old.live}
	disk := plan(&next, s.view.Load().disk)
	for _, r := range disk {
		next.runs = append(next.runs, fileNumbers(r.files))
	}
	err := errors.Join(s.settle(disk), syncPath(s.dir))
	if err == nil {
		err = next.write(s.manifestDB)
	}
	if err != nil {
		closeFiles(written.files)
		return err
	}
	s.manifest = next
	s.update(func(v *view) {
		if v.disk = disk; deletions == dropDeletions {
			v.purged = max(v.purged, written.newest)
		}
		edit(v)
	})
	s.discard(next.unnamed(old.live))
	return nil
}
