package store

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"ledgerline/internal/core/record"
)

// mostOverflows is how many a section of any table can have.
const mostOverflows = 8

// section is the rows of one table from low up to the next section's low. A row in pending hides one
// in an overflow, which hides one in an earlier overflow or in primary. Only primary has no deletions.
type section struct {
	low     []byte
	primary *area
	// overflows begins with the oldest, and the first tiers of them are in use. A slice would cost each search one more line of memory.
	tiers     int
	overflows [mostOverflows]*area
	pending   pending
	// copies are areas that hold the saved part of pending, the oldest first.
	copies []*area
	// spilledBytes is what has been written as overflow since primary was.
	spilledBytes int
	// No pending row came before fillingSince, and no unsaved one before unsavedSince. Each means nothing while there is no such row.
	fillingSince, unsavedSince moment
}

// searched yields the areas that queries read, each before those that it hides.
func (s *section) searched() iter.Seq[*area] {
	return func(yield func(*area) bool) {
		for tier := s.tiers; tier >= 0; tier-- {
			a := s.primary
			if tier > 0 {
				a = s.overflows[tier-1]
			}
			if a != nil && !yield(a) {
				return
			}
		}
	}
}

// areas ends with the copies.
func (s *section) areas() []*area { return append(slices.Collect(s.searched()), s.copies...) }

// pile adds an overflow.
func (s *section) pile(a *area) {
	s.overflows[s.tiers] = a
	s.tiers++
	a.tier = s.tiers
}

// overflowSize sums the overflows from one on.
func (s *section) overflowSize(from int) (bytes, rows int) {
	for _, a := range s.overflows[from:s.tiers] {
		bytes += a.bytes()
		rows += a.rows
	}
	return bytes, rows
}

// layout is every section, in key order. The first has an empty low, and each table has a
// section whose low is its letter. Neither a layout nor its sections change once it is published,
// so the next one shares all the sections that stay as they are.
type layout []*section

func newLayout() layout {
	sections := layout{{}}
	for table := byte('a'); table <= 'z'; table++ {
		sections = append(sections, &section{low: []byte{table}})
	}
	return sections
}

func (l layout) find(key []byte) int {
	return sort.Search(len(l), func(i int) bool { return bytes.Compare(l[i].low, key) > 0 }) - 1
}

// add puts a sorted batch, which came no earlier than a moment, into an edition that is not yet published.
// It reports whether that has given chooseRewrites anything to find. Asking costs less than waking the writer.
func (t *Tables) add(e *edition, changes record.Batch, came moment) (needsPass bool) {
	for len(changes) > 0 {
		first, _, _ := changes.Next()
		i := e.sections.find(first.Key)
		length := len(changes)
		if i+1 < len(e.sections) {
			length = bytesBelow(changes, e.sections[i+1].low)
		}
		// A load in key order would otherwise go through one section, and be written by one writer, twice.
		if length >= t.sectionBytes/2 && e.sections[i].endsBefore(first.Key) {
			i++
			e.insert(i, &section{low: slices.Clone(first.Key)})
		}
		s := new(*e.sections[i])
		s.expect(came)
		t.addTo(s, changes[:length])
		e.pendingBytes += s.pending.memoryBytes() - e.sections[i].pending.memoryBytes()
		e.sections[i] = s
		needsPass = needsPass || t.isUrgent(s)
		changes = changes[length:]
	}
	excessBytes, _ := t.excessBytes(e)
	return needsPass || excessBytes > 0
}

// expect notes the age of rows that are about to be added.
func (s *section) expect(came moment) {
	if len(s.pending.log) == 0 {
		s.fillingSince = came
	}
	if s.pending.unsavedBytes() == 0 || came.compare(s.unsavedSince) < 0 {
		s.unsavedSince = came
	}
}

// addTo makes no sieve for the tables that are seldom asked for a missing row.
func (t *Tables) addTo(s *section, changes record.Batch) {
	s.pending.add(changes)
	if !among(t.schema.Unfiltered, s) && !among(t.schema.Churning, s) {
		s.pending.sift(changes, t.secret)
	}
}

// endsBefore reports whether the section is known to have no row from a key on, and to begin below it.
func (s *section) endsBefore(key []byte) bool {
	for a := range s.searched() {
		if a.lastKey == nil || bytes.Compare(a.lastKey, key) >= 0 {
			return false
		}
	}
	return s.pending.endsBefore(key) && !bytes.Equal(s.low, key)
}

func bytesBelow(changes record.Batch, end []byte) int {
	for rest := changes; len(rest) > 0; {
		change, after, _ := rest.Next()
		if bytes.Compare(change.Key, end) >= 0 {
			return len(changes) - len(rest)
		}
		rest = after
	}
	return len(changes)
}

func (s *section) storedBytes() int {
	overflowBytes, _ := s.overflowSize(0)
	return s.primary.bytes() + overflowBytes
}
