package rules

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"
)

const (
	// A scan searches the ring once it has passed leapAfter deleted keys in a row. So many also make a lead.
	leapAfter = 16
	// Passing a deleted key costs as much as looking at keyWork changes in the history. The ring takes a gap that spares worthyWork.
	keyWork    = 32
	worthyWork = 128 * keyWork
	// A lead may take any slot of its set, so the MaxSpread scans that count a reach hardly ever push each other's out.
	leadSets, leadsInASet = 1 << 10, 4
)

// gap is a span of keys that has no record but for those put after a certain change. Until the store has rewritten their pages, a
// scan meets every key that was deleted, and anybody can delete thousands. So a scan that has passed many leaves a gap for the next.
type gap struct {
	start, end string
	at         sequence
	// from is the oldest version that may rely on it. The serial stage's gap counts on the deletions of the
	// round in hand. A plan sees no one state, so its gap is only for other plans, which may be wrong.
	from version
	// born is how many keys the round in hand had made, if the serial stage left it.
	born int
	// keys is about how many deleted keys it has.
	keys int
	// proven is when a scan last met those for itself. The store forgets them, and a lead must not be renewed for ever.
	proven sequence
}

// holdsAt reports whether a gap may be relied on at a moment, and is quicker to check than to pass.
func (g *gap) holdsAt(m *moment, dropped sequence) bool {
	return g.from <= m.version && dropped <= g.at && g.at <= m.last && int(m.last-g.at) <= keyWork*g.keys
}

// gaps are the latest few. Losing one costs a scan, and pushing it out costs more.
type gaps struct {
	ring  [256]atomic.Pointer[gap]
	added atomic.Uint64
	// leads are the gaps with which scans began, by the hash of their start. The next scan from there takes one before it reads
	// anything, and renews it, so it passes only what was deleted since. Views, plans and the serial stage cannot all use each other's.
	leads [3][leadSets][leadsInASet]atomic.Pointer[gap]
}

// leadFor returns the slot with the lead from a key, or else a free one of its set, or else the one with the oldest.
func (r *reader) leadFor(start string) *atomic.Pointer[gap] {
	stage := bit(1, r.version == newest) + bit(2, r.touched != nil)
	set := &r.history.gaps.leads[stage][r.cache.mixer.Key(start)%leadSets]
	var oldest *gap
	var slot *atomic.Pointer[gap]
	for i := range set {
		// Slots fill in order and are never emptied, so no lead lies beyond a free one.
		g := set[i].Load()
		if g == nil || g.start == start {
			return &set[i]
		}
		if oldest == nil || g.at < oldest.at {
			oldest, slot = g, &set[i]
		}
	}
	return slot
}

// best returns the gap that leads furthest from a key, of those in the ring that hold at a moment, or nil.
func (g *gaps) best(key string, m *moment, dropped sequence) (best *gap) {
	for i := range g.ring {
		next := g.ring[i].Load()
		if next == nil || !next.holdsAt(m, dropped) || key < next.start || key >= next.end {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(next.end, best.end), cmp.Compare(next.at, best.at), cmp.Compare(next.born, best.born)) > 0 {
			best = next
		}
	}
	return best
}

// void is the span without records that a scan is in.
type void struct {
	// It begins at start, or just after it.
	start      string
	afterStart bool
	keys, work int
	// unaided counts the keys that it has passed since it last took a gap.
	unaided int
	// lead is the slot for the gap with which the scan begins, and led the gap that it took from there, if any.
	lead *atomic.Pointer[gap]
	led  *gap
	// taken is the gap that the scan last leapt in, and doubtful has the keys in it that have been put since, ascending.
	taken    *gap
	doubtful []string
}

// beginVoid is for the start of a scan.
func (r *reader) beginVoid(start string) void {
	v := void{start: start, lead: r.leadFor(start)}
	g := v.lead.Load()
	if g == nil || g.start != start {
		return v
	}
	kept := r.history.kept.Load()
	if g.proven >= kept.dropped && g.holdsAt(&r.moment, kept.dropped) {
		v.led = g
		r.takeGap(&v, g, kept)
	}
	return v
}

func (r *reader) passDeleted(v *void) {
	r.passed++
	v.unaided++
	v.keys++
	v.work += keyWork
}

// endVoid begins the next after a key.
func (r *reader) endVoid(v *void, key string) {
	leads := !v.afterStart && v.keys >= leapAfter && v.work >= keyWork
	if leads || v.work >= worthyWork {
		r.leaveGap(v, key)
	}
	v.start = key
	v.afterStart = true
	v.keys = 0
	v.work = 0
	v.unaided = 0
	v.led = nil
}

func (r *reader) leaveGap(v *void, end string) {
	found := &gap{start: strings.Clone(v.start), end: strings.Clone(end), at: r.last, from: r.version, born: len(r.bornInRound()), keys: v.keys, proven: r.last}
	if v.led != nil {
		found.proven = v.led.proven
	}
	if v.afterStart {
		found.start += "\x00"
	} else {
		v.lead.Store(found)
	}
	if v.work >= worthyWork {
		g := &r.history.gaps
		g.ring[g.added.Add(1)%uint64(len(g.ring))].Store(found)
	}
}

func (r *reader) takeGap(v *void, g *gap, kept *stretch) {
	born := r.bornInRound()
	if r.touched != nil && g.from == r.version {
		born = born[min(g.born, len(born)):] // none is left between two rounds
	}
	v.taken = g
	v.doubtful = r.putSince(g, kept, born)
	v.keys += g.keys
	v.work += int(r.last-g.at) + len(born)
	v.unaided = 0
}

// leap returns the lowest key from one on that may have a record, as far as a gap can tell.
func (r *reader) leap(v *void, key string) string {
	if v.taken == nil || key >= v.taken.end {
		if v.unaided < leapAfter {
			return key
		}
		kept := r.history.kept.Load()
		g := r.history.gaps.best(key, &r.moment, kept.dropped)
		if g == nil {
			return key
		}
		r.takeGap(v, g, kept)
	}
	i, _ := slices.BinarySearch(v.doubtful, key)
	if i < len(v.doubtful) {
		v.work += keyWork
		return v.doubtful[i]
	}
	return v.taken.end
}

func (r *reader) bornInRound() []string {
	if r.touched == nil {
		return nil
	}
	return r.touched.born
}

func (r *reader) putSince(g *gap, kept *stretch, born []string) (keys []string) {
	for number := g.at + 1; number <= r.last; number++ {
		c := kept.at(number)
		if !c.Deleted && g.start <= c.Key && c.Key < g.end {
			keys = append(keys, c.Key)
		}
	}
	for _, key := range born {
		if g.start <= key && key < g.end {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}
