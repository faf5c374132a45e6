package lsm

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"
)

// run is tables in the order of their keys, which do not overlap. It has at least one, and only merging ever changes.
type run struct {
	tables []*table
	// floor hides the keys below it, which a merge has moved to another run. It is no higher than the first table's last key.
	floor  []byte
	weight int64
	// least is the front of the lowest key, and filters has each table's filter under the front of its last.
	least   front
	filters []fronted[filter]
	// merging says that a merge or a flush has the run. It belongs to the tree's lock.
	merging bool
}

// newRuns returns a list of one run, or of none if there are no tables.
func newRuns(tables []*table, floor []byte, merging bool) []*run {
	if len(tables) == 0 {
		return nil
	}
	r := &run{tables: tables, floor: floor, merging: merging, filters: make([]fronted[filter], len(tables))}
	r.least = frontOf(r.lowest())
	for i, t := range tables {
		r.weight += t.weight()
		r.filters[i] = fronted[filter]{frontOf(t.last), t.filter}
	}
	return []*run{r}
}

func higher(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return b
	}
	return a
}

// isBelow reports whether a key is below an end, where nil is no end.
func isBelow(key, end []byte) bool { return end == nil || bytes.Compare(key, end) < 0 }

func successor(dst, key []byte) []byte { return append(append(dst, key...), 0) }

// lowest returns a key that none of the run's is below.
func (r *run) lowest() []byte { return higher(r.floor, r.tables[0].first()) }

// from returns the tables that have keys from one on.
func (r *run) from(key []byte) []*table { return r.tables[r.search(key, frontOf(key)):] }

// search returns how many tables have only keys below one.
func (r *run) search(key []byte, wanted front) int {
	low, high := tied(r.filters, wanted)
	if low == high {
		return low
	}
	return low + sort.Search(high-low, func(i int) bool { return bytes.Compare(r.tables[low+i].last, key) >= 0 })
}

// version is the runs of a tree at one time, newest first. Of several records of a key, that of the newest run counts.
type version struct {
	runs []*run
	// inMemory is how many of the runs are in memory. They come first.
	inMemory int

	// holders counts the readers, the version before if that has holders, and the tree while this is its current version.
	// So once it is 0, nobody can be reading the tables that next lacks.
	holders atomic.Int64
	next    *version
	dropped []*table
}

func (v *version) stored() []*run { return v.runs[v.inMemory:] }

func (v *version) memoryBytes() (total int64) {
	for _, r := range v.runs[:v.inMemory] {
		total += r.tables[0].bytes()
	}
	return total
}

func (t *Tree) hold() *version {
	for {
		v := t.current.Load()
		holders := v.holders.Load()
		held := holders > 0 && v.holders.CompareAndSwap(holders, holders+1)
		if held {
			return v
		}
	}
}

func (t *Tree) release(v *version) {
	for ; v != nil; v = v.next {
		holders := v.holders.Add(-1)
		if holders > 0 {
			return
		}
		t.detachAll(v.dropped)
	}
}

// install replaces so many runs from a position on. The caller has the tree's lock.
func (t *Tree) install(at, count int, with []*run, dropped []*table) {
	old := t.current.Load()
	next := &version{runs: slices.Concat(old.runs[:at], with, old.runs[at+count:])}
	for next.inMemory < len(next.runs) && next.runs[next.inMemory].tables[0].file == nil {
		next.inMemory++
	}
	next.holders.Store(2)
	old.next = next
	old.dropped = dropped
	t.current.Store(next)
	t.release(old)
}

// replace is install for runs that lie together, wherever that is by now.
func (t *Tree) replace(old, with []*run, dropped []*table) {
	t.install(slices.Index(t.current.Load().runs, old[0]), len(old), with, dropped)
}
