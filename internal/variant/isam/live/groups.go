package live

import (
	"hash/maphash"
	"iter"
	"slices"

	"ledgerline/internal/variant/isam/warm"
)

const (
	groupBuckets = 1 << 16
	// linePairs fill a line of memory.
	linePairs = 4
)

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

// Insert adds p unless it is there.
func (g *Groups) Insert(p Pair) { g.bucket(p.Major).insert(p) }

// Delete removes p if it is there.
func (g *Groups) Delete(p Pair) { g.bucket(p.Major).delete(p) }

// Under yields the minor numbers that go with a major one, in order. The set is not changed meanwhile.
func (g *Groups) Under(major uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for p := range g.bucket(major).from(Pair{Major: major}) {
			if p.Major != major || !yield(p.Minor) {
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

func (b *bucket) insert(p Pair) {
	if b.many != nil {
		b.many.Insert(p)
		return
	}
	at, found := findInChunk(b.few, p)
	if found {
		return
	}
	if b.few == nil {
		b.few = make([]Pair, 0, linePairs)
	}
	b.few = slices.Insert(b.few, at, p)
	if len(b.few) == chunkPairs-1 {
		b.many = new(Index)
		b.many.addChunk(0, b.few)
		b.few = nil
	}
}

func (b *bucket) delete(p Pair) {
	const keptPairs = 16
	if b.many != nil {
		b.many.Delete(p)
		if b.many.Empty() {
			b.many = nil
		}
		return
	}
	at, found := findInChunk(b.few, p)
	if !found {
		return
	}
	b.few = slices.Delete(b.few, at, at+1)
	if cap(b.few) > max(keptPairs, 4*len(b.few)) {
		b.few = slices.Clone(b.few)
	}
}

// from yields the pairs that are not below p.
func (b *bucket) from(p Pair) iter.Seq[Pair] {
	return func(yield func(Pair) bool) {
		if b.many != nil {
			b.many.From(p)(yield)
			return
		}
		at, _ := findInChunk(b.few, p)
		slices.Values(b.few[at:])(yield)
	}
}

func (b *bucket) next(p Pair) (Pair, bool) {
	for next := range b.from(p) {
		return next, true
	}
	return Pair{}, false
}

func (b *bucket) hasAny(major uint64) bool {
	next, found := b.next(Pair{Major: major})
	return found && next.Major == major
}
