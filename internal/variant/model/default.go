package model

import "ledgerline/meta"

// This file has default retention. Version 5 applies it (§19), and version 6 refuses what it would have locked (§11).

// defaultOf returns an inode's default. A draft counts as sealed, and so as having none, once version 5 is over.
func (s *state) defaultOf(i *inode) defaultRetention {
	if i.isDraft && !s.isVersion5() {
		return defaultRetention{}
	}
	return i.inherited
}

// hasLeftoverDefault reports whether an inode has a default that the rules no longer apply.
func (s *state) hasLeftoverDefault(i *inode) bool { return !s.isVersion5() && s.defaultOf(i).mode != 0 }

func (s *state) isOpenDraft(i *inode) bool {
	return s.isVersion5() && i.isDraft && s.hasWriter(i.number)
}

// seal seals a regular file that comes by a place.
func (r *request) seal(n *node, p place, asDraft bool) {
	hasContents := n.digest != meta.Digest{} || n.size != 0
	if r.isVersion5() && hasContents && n.inherited.mode != 0 {
		r.startDefault(n, asDraft)
		r.anchorWay(p, n.retention)
	}
}

// sealLinked seals a file that gets a further place. It does so even to an empty one, whose
// owner could otherwise fill it by one link and leave the way of the other free to move.
func (r *request) sealLinked(i *inode, to place) {
	if r.isVersion5() && i.inherited.mode != 0 && (!i.isDraft || r.entersDefault(i, to)) {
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
	return to.directory.inherited.mode != 0 && to.directory.number != i.directory.number
}
