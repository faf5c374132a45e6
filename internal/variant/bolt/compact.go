package bolt

import "slices"

const (
	// compactors is the number of merges on disk that may run at once, so that
	// a long one does not let small runs pile up.
	compactors = 3
	// fanIn is the least number of runs worth merging. A record is rewritten
	// once each time its run grows by this factor.
	fanIn = 4
	// largeFanIn is the same for runs larger than a flush. Their merge keeps the disk
	// busy for long, and needs room for a second copy of most of the store.
	largeFanIn = 8
	// relaxedRuns is the number of disk runs up to which merges take their time.
	relaxedRuns = 16
	// minDeletions is the number of deletions below which they are left alone.
	minDeletions = 10_000
	// minRewrittenBytes is the same for old versions of inodes.
	minRewrittenBytes = 1 << 20
)

// similarRuns returns enough consecutive runs for a merge, none of them busy or
// much larger than all those before it, or nil.
func (s *store) similarRuns(runs []*run) []*run {
	largeBytes := 2 * s.memoryBytes / flushShare
	for from := range runs {
		to, largest := from, runs[from].bytes
		for to < len(runs) && !s.merging[runs[to]] && runs[to].bytes <= 2*largest {
			largest = max(largest, runs[to].bytes)
			to++
		}
		if to-from >= largeFanIn || to-from >= fanIn && largest <= largeBytes {
			return runs[from:to]
		}
	}
	return nil
}

// rewrittenBytes estimates the space that old versions of inodes take. Numbers only
// rise, so an inode below the highest of an older run replaces one there.
func rewrittenBytes(runs []*run) (bytes int) {
	var highest uint64
	for _, r := range slices.Backward(runs) {
		for i, end := range r.inodeEnds {
			if r.inodeStarts[i] <= highest {
				bytes += r.inodeSegments[i].bytes
			}
			highest = max(highest, end)
		}
	}
	return bytes
}

// dueRuns returns the disk runs that should be merged now, or nil. Deletions and new
// versions may be too small to cause a merge by their size, yet what they hide holds
// space and slows listings down.
func (s *store) dueRuns() []*run {
	disk := s.view.Load().disk
	runs, total := s.similarRuns(disk), measure(disk)
	littered := total.deletions > max(minDeletions, total.changes/5) || rewrittenBytes(disk) > max(minRewrittenBytes, total.bytes/3)
	stuck := runs == nil && len(disk) >= maxDiskRuns
	if len(s.merging) == 0 && (littered || stuck) {
		return disk
	}
	return runs
}

// nextCompaction claims the runs that are due.
func (s *store) nextCompaction() func() error {
	disk, runs := s.view.Load().disk, s.dueRuns()
	if runs == nil {
		return nil
	}
	for _, r := range runs {
		s.merging[r] = true
	}
	return func() error { return s.compact(runs, runs[len(runs)-1] != disk[len(disk)-1]) }
}

// compact merges claimed runs. They stay in the view, and so stay open, until
// it commits.
func (s *store) compact(runs []*run, deletions deletionPolicy) error {
	merged, err := s.writeRun(runs, deletions, func() bool { return len(s.view.Load().disk) > relaxedRuns })
	if err != nil {
		return err
	}
	return s.commit(merged, deletions, func(_ *manifest, disk []*run) []*run {
		return replaceRuns(disk, runs, merged)
	}, func(*view) {
		for _, r := range runs {
			delete(s.merging, r)
		}
	})
}
