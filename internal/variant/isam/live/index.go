package live

import (
	"iter"
	"slices"
)

// Pair is a row of an index, which is ordered by Major and then by Minor.
type Pair struct{ Major, Minor uint64 }

// Less reports whether p comes before q.
func (p Pair) Less(q Pair) bool { return p.Major < q.Major || p.Major == q.Major && p.Minor < q.Minor }

const chunkPairs = 128

// Index is an ordered set of pairs. Its zero value is empty.
//
// No chunk is empty. Each pair of a chunk is below the next chunk's bound and, but in the first chunk, not below its own.
type Index struct {
	bounds []Pair
	chunks [][]Pair
}

// above returns how many of the sorted pairs are not above p.
func above(pairs []Pair, p Pair) int {
	low := 0
	for high := len(pairs); low < high; {
		middle := int(uint(low+high) / 2)
		if p.Less(pairs[middle]) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// findInChunk returns where a pair is or belongs. Chunks are seldom in the processor's cache, and stepping through one lets it load many lines at once.
func findInChunk(pairs []Pair, p Pair) (at int, found bool) {
	const stride = 8
	// New numbers are the highest.
	if len(pairs) == 0 || pairs[len(pairs)-1].Less(p) {
		return len(pairs), false
	}
	for at+stride <= len(pairs) && pairs[at+stride-1].Less(p) {
		at += stride
	}
	for pairs[at].Less(p) {
		at++
	}
	return at, pairs[at] == p
}

// locate returns where a pair is or belongs, in an index that is not empty.
func (x *Index) locate(p Pair) (chunk, at int, found bool) {
	chunk = above(x.bounds[1:], p)
	at, found = findInChunk(x.chunks[chunk], p)
	return chunk, at, found
}

// Empty reports whether the index has no pairs.
func (x *Index) Empty() bool { return len(x.chunks) == 0 }

// Has reports whether the index has p.
func (x *Index) Has(p Pair) bool {
	if x.Empty() {
		return false
	}
	_, _, found := x.locate(p)
	return found
}

// Insert adds p unless it is there.
func (x *Index) Insert(p Pair) {
	if x.Empty() {
		x.addChunk(0, []Pair{p})
		return
	}
	chunk, at, found := x.locate(p)
	if found {
		return
	}
	x.chunks[chunk] = slices.Insert(x.chunks[chunk], at, p)
	if len(x.chunks[chunk]) == chunkPairs {
		x.addChunk(chunk+1, x.chunks[chunk][chunkPairs/2:])
		x.chunks[chunk] = x.chunks[chunk][:chunkPairs/2]
	}
}

func (x *Index) addChunk(chunk int, pairs []Pair) {
	x.bounds = slices.Insert(x.bounds, chunk, pairs[0])
	x.chunks = slices.Insert(x.chunks, chunk, append(make([]Pair, 0, chunkPairs), pairs...))
}

// Delete removes p if it is there.
func (x *Index) Delete(p Pair) {
	if x.Empty() {
		return
	}
	chunk, at, found := x.locate(p)
	if !found {
		return
	}
	left := slices.Delete(x.chunks[chunk], at, at+1)
	x.chunks[chunk] = left
	joins := len(left) < chunkPairs/4 && chunk > 0 && len(x.chunks[chunk-1])+len(left) < chunkPairs*3/4
	if joins {
		x.chunks[chunk-1] = append(x.chunks[chunk-1], left...)
	}
	if joins || len(left) == 0 {
		x.bounds = slices.Delete(x.bounds, chunk, chunk+1)
		x.chunks = slices.Delete(x.chunks, chunk, chunk+1)
	}
}

// follow has the index go from one pair to another. Either may be absent.
func (x *Index) follow(before Pair, had bool, after Pair, has bool) {
	if had == has && before == after {
		return
	}
	if had {
		x.Delete(before)
	}
	if has {
		x.Insert(after)
	}
}

// From yields the pairs that are not below p. The index is not changed meanwhile.
func (x *Index) From(p Pair) iter.Seq[Pair] {
	return func(yield func(Pair) bool) {
		if x.Empty() {
			return
		}
		chunk, at, _ := x.locate(p)
		for _, pairs := range x.chunks[chunk:] {
			for _, next := range pairs[at:] {
				if !yield(next) {
					return
				}
			}
			at = 0
		}
	}
}

// Under yields the minor numbers that go with a major one, from the given one on.
func (x *Index) Under(major, from uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for p := range x.From(Pair{major, from}) {
			if p.Major != major || !yield(p.Minor) {
				return
			}
		}
	}
}

// First returns the first number that Under would yield, or 0.
func (x *Index) First(major, from uint64) uint64 {
	for minor := range x.Under(major, from) {
		return minor
	}
	return 0
}

// Next returns the lowest number above a cursor, or else the lowest of all, or 0. It is for an index whose major numbers are 0.
func (x *Index) Next(cursor uint64) uint64 {
	next := x.First(0, cursor+1)
	if next == 0 {
		return x.First(0, 0)
	}
	return next
}
