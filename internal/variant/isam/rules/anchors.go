package rules

import (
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

func anchorWay(r *request) { r.anchorBelow(r.subject.way, nil) }

// anchorBelow drafts the anchoring of a way for the subject, and leaves out what it shares with a way that is done.
// It cannot stop at a directory that is high enough, since those above that one need not be.
func (r *request) anchorBelow(way, done *directory) {
	term := r.subject.retention
	if r.subject.isMember || !term.lasts(r.now) {
		return
	}
	for d := way; d != nil && d.inode != meta.Root && !done.passes(d.inode); d = d.up {
		r.readDirectory(&r.spare, d)
		if *r.spare.anchor.second(term.mode) <= secondOf(term.until) {
			r.draft.raised = append(r.draft.raised, d)
		}
	}
}

func raiseAnchors(r *request) {
	term := r.subject.retention
	for _, d := range r.draft.raised {
		r.raise(d, term.mode, secondOf(term.until)+1)
	}
}

// passAnchorUp protects the new path of an anchored directory that an operator has moved.
func passAnchorUp(r *request) {
	second := r.subject.anchor.governanceSecond
	if second <= secondOf(r.now) {
		return
	}
	for d := r.subject.way; d != nil && d.inode != meta.Root; d = d.up {
		r.raise(d, meta.Governance, second)
	}
}

// raise never lowers an anchor, since Pin may raise one twice.
func (r *request) raise(d *directory, mode meta.RetainMode, second uint64) {
	r.readDirectory(&r.spare, d)
	if current := r.spare.anchor.second(mode); *current < second {
		*current = second
		r.save(&r.spare)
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

func draftPin(r *request) {
	f := &r.subject
	f.anchor.firstPinned = f.parent
	f.anchor.lastPinned = f.parent
	r.draft.pinWay = f.way
	r.draft.pinChange = +1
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
		r.draft.pinWay = r.nearWay(next)
		r.draft.pinChange = +1
	}
}

// draftUnpin frees one parent, which need not be the one by which a shared file came.
func draftUnpin(r *request) {
	a := &r.subject.anchor
	r.draft.pinWay = r.nearWay(a.firstPinned)
	r.draft.pinChange = -1
	r.draft.leavesMore = a.pinsSeveral()
	if r.draft.leavesMore {
		a.firstPinned = r.parentAfter(a.firstPinned)
		return
	}
	a.firstPinned = 0
	a.lastPinned = 0
}

func changePins(r *request) { r.pin(r.draft.pinWay, r.draft.pinChange) }

func fetchFurtherPin(r *request) { r.fetchDirectories(r.nearWay(r.nextToPin())) }

func fetchUnpin(r *request) {
	a := &r.subject.anchor
	r.fetchDirectories(r.nearWay(a.firstPinned))
	if a.pinsSeveral() {
		r.parentAfter(a.firstPinned)
	}
}
