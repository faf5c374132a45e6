package bolt

import "time"

const (
	// compactors is the number of merges on disk that may run at once, so that
	// a long one does not let small runs pile up.
	compactors = 3
	// fanIn is the least number of runs worth merging. A record is rewritten
	// once each time its run grows by this factor.
	fanIn = 4
	// relaxedRuns is the number of disk runs up to which merges take their time.
	relaxedRuns = 16
	// minDeletions is the number of deletions below which they are left alone.
	minDeletions = 10_000
)

// similarRuns returns at least fanIn consecutive runs, none of them busy or
// much larger than all those before it, or nil.
func similarRuns(runs []*run, busy map[*run]bool) []*run {
	for from := range runs {
		to, largest := from, runs[from].bytes
		for to < len(runs) && !busy[runs[to]] && runs[to].bytes <= 2*largest {
			largest = max(largest, runs[to].bytes)
			to++
		}
		if to-from >= fanIn {
			return runs[from:to]
		}
	}
	return nil
}

// nextCompaction claims disk runs to merge. Deletions are small, so they would
// not cause a merge by their size, yet they hold space and slow listings down.
func (s *store) nextCompaction() func() error {
	disk := s.view.Load().disk
	runs := similarRuns(disk, s.merging)
	total := measure(disk)
	littered := total.deletions > max(minDeletions, total.changes/5)
	stuck := runs == nil && len(disk) >= maxDiskRuns
	if len(s.merging) == 0 && (littered || stuck) {
		runs = disk
	}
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
	w := runWriter{store: s, paced: true, awake: time.Now()}
	merged, err := w.merge(runs, deletions)
	if err != nil {
		return err
	}
	return s.commit(merged, func(_ *manifest, disk []*run) []*run {
		return replaceRuns(disk, runs, merged)
	}, func(*view) {
		for _, r := range runs {
			delete(s.merging, r)
		}
	})
}
