package bolt

import (
	"bytes"
	"slices"
	"sync/atomic"

	"ledgerline/internal/core/record"
)

// maxReviewed bounds the changes that are examined to save rebuilding a page.
const maxReviewed = 256

// overlay holds the machine's changes to the namespace that the store may not
// have yet. They are kept in generations, so that forgetting costs nothing.
//
// Anybody may read it while Apply writes, but before pinning the store: a change
// that has left the one is then sure to be in the other.
type overlay struct {
	layers atomic.Pointer[layers]
	_      [64]byte

	open     *generation // nil if the next change starts a new one
	expected int         // the changes that the next generation should have room for
}

// layers are never modified.
type layers struct {
	generations []*generation // newest first; only the first is written to
	forgotten   tick          // the store has all changes up to this, and the generations the rest
}

func (o *overlay) put(round uint64, now tick, k recordKey, hash uint64, c *record.Change) {
	if o.open != nil && !o.open.hasRoom(c) {
		o.open, o.expected = nil, 4*len(o.open.items)
	}
	if o.open == nil {
		o.open = newGeneration(now, o.expected, c)
		old := o.layers.Load()
		o.layers.Store(&layers{append([]*generation{o.open}, old.generations...), old.forgotten})
	}
	o.open.lastRound, o.open.lastTick = round, now
	o.open.put(now, k, hash, c)
}

// warm warms what put will need for a key.
func (o *overlay) warm(l *lookup) {
	if g := o.open; g != nil {
		if warm(g.items.home(l.hash)); l.name != "" {
			warm(g.families.home(familyHash(l.recordKey)))
		}
	}
}

// forget drops the generations that hold nothing after round, and closes the
// open one so that a later call can drop it.
func (o *overlay) forget(round uint64) {
	old := o.layers.Load()
	kept := &layers{forgotten: old.forgotten}
	for _, g := range old.generations {
		if g.lastRound > round {
			kept.generations = append(kept.generations, g)
		} else {
			kept.forgotten = max(kept.forgotten, g.lastTick)
		}
	}
	o.layers.Store(kept)
	if o.open != nil {
		o.open, o.expected = nil, max(o.open.count, o.expected/4)
	}
}

// through returns the generations that may hold a record which has not changed
// since a tick.
func (l *layers) through(changed tick) []*generation {
	if changed > l.forgotten {
		for i, g := range l.generations {
			if g.firstTick <= changed {
				return l.generations[i:]
			}
		}
	}
	return nil
}

// get looks for a record that has not changed since a tick. Its value never changes.
func (l *layers) get(k recordKey, hash uint64, changed tick) ([]byte, presence) {
	for _, g := range l.through(changed) {
		if _, ref := g.findItem(k, hash); ref != noItem {
			return g.value(ref)
		}
	}
	return nil, unknown
}

// mayHaveChanged reports whether, since a tick, a record may have changed that has
// the prefix of after and a greater name, up to last unless that is nil.
func (o *overlay) mayHaveChanged(after recordKey, last []byte, since tick) bool {
	l, reviewed := o.layers.Load(), 0
	return since < l.forgotten || slices.ContainsFunc(l.generations, func(g *generation) bool {
		for _, ref := g.findFamily(after); ref != noItem && g.tick(ref) > since; ref = g.sibling(ref) {
			name := g.key(ref)[prefixBytes:]
			if reviewed++; reviewed > maxReviewed || string(name) > after.name && (last == nil || bytes.Compare(name, last) <= 0) {
				return true
			}
		}
		return false
	})
}
