package bolt

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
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

// nextMemoryJob chooses what to do with the runs in memory. Only one goroutine
// does these jobs, so the runs that it picks stay in the view meanwhile.
func (s *store) nextMemoryJob() func() error {
	v, added := s.view.Load(), s.added
	due := s.wanted > s.flushed || measure(v.recent).bytes > s.flushBytes
	if due && len(v.disk) < maxDiskRuns {
		return func() error { return s.flush(v, added) }
	}
	if len(v.live) >= maxLiveRuns {
		return func() error { _, err := s.mergeLive(v.live); return err }
	}
	if runs := similarRuns(v.recent, nil); runs != nil {
		return func() error { return s.mergeRecent(runs) }
	}
	return nil
}

// mergeLive folds all runs of the live tables into one. Most of their records
// die within seconds, and so never reach the disk.
func (s *store) mergeLive(runs []*run) (*run, error) {
	merged, err := mergeInMemory(runs, dropDeletions)
	if err == nil {
		s.update(func(v *view) { v.live = replaceRuns(v.live, runs, merged) })
	}
	return merged, err
}

func (s *store) mergeRecent(runs []*run) error {
	merged, err := mergeInMemory(runs, keepDeletions)
	if err == nil {
		s.update(func(v *view) { v.recent = replaceRuns(v.recent, runs, merged) })
	}
	return err
}

// flush moves the mark to the checkpoint of from, a view that holds the first
// added batches. Its recent runs become one run on disk.
func (s *store) flush(from *view, added uint64) error {
	liveFiles, err := s.saveLive(from.live)
	if err != nil {
		return err
	}
	w := runWriter{store: s}
	flushed, err := w.merge(from.recent, len(from.disk) > 0)
	if err != nil {
		return err
	}
	return s.commit(flushed, func(m *manifest, disk []*run) []*run {
		m.mark, m.live = from.checkpoint, liveFiles
		return pushRun(disk, flushed)
	}, func(v *view) {
		v.recent = replaceRuns(v.recent, from.recent, new(run))
		s.mark, s.flushed, s.flushBytes = from.checkpoint, added, jitter(s.memoryBytes/flushShare)
	})
}

// saveLive writes a whole copy of the live tables, and returns its files.
func (s *store) saveLive(runs []*run) ([]uint64, error) {
	merged, err := s.mergeLive(runs)
	if err != nil {
		return nil, err
	}
	w := runWriter{store: s}
	for _, segment := range merged.segments {
		w.add(segment)
	}
	saved, err := w.finish()
	if err != nil {
		return nil, err
	}
	closeFiles(saved.files)
	return fileNumbers(saved), nil
}

// commit puts the run written into the store. plan edits the manifest and
// returns the new disk runs; once that is durable, they enter the view along
// with what edit does, and the files that are no longer named are removed.
func (s *store) commit(written *run, plan func(*manifest, []*run) []*run, edit func(*view)) error {
	s.commitMu.Lock()
	old := s.manifest
	next := manifest{mark: old.mark, live: old.live}
	disk := plan(&next, s.view.Load().disk)
	for _, r := range disk {
		next.runs = append(next.runs, fileNumbers(r))
	}
	err := errors.Join(s.settle(disk), syncPath(s.dir))
	if err == nil {
		err = next.write(s.manifestDB)
	}
	if err != nil {
		s.commitMu.Unlock()
		closeFiles(written.files)
		return err
	}
	s.manifest = next
	s.update(func(v *view) { v.disk = disk; edit(v) })
	s.commitMu.Unlock()

	kept := next.files()
	for _, number := range old.files() {
		if !slices.Contains(kept, number) {
			err = errors.Join(err, os.Remove(filePath(s.dir, number)))
		}
	}
	return err
}
