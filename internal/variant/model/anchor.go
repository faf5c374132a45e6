package model

import (
	"time"

	"ledgerline/meta"
)

// This file has what §19 adds to retention outside vaults: drafts, and the protection of paths.

// anchor is the part of that name.
type anchor struct {
	governanceSecond, complianceSecond uint64
	pinnedDirectory                    uint64
	isDraft                            bool
}

func (e encoder) anchor(a anchor) encoder {
	e = e.uint(a.governanceSecond).uint(a.complianceSecond).uint(a.pinnedDirectory)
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
	if r.rules < meta.Rules5 || t.mode == 0 || t.until <= r.now || p.enclosingVault() != nil {
		return
	}
	until := secondOf(t.until) + 1
	for _, d := range p.way() {
		d = r.current(d)
		if d.number != meta.Root && *d.second(t.mode) < until {
			*d.second(t.mode) = until
			r.save(d)
			r.raisedAnchors++
		}
	}
}

func (r *request) isAnchored(i *inode) bool {
	now := secondOf(r.now)
	return i.complianceSecond > now || i.governanceSecond > now && !r.overrides()
}

// pinForHold pins the way of an inode that gets a hold, unless an earlier hold has.
func (r *request) pinForHold(n *node, p place) {
	if r.rules >= meta.Rules5 && !n.member && p.directory != nil && n.pinnedDirectory == 0 {
		n.pinnedDirectory = p.directory.number
		r.pin(p, +1)
	}
}

// unpinAfterHolds goes by the directory in the node, since a shared file may have come by another place.
func (r *request) unpinAfterHolds(n *node) {
	if len(n.holds) == 0 && n.pinnedDirectory != 0 {
		r.pin(r.inode(n.pinnedDirectory).inside(), -1)
		n.pinnedDirectory = 0
	}
}

func (s *state) isOpenDraft(i *inode) bool {
	return i.isDraft && s.indexed(key(writerIndex, i.number)) > 0
}

// seal seals a regular file that comes by a place (§11 and §19).
func (r *request) seal(n *node, p place, asDraft bool) {
	isNew := r.rules >= meta.Rules5
	hasContents := n.digest != meta.Digest{} || isNew && n.size != 0
	if hasContents && n.inherited.mode != 0 {
		r.startDefault(n, isNew && asDraft)
		r.anchorWay(p, n.retention)
	}
}

// sealLinked seals a file that gets a further place. It does so even to an empty one, whose
// owner could otherwise fill it by one link and leave the way of the other free to move.
func (r *request) sealLinked(i *inode, to place) {
	if r.rules >= meta.Rules5 && i.inherited.mode != 0 && (!i.isDraft || r.entersDefault(i, to)) {
		r.startDefault(&i.node, true)
		r.anchorWay(i.place, i.retention)
		r.anchorWay(to, i.retention)
	}
}

func (r *request) startDefault(n *node, asDraft bool) {
	if n.retention.until <= r.now {
		n.retention.mode = 0
	}
	n.retention.mode = max(n.retention.mode, n.inherited.mode)
	n.retention.until = max(n.retention.until, r.now+seconds(n.inherited.periodSeconds))
	n.isDraft = asDraft
	if !asDraft {
		n.inherited = defaultRetention{}
	}
}

func (d defaultRetention) isWeakerThan(other defaultRetention) bool {
	return d.mode < other.mode || d.periodSeconds < other.periodSeconds
}

// entersDefault reports whether an inode would come from another directory into one with a default retention.
func (r *request) entersDefault(i *inode, to place) bool {
	return r.rules >= meta.Rules5 && to.directory.inherited.mode != 0 && to.directory.number != i.directory.number
}
