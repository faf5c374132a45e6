package rules

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"
)

const (
	// A scan looks for a gap once it has passed leapAfter deleted keys in a row.
	leapAfter = 16
	// Passing a deleted key costs as much as looking at keyWork changes in the history. A gap is kept if it spares worthyWork.
	keyWork    = 4
	worthyWork = 512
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
}

// gaps are the latest few. Losing one costs a scan, and pushing it out costs more.
type gaps struct {
	ring  [256]atomic.Pointer[gap]
	added atomic.Uint64
}

// best returns the gap that leads furthest from a key, of those that hold at a moment and are quicker to check than to pass, or nil.
func (g *gaps) best(key string, m *moment, dropped sequence) (best *gap) {
	for i := range g.ring {
		next := g.ring[i].Load()
		if next == nil || next.from > m.version || next.at > m.last || next.at < dropped {
			continue
		}
		if int(m.last-next.at) > keyWork*next.keys || key < next.start || key >= next.end {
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
	// taken is the gap that the scan last leapt in, and doubtful has the keys in it that have been put since, ascending.
	taken    *gap
	doubtful []string
}

func (r *reader) passDeleted(v *void) {
	r.passed++
	v.keys++
	v.work += keyWork
}

// endVoid begins the next after a key.
func (r *reader) endVoid(v *void, key string) {
	if v.work >= worthyWork {
		found := &gap{start: strings.Clone(v.start), end: strings.Clone(key), at: r.last, from: r.version, born: len(r.bornInRound()), keys: v.keys}
		if v.afterStart {
			found.start += "\x00"
		}
		g := &r.history.gaps
		g.ring[g.added.Add(1)%uint64(len(g.ring))].Store(found)
	}
	v.start = key
	v.afterStart = true
	v.keys = 0
	v.work = 0
}

// leap returns the lowest key from one on that may have a record, as far as a gap can tell.
func (r *reader) leap(v *void, key string) string {
	if v.keys < leapAfter {
		return key
	}
	if v.taken == nil || key >= v.taken.end {
		kept := r.history.kept.Load()
		v.taken = r.history.gaps.best(key, &r.moment, kept.dropped)
		if v.taken == nil {
			return key
		}
		born := r.bornInRound()
		if r.touched != nil && v.taken.from == r.version {
			born = born[min(v.taken.born, len(born)):] // none is left between two rounds
		}
		v.doubtful = r.putSince(v.taken, kept, born)
		v.keys += v.taken.keys
		v.work += int(r.last-v.taken.at) + len(born)
	}
	i, _ := slices.BinarySearch(v.doubtful, key)
	if i < len(v.doubtful) {
		v.work += leapAfter * keyWork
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
