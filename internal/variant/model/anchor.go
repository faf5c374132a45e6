package model

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"ledgerline/meta"
)

// This file has the protection of paths outside vaults (§11).

// anchor is the part of that name.
type anchor struct {
	governanceSecond, complianceSecond uint64
	firstPinned                        uint64
	isDraft                            bool
}

func (e encoder) anchor(a anchor) encoder {
	e = e.uint(a.governanceSecond).uint(a.complianceSecond).uint(a.firstPinned)
	if a.isDraft {
		return e.byte(1)
	}
	return e.byte(0)
}

// second returns the field that goes with a mode of retention.
func (a *anchor) second(mode meta.RetainMode) *uint64 {
	if mode == meta.Governance {
		return &a.governanceSecond
	}
	return &a.complianceSecond
}

func secondOf(wallTime int64) uint64 { return uint64(wallTime) / uint64(time.Second) }

// anchorWay keeps the directories above a place from moving while a retention lasts.
func (r *request) anchorWay(p place, t retention) {
	if !r.lasts(t) || p.enclosingVault() != nil {
		return
	}
	r.raiseWay(p, t.mode, secondOf(t.until)+1)
}

// anchorAll anchors a way for an inode's own retention, and for those beneath it.
func (r *request) anchorAll(n *node, p place) {
	r.anchorWay(p, n.retention)
	if n.governanceSecond > secondOf(r.now) { // no directory moves while its compliance second lasts
		r.raiseWay(p, meta.Governance, n.governanceSecond)
	}
}

func (r *request) raiseWay(p place, mode meta.RetainMode, until uint64) {
	for _, d := range p.nearWay() {
		d = r.current(d)
		if d.number != meta.Root && *d.second(mode) < until {
			*d.second(mode) = until
			r.save(d)
			if !slices.Contains(r.anchored, d.number) {
				r.anchored = append(r.anchored, d.number)
			}
		}
	}
}

func (r *request) isAnchored(i *inode) bool {
	now := secondOf(r.now)
	return i.complianceSecond > now || i.governanceSecond > now && !r.overrides()
}

// pinForHold pins the way of an inode that has a hold, unless it pins a directory already.
func (r *request) pinForHold(n *node, p place) {
	if len(n.holds) > 0 && !n.member && p.directory != nil && n.firstPinned == 0 {
		n.firstPinned = p.directory.number
		n.lastPinned = p.directory.number
		r.pin(p, +1)
	}
}

// unpinFirst goes by the directory in the node, since a shared file may have come by another place.
func (r *request) unpinFirst(n *node) {
	r.pin(r.inode(n.firstPinned).inside(), -1)
	if n.firstPinned == n.lastPinned {
		n.firstPinned = 0
		n.lastPinned = 0
	} else {
		n.firstPinned = r.parentAfter(n.number, n.firstPinned)
	}
}

// parentFrom returns the lowest directory, from a number on, in which a file has a place, or 0.
func (s *state) parentFrom(file, lowest uint64) uint64 {
	for backlink := range ascend(s.records, key(backlinkTable, file), key(backlinkTable, file, lowest)) {
		return numberIn(backlink, 1)
	}
	return 0
}

// parentAfter returns the next directory in the ring of a file's parents.
func (s *state) parentAfter(file, directory uint64) uint64 {
	return cmp.Or(s.parentFrom(file, directory+1), s.parentFrom(file, 0))
}

// lacksPin reports whether a file has begun its pins, and has a parent that it has yet to pin.
func (s *state) lacksPin(n *node) bool {
	return n.firstPinned != 0 && s.parentAfter(n.number, n.lastPinned) != n.firstPinned
}

func (s *state) pinNext(n *node) {
	n.lastPinned = s.parentAfter(n.number, n.lastPinned)
	s.pin(s.inode(n.lastPinned).inside(), +1)
}

// parentsOfLinked yields a place in each parent of a file whose nlink is above 1, and nothing for any other inode.
func (s *state) parentsOfLinked(i *inode) iter.Seq[place] {
	return func(yield func(place) bool) {
		if i.links <= 1 {
			return
		}
		for parent := s.parentFrom(i.number, 0); parent != 0; parent = s.parentFrom(i.number, parent+1) {
			if !yield(s.inode(parent).inside()) {
				return
			}
		}
	}
}

// reach stops counting once it is too wide.
func (s *state) reach(i *inode) (reach int) {
	for parent := range s.parentsOfLinked(i) {
		reach += len(parent.nearWay())
		if reach > meta.MaxSpread {
			break
		}
	}
	return reach
}

// isTooWide reports whether an inode's paths are protected and freed in steps.
func (s *state) isTooWide(i *inode) bool { return s.reach(i) > meta.MaxSpread }

func (r *request) reachIsHeavy(i *inode) bool {
	return r.isLight() && r.reach(i) > meta.LightSteps
}

// checkReach has the last two refusals of a lock.
func (r *request) checkReach(i *inode) meta.Code {
	switch {
	case r.reachIsHeavy(i):
		return meta.NeedsHeavy
	case r.isTooWide(i) && !(r.isOperator() && r.flag(meta.Stepwise)):
		return meta.TooManyLinks
	}
	return meta.OK
}

func (r *request) replyMoreFrom(cursor uint64) {
	r.reply = r.section(moreTag)
	r.reply = r.section(cursorTag).uint(cursor)
}

// pinPath is the operation Pin.
func (r *request) pinPath() meta.Code {
	if r.Cursor != 0 {
		return r.pinNextParent()
	}
	subject, code := r.guarded()
	if code != meta.OK {
		return code
	}
	r.anchorAll(&subject.node, subject.place)
	r.pinForHold(&subject.node, subject.place)
	r.save(subject)
	if subject.links > 1 {
		r.replyMoreFrom(1)
	}
	return meta.OK
}

func (r *request) pinNextParent() meta.Code {
	parent := r.parentFrom(r.At, r.Cursor)
	if parent == 0 || !r.has(key(sharedTable, r.At)) {
		return meta.OK
	}
	file := r.inode(r.At)
	r.anchorWay(r.inode(parent).inside(), file.retention)
	if r.RetainMode == 0 && r.lacksPin(&file.node) {
		r.pinNext(&file.node)
		r.save(file)
	}
	r.replyMoreFrom(parent + 1)
	return meta.OK
}
