package rules

import (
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

// gap is a span of keys in which there was no record once the history had a certain change. Until a checkpoint has been stored, a
// scan meets every key that was deleted, and anybody can delete thousands. So a scan that has passed many leaves a gap for the next.
type gap struct {
	start, end string
	at         sequence
	// keys is about how many deleted keys it has.
	keys int
}

// gaps are the latest few. Losing one costs a scan, and pushing it out costs more.
type gaps struct {
	ring  [256]atomic.Pointer[gap]
	added atomic.Uint64
}

// best returns the gap that leads furthest from a key, of those that are no newer than a change and quicker to check than to pass, or nil.
func (g *gaps) best(key string, last, dropped sequence) (best *gap) {
	for i := range g.ring {
		next := g.ring[i].Load()
		if next == nil || next.at > last || next.at < dropped || int(last-next.at) > keyWork*next.keys || key < next.start || key >= next.end {
			continue
		}
		if best == nil || next.end > best.end || next.end == best.end && next.at > best.at {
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

// passDeleted ends a void at a key that the round in hand has touched, since others may yet see a record there.
func (r *reader) passDeleted(v *void, key string) {
	if r.touched != nil && r.touched.find(key, r.cache.mixer.Key(key)) != nil {
		r.endVoid(v, key)
		return
	}
	v.keys++
	v.work += keyWork
}

// endVoid begins the next after a key. A plan leaves no gap, since it sees no one state.
func (r *reader) endVoid(v *void, key string) {
	if v.work >= worthyWork && r.version != newest {
		found := &gap{start: strings.Clone(v.start), end: strings.Clone(key), at: r.last, keys: v.keys}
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
		v.taken = r.history.gaps.best(key, r.last, kept.dropped)
		if v.taken == nil {
			return key
		}
		v.doubtful = r.putSince(v.taken, kept)
		v.keys += v.taken.keys
		v.work += int(r.last - v.taken.at)
	}
	i, _ := slices.BinarySearch(v.doubtful, key)
	if i < len(v.doubtful) {
		v.work += leapAfter * keyWork
		return v.doubtful[i]
	}
	return v.taken.end
}

func (r *reader) putSince(g *gap, kept *stretch) (keys []string) {
	for number := g.at + 1; number <= r.last; number++ {
		c := kept.at(number)
		if !c.Deleted && g.start <= c.Key && c.Key < g.end {
			keys = append(keys, c.Key)
		}
	}
	if r.touched != nil {
		for i := range r.touched.rows {
			after := &r.touched.rows[i].after
			if !after.Deleted && g.start <= after.Key && after.Key < g.end {
				keys = append(keys, after.Key)
			}
		}
	}
	slices.Sort(keys)
	return keys
}
