package badger

import (
	"strings"
	"sync/atomic"

	"ledgerline/meta"
)

const (
	gapSlots = 64
	// gapDeletions is how many deletions in a row make a List look for a gap.
	gapDeletions = 32
)

// aboveAllNames ends a gap that reaches the end of its directory.
var aboveAllNames = strings.Repeat("\xff", meta.MaxName+1)

// gap is a range of names that a directory does not have. While a directory is
// being emptied, tens of thousands of deletions lie in the overlay, and only the
// first List has to pass them.
type gap struct {
	dir         uint64
	from, to    string // to is not included
	storedRound uint64 // when it was last used
}

// gaps has the latest gap of some directories.
type gaps [gapSlots]atomic.Pointer[gap]

// at returns a gap that a name lies in or ends, or nil.
func (t *gaps) at(dir uint64, name string) *gap {
	if g := t[dir%gapSlots].Load(); g != nil && g.dir == dir && g.from <= name && name <= g.to {
		return g
	}
	return nil
}

// fill cuts a gap short at a new entry.
func (t *gaps) fill(dir uint64, name string) {
	if g := t.at(dir, name); g != nil {
		t[dir%gapSlots].Store(&gap{dir, g.from, strings.Clone(name), g.storedRound})
	}
}

// isInGap reports whether a List will probably skip a gap, and have no use for a listing.
func (p *prefetcher) isInGap(dir uint64, after string) bool {
	g := p.gaps.at(dir, successor(after))
	return g != nil && g.storedRound == p.shortcuts.storedRound.Load()
}

// successor returns the lowest name above another.
func successor(name string) string { return name + "\x00" }

// skipGap returns the first name above after, if the overlay has many deletions there.
func (v *view) skipGap(dir uint64, after string) (first string, skipped bool) {
	changed := v.overlay.firstName(v.keyOf(entryTable, dir, after).byte(0))
	for range gapDeletions {
		if changed == nil || !changed.value.deleted {
			return "", false
		}
		changed = changed.next()
	}
	from := successor(after)
	found := gap{dir, from, aboveAllNames, v.shortcuts.storedRound.Load()}
	if g := v.gaps.at(dir, from); g != nil {
		found.from, from = g.from, g.to
	}
	v.names(entryTable, dir, from, func(name, _ []byte) bool {
		found.to = string(name)
		return false
	})
	v.gaps[dir%gapSlots].Store(&found)
	return found.to, true
}
