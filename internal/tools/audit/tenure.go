package audit

import (
	"cmp"
	"math"
	"slices"

	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

// This file finds when an inode has had a path, which takes its name and the path above at the same time.

// tenure is the time from one write up to another, by their numbers.
type tenure struct{ from, to uint64 }

var always = tenure{0, math.MaxUint64}

// sign is an event of an inode at one place.
type sign struct {
	kind   meta.EventKind
	number uint64
	time   int64
}

// tenuresOf returns when an inode was at a place. Where a gap hides its coming or going, it gives the longest time possible.
func tenuresOf(signs []sign) (all []tenure) {
	slices.SortStableFunc(signs, func(a, b sign) int { return cmp.Compare(a.time, b.time) })
	var (
		since   uint64
		isThere bool
	)
	for _, s := range signs {
		switch s.kind {
		case meta.EventRemoved, meta.EventMovedFrom:
			all, since, isThere = append(all, tenure{since, s.number}), s.number, false
		case meta.EventCreated, meta.EventMovedTo:
			if !isThere {
				since, isThere = s.number, true
			}
		default:
			isThere = true
		}
	}
	if isThere {
		all = append(all, tenure{since, always.to})
	}
	return all
}

func signOf(e *page.Event) sign { return sign{e.Kind, e.Number, e.Time} }

// overlaps returns the times that are in both.
func overlaps(some, others []tenure) (both []tenure) {
	for _, a := range some {
		for _, b := range others {
			if t := (tenure{max(a.from, b.from), min(a.to, b.to)}); t.from < t.to {
				both = append(both, t)
			}
		}
	}
	return both
}
