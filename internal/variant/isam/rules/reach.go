package rules

import (
	"slices"

	"ledgerline/meta"
)

// How one write protects all the paths of a file with several links (§11).

// reach is the subject's, as far as the request needs to know it.
type reach struct {
	// steps is 0 until it has been counted.
	steps int
	// parents has the near way into each, in ascending order of their numbers.
	parents []*directory
}

// countReach is for a subject with several links. It seeks each parent, so the links within one cost nothing.
func (r *request) countReach() *reach {
	counted := &r.reach
	if counted.steps > 0 {
		return counted
	}
	most := meta.LightSteps
	if r.isHeavy() {
		most = meta.MaxSpread
	}
	for parent := r.parentFrom(0); parent != 0 && counted.steps <= most; parent = r.parentFrom(parent + 1) {
		counted.steps++
		// A plan may have yet to fetch the way.
		way := r.nearWay(parent)
		if way != nil {
			counted.steps += way.depth
			counted.parents = append(counted.parents, way)
		}
	}
	return counted
}

// reachIsAbove compares the reach of a file with several links.
// A light request is refused above LightSteps, so it is never told more than that.
func reachIsAbove(most int) condition {
	return func(r *request, f *found) bool {
		return hasOtherLinks(r, f) && r.countReach().steps > most
	}
}

var (
	isTooWide = reachIsAbove(meta.MaxSpread)
	// isWithinReach says that the subject has several links, and the write protects or frees them all.
	isWithinReach = all(hasOtherLinks, not(isTooWide))
)

// splitRing goes round the parents from the first that is pinned, and tells those that are from those that are not.
func (r *request) splitRing() (pinned, others []*directory) {
	a := &r.subject.anchor
	parents := r.countReach().parents
	first := max(indexOf(parents, a.firstPinned), 0)
	ring := slices.Concat(parents[first:], parents[:first])
	end := indexOf(ring, a.lastPinned) + 1
	return ring[:end], ring[end:]
}

func indexOf(ways []*directory, inode uint64) int {
	return slices.IndexFunc(ways, func(d *directory) bool { return d.inode == inode })
}

func anchorParents(r *request) {
	for _, way := range r.countReach().parents {
		r.anchorFor(&r.subject, way)
	}
}

// draftRemainingPins is for a subject whose pins have begun.
func draftRemainingPins(r *request) {
	_, others := r.splitRing()
	for _, way := range others {
		r.draft.pin(way, +1)
		r.subject.anchor.lastPinned = way.inode
	}
}

func draftUnpinAll(r *request) {
	a := &r.subject.anchor
	pinned, _ := r.splitRing()
	for _, way := range pinned {
		r.draft.pin(way, -1)
	}
	a.firstPinned = 0
	a.lastPinned = 0
}

func fetchReach(r *request) {
	for _, way := range r.countReach().parents {
		r.fetchDirectories(way)
	}
}
