package rules

import (
	"bytes"

	"ledgerline/internal/variant/btree/sorted"
)

// A gap is keys of one group that have had no record from some tick until the latest that is filed. The first
// listing to pass over many deletions notes one, so that a client who repeats it cannot have that work done again.
type gap struct {
	start, end []byte
	since      tick
}

// gaps are those of one shard of the overlay, under its lock. No two overlap.
type gaps struct{ list sorted.List[gap] }

// seek returns the position of the first gap that ends beyond a key.
func (g *gaps) seek(key []byte) sorted.Position {
	return g.list.Seek(func(other *gap) bool { return bytes.Compare(other.end, key) <= 0 })
}

// carve takes some keys out of the gaps. It keeps both slices.
func (g *gaps) carve(start, end []byte) {
	for {
		position := g.seek(start)
		found := g.list.At(position)
		if found == nil || bytes.Compare(found.start, end) >= 0 {
			return
		}
		cut := *found
		g.list.Delete(position)
		g.add(gap{cut.start, start, cut.since})
		g.add(gap{end, cut.end, cut.since})
	}
}

// add takes a gap that overlaps no other, and may be empty. It joins one that the same listing has just noted.
func (g *gaps) add(added gap) {
	if bytes.Compare(added.start, added.end) >= 0 {
		return
	}
	before := g.list.At(g.list.Seek(func(other *gap) bool { return bytes.Compare(other.end, added.start) < 0 }))
	adjoins := before != nil && bytes.Equal(before.end, added.start) && bytes.HasPrefix(before.start, groupOf(added.start))
	if adjoins && before.since == added.since {
		before.end = added.end
	} else {
		g.list.Insert(g.seek(added.start), added)
	}
}

// noteGap is told that a group had no record from start up to but not including end, as of a tick.
func (o *overlay) noteGap(start, end []byte, when tick) {
	group := sortKeyOf(start)
	shard, position := o.seek(group, start)
	defer shard.mu.Unlock()
	for s := range shard.slots.From(position) {
		if !s.isOf(group) || bytes.Compare(s.newest.key, end) >= 0 {
			break
		}
		for v := s.newest; v != nil && v.tick > when; v = o.versions.asOf(v, v.tick-1) {
			if v.value != nil {
				return
			}
		}
	}
	if !o.knowsSince(when) {
		return
	}
	if shard.gaps == nil {
		shard.gaps = new(gaps)
	}
	noted := gap{bytes.Clone(start), bytes.Clone(end), when}
	shard.gaps.carve(noted.start, noted.end)
	shard.gaps.add(noted)
}

// pastGaps returns the first key, from a given one on, that is not known to lack a record as of a tick.
func (o *overlay) pastGaps(key []byte, when tick) []byte {
	shard := o.shardOf(sortKeyOf(key))
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if shard.gaps == nil {
		return key
	}
	stem := groupOf(key)
	for next := range shard.gaps.list.From(shard.gaps.seek(key)) {
		if next.since > when || bytes.Compare(next.start, key) > 0 || !bytes.HasPrefix(next.start, stem) {
			break
		}
		key = next.end
	}
	return key
}

// forgetGaps drops those that were noted through a tick.
func (s *overlayShard) forgetGaps(through tick) {
	if s.gaps == nil {
		return
	}
	s.gaps.list.DeleteFunc(func(g gap) bool { return g.since <= through })
	if s.gaps.list.IsEmpty() {
		s.gaps = nil
	}
}
