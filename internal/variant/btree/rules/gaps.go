package rules

import (
	"bytes"
	"slices"

	"ledgerline/internal/variant/btree/sorted"
)

// A gap is keys of one group that have had no record from some tick until the latest that is filed. The first
// walk to pass over many deletions notes one, so that a client who repeats it cannot have that work done again.
type gap struct {
	start, end []byte
	since      tick
}

// gaps are those of one shard of the overlay or one tray of the desk, under its lock. No two overlap.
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

// add takes a gap that overlaps no other, and may be empty. It joins its neighbours of the same age.
func (g *gaps) add(added gap) {
	if bytes.Compare(added.start, added.end) >= 0 {
		return
	}
	position := g.seek(added.start)
	after := g.list.At(position)
	if after != nil && added.leadsInto(after) {
		added.end = after.end
		g.list.Delete(position)
	}
	before := g.list.At(g.list.Seek(func(other *gap) bool { return bytes.Compare(other.end, added.start) < 0 }))
	if before != nil && before.leadsInto(&added) {
		before.end = added.end
	} else {
		g.list.Insert(g.seek(added.start), added)
	}
}

func (g *gap) leadsInto(next *gap) bool {
	return g.since == next.since && bytes.Equal(g.end, next.start) && bytes.HasPrefix(g.start, groupOf(next.start))
}

// The methods from here on take nil for no gaps.

// with returns the gaps with another, whose keys it copies.
func (g *gaps) with(start, end []byte, since tick) *gaps {
	if g == nil {
		g = new(gaps)
	}
	noted := gap{bytes.Clone(start), bytes.Clone(end), since}
	g.carve(noted.start, noted.end)
	g.add(noted)
	return g
}

// fill is told that a key has got a record. It keeps the key.
func (g *gaps) fill(key []byte) {
	if g != nil {
		g.carve(key, append(slices.Clip(key), 0))
	}
}

// past returns the first key, from a given one on, that is not known to lack a record as of a tick.
func (g *gaps) past(key []byte, when tick) []byte {
	if g == nil {
		return key
	}
	stem := groupOf(key)
	for next := range g.list.From(g.seek(key)) {
		if next.since > when || bytes.Compare(next.start, key) > 0 || !bytes.HasPrefix(next.start, stem) {
			break
		}
		key = next.end
	}
	return key
}

// notedSince returns the gaps without those that are older than a tick.
func (g *gaps) notedSince(oldest tick) *gaps {
	if g == nil {
		return nil
	}
	g.list.DeleteFunc(func(old gap) bool { return old.since < oldest })
	if g.list.IsEmpty() {
		return nil
	}
	return g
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
	shard.gaps = shard.gaps.with(start, end, when)
}

func (o *overlay) pastGaps(key []byte, when tick) []byte {
	shard := o.shardOf(sortKeyOf(key))
	shard.mu.Lock()
	defer shard.mu.Unlock()
	return shard.gaps.past(key, when)
}

// A gapKeeper is the overlay or the desk. The serial stage needs gaps of its own, since the overlay's lag behind its edits.
type gapKeeper interface {
	noteGap(start, end []byte, when tick)
	pastGaps(key []byte, when tick) []byte
}

func (t *task) gapKeeper() gapKeeper {
	if t.stage == applying {
		return &t.machine.desk
	}
	return &t.machine.overlay
}

// noteGap dates a gap by what the overlay has forgotten. Nobody asks the desk about the past, and so those of many rounds join.
// The trash has its front instead, since a cursor does not see all its edits on the desk.
func (d *desk) noteGap(start, end []byte, _ tick) {
	if !isScanned(start) {
		return
	}
	t := d.trayOf(start)
	d.lock(t)
	defer d.unlock(t)
	t.gaps = t.gaps.with(start, end, tick(d.overlay.forgotten.Load()))
}

func (d *desk) pastGaps(key []byte, when tick) []byte {
	t := d.trayOf(key)
	d.lock(t)
	defer d.unlock(t)
	return t.gaps.past(key, when)
}
