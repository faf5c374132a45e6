package rules

import (
	"slices"
	"time"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/meta"
)

// How a retention or a hold protects its paths (§11).

func secondOf(wallTime int64) uint64 { return uint64(wallTime) / uint64(time.Second) }

func (a *anchor) second(mode meta.RetainMode) *uint64 {
	if mode == meta.Governance {
		return &a.governanceSecond
	}
	return &a.complianceSecond
}

func isAnchored(r *request, f *found) bool {
	now := secondOf(r.now)
	return f.anchor.complianceSecond > now || f.anchor.governanceSecond > now && !overrides(r, f)
}

// rise is a directory's second for one mode, as a write would leave it.
type rise struct {
	of     *directory
	mode   meta.RetainMode
	second uint64
}

func needsAnchor(r *request, f *found) bool { return !f.isMember && f.retention.lasts(r.now) }
func passesAnchorOn(r *request, f *found) bool {
	return f.anchor.governanceSecond > secondOf(r.now)
}

func anchorWay(r *request)   { r.anchorFor(&r.subject, r.subject.way) }
func protectPath(r *request) { r.protect(&r.subject, r.subject.way) }

func protectNewPaths(r *request) {
	r.protect(&r.subject, r.target.way)
	if r.has(meta.Exchange) {
		r.protect(&r.target, r.subject.way)
	}
}

// protect anchors a way for an inode's own retention, and for those below it that an operator may move.
func (r *request) protect(f *found, way *directory) {
	r.anchorFor(f, way)
	if passesAnchorOn(r, f) {
		r.draftRises(way, meta.Governance, f.anchor.governanceSecond)
	}
}

func (r *request) anchorFor(f *found, way *directory) {
	if needsAnchor(r, f) {
		r.draftRises(way, f.retention.mode, secondOf(f.retention.until)+1)
	}
}

// draftRises cannot stop at a directory that is high enough, since those above that one need not be.
func (r *request) draftRises(way *directory, mode meta.RetainMode, second uint64) {
	for d := way; d != nil && d.inode != meta.Root; d = d.up {
		r.readDirectory(&r.spare, d)
		if *r.spare.anchor.second(mode) < second {
			r.draft.rises = append(r.draft.rises, rise{d, mode, second})
		}
	}
}

// raisesMany reports whether more than LightAnchors different directories would rise.
func (d *draft) raisesMany() bool {
	if len(d.rises) <= meta.LightAnchors {
		return false
	}
	raised := make([]uint64, 0, meta.LightAnchors)
	for _, up := range d.rises {
		if slices.Contains(raised, up.of.inode) {
			continue
		}
		if len(raised) == meta.LightAnchors {
			return true
		}
		raised = append(raised, up.of.inode)
	}
	return false
}

// raiseAnchors never lowers an anchor, since a write may raise one twice.
func raiseAnchors(r *request) {
	for _, up := range r.draft.rises {
		r.readDirectory(&r.spare, up.of)
		if current := r.spare.anchor.second(up.mode); *current < up.second {
			*current = up.second
			r.save(&r.spare)
		}
	}
}

// parentFrom returns the subject's lowest parent that is not below a number, or 0.
func (r *request) parentFrom(least uint64) uint64 {
	return r.backlinkAfter(r.subject.inode, place{parent: least}).parent
}

// parentAfter goes round the ring of a shared subject's parents.
func (r *request) parentAfter(parent uint64) uint64 {
	next := r.parentFrom(parent + 1)
	if next == 0 {
		return r.parentFrom(0)
	}
	return next
}

// theNextParent finds the shared file At, with its lowest parent from Cursor on and the near way into that. It finds no name.
func theNextParent(r *request) {
	f := &r.subject
	isShared := r.take(f, field.Shared, r.get(r.key(field.Shared, r.call.At, "")))
	if isShared {
		f.parent = r.parentFrom(r.call.Cursor)
		f.way = r.nearWay(f.parent)
	}
}

func pinsParents(_ *request, f *found) bool { return f.anchor.firstPinned != 0 }

func needsPin(r *request, f *found) bool {
	return isHeld(r, f) && !f.isMember && hasPlace(r, f) && !pinsParents(r, f)
}

func draftPin(r *request)           { r.draftPinAt(&r.subject) }
func draftPinAtNewPlace(r *request) { r.draftPinAt(&r.target) }

// draftPinAt begins the subject's pins, at a place that it has or is about to take.
func (r *request) draftPinAt(at *found) {
	r.subject.anchor.firstPinned = at.parent
	r.subject.anchor.lastPinned = at.parent
	r.draft.pin(at.way, +1)
}

// nextToPin returns 0 if the subject pins none of its parents, or all.
func (r *request) nextToPin() uint64 {
	a := &r.subject.anchor
	if a.firstPinned == 0 {
		return 0
	}
	next := r.parentAfter(a.lastPinned)
	if next == a.firstPinned {
		return 0
	}
	return next
}

func draftFurtherPin(r *request) {
	next := r.nextToPin()
	if next != 0 {
		r.subject.anchor.lastPinned = next
		r.draft.pin(r.nearWay(next), +1)
	}
}

// draftUnpin frees one parent, which need not be the one by which a shared file came.
func draftUnpin(r *request) {
	a := &r.subject.anchor
	r.draft.pin(r.nearWay(a.firstPinned), -1)
	r.draft.leavesMore = a.pinsSeveral()
	if r.draft.leavesMore {
		a.firstPinned = r.parentAfter(a.firstPinned)
		return
	}
	a.firstPinned = 0
	a.lastPinned = 0
}

// pinning is a change to the pins of each directory of a way.
type pinning struct {
	way    *directory
	change int64
}

func (d *draft) pin(way *directory, change int64) {
	d.pinnings = append(d.pinnings, pinning{way, change})
}

func changePins(r *request) {
	for _, p := range r.draft.pinnings {
		r.pin(p.way, p.change)
	}
}

func fetchFurtherPin(r *request) { r.fetchDirectories(r.nearWay(r.nextToPin())) }

func fetchUnpin(r *request) {
	a := &r.subject.anchor
	r.fetchDirectories(r.nearWay(a.firstPinned))
	if a.pinsSeveral() {
		r.parentAfter(a.firstPinned)
	}
}
