package badger

import (
	"bytes"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/record"
)

// index finds a key's chapter, and accounts for the chapters' memory.
type index struct {
	contents atomic.Pointer[contents]

	editing sync.Mutex // held to replace chapters, and never while waiting for the disk
	applied uint64     // the highest checkpoint whose changes are all in chapters
	touched uint64     // see warmBatch

	patchBytes, residentBytes atomic.Int64
	roomBytes                 atomic.Int64 // for residentBytes
}

// contents lists the chapters, ascending. It is replaced when a fence comes or goes.
type contents struct {
	heads    []uint64 // of the fences
	chapters []atomic.Pointer[chapter]
}

// headOf returns a word that never falls as keys rise, and tells most apart:
// the table, and the number less its first byte, which is nearly always 0.
func headOf(key []byte) uint64 {
	return abbreviate(key, 0)&(0xff<<56) | min(abbreviate(key, 1), 1<<56-1)
}

// locate returns the place of the chapter that spans key.
func (t *contents) locate(key []byte) int {
	head, i := headOf(key), 0
	for n := len(t.heads); n > 1; n -= n / 2 { // with no branch to mispredict
		_, isAbove := bits.Sub64(head, t.heads[i+n/2], 0)
		i += n / 2 & int(isAbove-1)
	}
	if t.heads[i] != head {
		return i
	}
	first, _ := slices.BinarySearch(t.heads[:i], head)
	return first - 1 + sort.Search(i+1-first, func(k int) bool {
		return bytes.Compare(t.chapters[first+k].Load().fence, key) > 0
	})
}

// locateNear is locate for a key that may well be in the chapter at a place, or the next.
func (t *contents) locateNear(key []byte, place int) int {
	head := headOf(key)
	for i := place; i <= place+1 && i+1 < len(t.heads); i++ {
		if t.heads[i] < head && head < t.heads[i+1] {
			return i
		}
	}
	return t.locate(key)
}

// splice returns the contents with chapters in place of those from one place up to another.
func (t *contents) splice(from, to int, chapters []*chapter) *contents {
	spliced := &contents{
		slices.Concat(t.heads[:from], make([]uint64, len(chapters)), t.heads[to:]),
		slices.Concat(t.chapters[:from], make([]atomic.Pointer[chapter], len(chapters)), t.chapters[to:]),
	}
	for i, c := range chapters {
		spliced.heads[from+i] = headOf(c.fence)
		spliced.chapters[from+i].Store(c)
	}
	return spliced
}

func (x *index) find(key []byte) *chapter {
	t := x.contents.Load()
	return t.chapters[t.locate(key)].Load()
}

func (x *index) count() int { return len(x.contents.Load().chapters) }

func (x *index) account(c *chapter, sign int) {
	x.patchBytes.Add(int64(sign * c.patchBytes()))
	x.residentBytes.Add(int64(sign * c.residentBytes()))
}

// edit replaces the chapter that spans key with a changed copy, and returns that.
func (x *index) edit(key []byte, change func(*chapter)) *chapter {
	x.editing.Lock()
	defer x.editing.Unlock()
	t := x.contents.Load()
	return x.editLocked(&t.chapters[t.locate(key)], change)
}

func (x *index) editLocked(slot *atomic.Pointer[chapter], change func(*chapter)) *chapter {
	c := *slot.Load()
	x.account(&c, -1)
	change(&c)
	x.admit(&c)
	slot.Store(&c)
	return &c
}

// share is a chapter's part of a checkpoint.
type share struct {
	slot    *atomic.Pointer[chapter]
	changes record.Batch
	count   int
}

// divide fills shares from the first changes, and returns the others.
func (t *contents) divide(shares []share, changes record.Batch) ([]share, record.Batch) {
	var c record.Change
	for place, rest := 0, changes; len(changes) > 0; changes = rest {
		rest = takeChange(&c, changes)
		place = t.locateNear(c.Key, place)
		if slot := &t.chapters[place]; len(shares) == 0 || shares[len(shares)-1].slot != slot {
			if len(shares) == cap(shares) {
				break
			}
			shares = append(shares, share{slot: slot, changes: changes[:0]})
		}
		s := &shares[len(shares)-1]
		s.changes, s.count = s.changes[:len(s.changes)+len(changes)-len(rest)], s.count+1
	}
	return shares, changes
}

// touchPatches touches what patching will need. See warmBatch.
func touchPatches(shares []share) (sum uint64) {
	for _, s := range shares {
		c := s.slot.Load()
		sum += uint64(c.delta.skip + c.delta.changes + c.skip + c.fresh.changes + c.base.skip + c.base.changes + len(c.end))
	}
	for _, s := range shares {
		if p := &s.slot.Load().fresh; p.changes > 0 {
			sum += uint64(p.log[len(p.log)-1]) + uint64(p.order.list[0].low+p.order.list[min(lineBytes/landmarkBytes+1, p.changes-1)].low)
		}
	}
	return sum
}

// patch adds a checkpoint's changes, and returns the fences of the chapters that it left heavy.
func (x *index) patch(checkpoint uint64, changes record.Batch) (heavy [][]byte) {
	x.editing.Lock()
	defer x.editing.Unlock()
	shares := make([]share, 0, warmBatch)
	for len(changes) > 0 {
		shares, changes = x.contents.Load().divide(shares[:0], changes)
		x.touched += touchPatches(shares)
		for _, s := range shares {
			c := x.editLocked(s.slot, func(c *chapter) { c.fresh = c.fresh.with(s.changes, s.count, c.skip, x.applied) })
			if c.isHeavy() {
				heavy = append(heavy, c.fence)
			}
		}
	}
	x.applied = max(x.applied, checkpoint)
	return heavy
}

// replace puts new chapters in place of those that span the same keys, and hands
// on the changes that have come since those were frozen.
func (x *index) replace(chapters []*chapter) {
	x.editing.Lock()
	defer x.editing.Unlock()
	t, end := x.contents.Load(), chapters[len(chapters)-1].end
	from := t.locate(chapters[0].fence)
	to, since := from, x.applied
	var changes record.Batch
	for ; to < len(t.chapters) && isBelow(t.chapters[to].Load().fence, end); to++ {
		old := t.chapters[to].Load()
		x.account(old, -1)
		for _, mark := range old.fresh.order.list {
			var change record.Change
			old.fresh.read(&change, mark)
			changes.Add(change)
			since = min(since, old.fresh.since)
		}
	}
	for _, c := range chapters {
		if own, later, count := cutBelow(changes, c.end); count > 0 {
			c.fresh, changes = c.fresh.with(own, count, c.skip, since), later
		}
		x.admit(c)
	}
	if to-from == 1 && len(chapters) == 1 {
		t.chapters[from].Store(chapters[0])
	} else {
		x.contents.Store(t.splice(from, to, chapters))
	}
}

// durable returns the highest checkpoint of which no change is only in memory.
// No chapter may be frozen.
func (x *index) durable() uint64 {
	x.editing.Lock()
	checkpoint, t := x.applied, x.contents.Load()
	x.editing.Unlock()
	for i := range t.chapters {
		if c := t.chapters[i].Load(); c.fresh.changes > 0 {
			checkpoint = min(checkpoint, c.fresh.since)
		}
	}
	return checkpoint
}
