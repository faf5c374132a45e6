package pebble

import (
	"bytes"
	"sort"

	"ledgerline/internal/core/record"
)

const (
	// Of a generation's size when full, as divisors: its filter, and its largest run.
	generationFilterShare = 32
	largestRunShare       = 4

	changesPerSignpost = 8
)

// A generation holds the checkpoints between two flushes. It does the work of
// Pebble's memtable, but since checkpoints come sorted, it only ever merges. It
// never changes, except that its filter may gain bits.
type generation struct {
	checkpoint uint64       // the latest; 0 if there is none
	runs       []*memoryRun // newest first, none empty
	filter     keyFilter    // nil if there are no runs
	sizeBytes  int
}

// with returns g with a further checkpoint. Runs of like size are merged, so that
// they stay few.
func (g generation) with(checkpoint uint64, newest *memoryRun, memoryBytes int64) generation {
	if g.checkpoint = checkpoint; len(newest.changes) == 0 {
		return g
	}
	if g.filter == nil {
		g.filter = newKeyFilter(memoryBytes / generationShare / generationFilterShare)
	}
	g.filter.addAll(newest.changes)
	largestBytes, older := int(memoryBytes/generationShare/largestRunShare), g.runs
	g.sizeBytes += len(newest.changes)
	merged := []*memoryRun{newest}
	for size := len(newest.changes); len(older) > 0; older = older[1:] {
		next := len(older[0].changes)
		if next > 2*size || size+next > largestBytes {
			break
		}
		merged, size = append(merged, older[0]), size+next
	}
	g.runs = append([]*memoryRun{mergeRuns(merged)}, older...)
	return g
}

func mergeRuns(runs []*memoryRun) *memoryRun {
	if len(runs) == 1 {
		return runs[0]
	}
	size := 0
	for _, r := range runs {
		size += len(r.changes)
	}
	changes, m := make(record.Batch, 0, size), generation{runs: runs}.merger()
	for c := m.least(); c != nil; c = m.advance() {
		changes.Add(c.Change)
	}
	return newMemoryRun(changes)
}

// merger returns a merger at the first of g's changes.
func (g generation) merger() *merger {
	m := new(merger)
	for _, r := range g.runs {
		m.addRun(r.changes)
	}
	return m
}

func (g *generation) mayHave(hash uint64) bool { return g.filter != nil && g.filter.mayHave(hash) }

// find returns the latest change to a key, if g has any.
func (g *generation) find(b bound) (record.Change, bool) {
	for _, r := range g.runs {
		if c, _, ok := r.from(b).Next(); ok && bytes.Equal(c.Key, b.key) {
			return c, true
		}
	}
	return record.Change{}, false
}

// A memoryRun is a sorted batch, with a signpost to every so many of its changes.
type memoryRun struct {
	changes record.Batch
	ranks   []uint64
	offsets []int
}

func newMemoryRun(changes record.Batch) *memoryRun {
	r := &memoryRun{changes: changes}
	for i, b := 0, changes; len(b) > 0; i++ {
		c, rest, _ := b.Next()
		if i%changesPerSignpost == 0 {
			r.ranks, r.offsets = append(r.ranks, rankOf(c.Key)), append(r.offsets, len(changes)-len(b))
		}
		b = rest
	}
	return r
}

// from returns the changes whose keys are not below one.
func (r *memoryRun) from(b bound) record.Batch {
	below := countBelow(r.ranks, b.rank)
	if first := below; first < len(r.ranks) && r.ranks[first] == b.rank {
		below += sort.Search(countBelow(r.ranks, b.rank+1)-first, func(i int) bool {
			return bytes.Compare(firstKeyOf(r.changes[r.offsets[first+i]:]), b.key) >= 0
		})
	}
	if below == 0 {
		return r.changes
	}
	_, from := cutBefore(r.changes[r.offsets[below-1]:], b.key)
	return from
}
