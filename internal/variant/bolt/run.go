package bolt

import (
	"bytes"
	"math/bits"
	"slices"

	"ledgerline/internal/core/record"
)

// A run is an immutable sequence of segments whose keys ascend. Either all of
// them are in memory or all are in files. It may be empty.
type run struct {
	segments     []*segment
	starts, ends []head // of each segment's first and last key
	files        []*file
	tally
	history

	// The segments of inodes again, with the first and last number in each.
	inodeSegments          []*segment
	inodeStarts, inodeEnds []uint64
}

func (r *run) addSegment(s *segment) {
	r.segments = append(r.segments, s)
	r.starts, r.ends = append(r.starts, headOf(s.first)), append(r.ends, headOf(s.last))
	r.add(s.tally)
	if isInodeKey(s.first) {
		r.inodeSegments = append(r.inodeSegments, s)
		r.inodeStarts, r.inodeEnds = append(r.inodeStarts, keyNumber(s.first)), append(r.inodeEnds, keyNumber(s.last))
	}
}

func (r *run) addFile(f *file) {
	r.files = append(r.files, f)
	for _, s := range f.segments {
		r.addSegment(s)
	}
}

// findSegment returns the index of the first segment that reaches key.
func (r *run) findSegment(key []byte, wanted head) int {
	low, high := 0, len(r.segments)
	for low < high {
		middle := (low + high) >> 1
		if end := r.ends[middle]; end.less(wanted) || end == wanted && bytes.Compare(r.segments[middle].last, key) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// spanning returns the only segment that can hold key, or nil.
func (r *run) spanning(key []byte, wanted head) *segment {
	if i := r.findSegment(key, wanted); i < len(r.segments) && !wanted.less(r.starts[i]) {
		return r.segments[i]
	}
	return nil
}

// spanningInode is spanning for an inode. Its search has no branch to mispredict.
func (r *run) spanningInode(number uint64) *segment {
	ends := r.inodeEnds
	if len(ends) == 0 || number < r.inodeStarts[0] || number > ends[len(ends)-1] {
		return nil
	}
	at := 0
	for left := len(ends); left > 1; left -= left / 2 {
		_, below := bits.Sub64(ends[at+left/2-1], number, 0)
		at += left / 2 & -int(below)
	}
	if number < r.inodeStarts[at] {
		return nil
	}
	return r.inodeSegments[at]
}

// mayHoldNames reports whether the run may have a key from start on with the same
// prefix, whose hash is given.
func (r *run) mayHoldNames(start []byte, hash uint64) (bool, error) {
	i := r.findSegment(start, headOf(start))
	if i == len(r.segments) || r.starts[i].high > leadingWord(start) {
		return false, nil
	}
	body, err := r.segments[i].load()
	return err == nil && body.mayHold(hash), err
}

// measure adds up runs.
func measure(runs []*run) (total tally) {
	for _, r := range runs {
		total.add(r.tally)
	}
	return total
}

// filesOf returns the files of runs.
func filesOf(runs ...*run) (files []*file) {
	for _, r := range runs {
		files = append(files, r.files...)
	}
	return files
}

// pushRun returns a copy of runs with r in front, unless r is empty.
func pushRun(runs []*run, r *run) []*run {
	if r.changes == 0 {
		return runs
	}
	return append([]*run{r}, runs...)
}

// replaceRuns returns a copy of runs in which the consecutive runs old have
// given way to merged, or to nothing if that is empty.
func replaceRuns(runs, old []*run, merged *run) []*run {
	if len(old) == 0 {
		return runs
	}
	at := slices.Index(runs, old[0])
	return slices.Concat(runs[:at], pushRun(runs[at+len(old):], merged))
}

// runBuilder packs ascending changes into a run in memory.
type runBuilder struct {
	segment segmentBuilder
	run     run
}

func (b *runBuilder) put(c *record.Change) {
	if !b.segment.accepts(c.Key) {
		b.run.addSegment(b.segment.finish())
	}
	b.segment.put(c)
}

// finish returns the run and leaves the builder empty.
func (b *runBuilder) finish() *run {
	if !b.segment.empty() {
		b.run.addSegment(b.segment.finish())
	}
	built := b.run
	b.run = run{}
	return &built
}

// deletionPolicy says what a merge does with deletions. They can be dropped
// only if no older run is left for them to hide anything in.
type deletionPolicy bool

const (
	keepDeletions deletionPolicy = true
	dropDeletions deletionPolicy = false
)

// mergeInMemory merges runs, newest first, into one.
func mergeInMemory(runs []*run, deletions deletionPolicy) (*run, error) {
	var b runBuilder
	m := sweep(runs, nil)
	for c := m.next(); c != nil; c = m.next() {
		if !c.Deleted || deletions == keepDeletions {
			b.put(c)
		}
	}
	b.run.history = historyOf(runs)
	return b.finish(), m.err
}
