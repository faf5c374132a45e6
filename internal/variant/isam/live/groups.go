package live

import (
	"hash/maphash"
	"iter"
	"slices"

	"ledgerline/internal/variant/isam/warm"
)

const groupBuckets = 1 << 16

// Groups is a set of pairs that is ordered only within each major number, which spares it an Index's search. Its zero value is empty.
type Groups struct {
	buckets *[groupBuckets]bucket
}

// bucket has the pairs whose major numbers hash alike. They are in few, in order, unless there are many.
type bucket struct {
	few  []Pair
	many *Index
}

func (g *Groups) bucket(major uint64) *bucket {
	if g.buckets == nil {
		g.buckets = new([groupBuckets]bucket)
	}
	return &g.buckets[maphash.Comparable(seed, major)%groupBuckets]
}

// WarmBucket must come well before WarmPairs, if that is not to wait.
func (g *Groups) WarmBucket(major uint64) { warm.Object(g.bucket(major)) }

// WarmPairs asks for a major number's pairs, and the room for one more.
func (g *Groups) WarmPairs(major uint64) {
	few := g.bucket(major).few
	warm.Slice(few[:min(len(few)+1, cap(few))])
}

// Insert adds a pair that is absent.
func (g *Groups) Insert(p Pair) {
	b := g.bucket(p.Major)
	if b.many != nil {
		b.many.Insert(p)
		return
	}
	b.few = slices.Insert(b.few, aboveInChunk(b.few, p), p)
	if len(b.few) == chunkPairs-1 {
		b.many = new(Index)
		b.many.addChunk(0, b.few)
		b.few = nil
	}
}

// Delete removes a pair that is present.
func (g *Groups) Delete(p Pair) {
	const keptPairs = 16
	b := g.bucket(p.Major)
	if b.many != nil {
		b.many.Delete(p)
		if b.many.Empty() {
			b.many = nil
		}
		return
	}
	at := aboveInChunk(b.few, p)
	b.few = slices.Delete(b.few, at-1, at)
	if cap(b.few) > max(keptPairs, 4*len(b.few)) {
		b.few = slices.Clone(b.few)
	}
}

// Under yields the minor numbers that go with a major one, in order. The set is not changed meanwhile.
func (g *Groups) Under(major uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		b := g.bucket(major)
		if b.many != nil {
			b.many.Under(major, 0)(yield)
			return
		}
		for _, p := range b.few {
			if p.Major == major && !yield(p.Minor) {
				return
			}
		}
	}
}

// First returns the first number that Under would yield, or 0.
func (g *Groups) First(major uint64) uint64 {
	for minor := range g.Under(major) {
		return minor
	}
	return 0
}
