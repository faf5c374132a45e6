package model

import (
	"slices"

	"ledgerline/meta"
)

func (r *request) rename() meta.Code {
	source, code := r.locate(r.At, r.Path)
	if code != meta.OK {
		return code
	}
	target, code := r.locate(r.ToAt, r.ToPath)
	if code != meta.OK {
		return code
	}
	s := r.entry(source)
	t := r.entry(target)
	switch {
	case s == nil:
		return meta.NotFound
	case r.guardFails(s) || r.targetGuardFails(t):
		return meta.VersionMismatch
	case t != nil && r.flag(meta.NoReplace):
		return meta.Exists
	case t == nil && r.flag(meta.Exchange):
		return meta.NotFound
	case r.checkFinish(s, t) != meta.OK:
		return r.checkFinish(s, t)
	case t != nil && s.number == t.number:
		return meta.OK
	}
	code = r.checkRename(s, t, target)
	if code != meta.OK {
		return code
	}
	if t != nil && !r.flag(meta.Exchange) {
		r.announce(meta.EventRemoved, t)
		r.remove(t)
	}
	r.leave(s)
	r.announceMove(s, target)
	if r.flag(meta.Exchange) {
		r.leave(t)
		r.announceMove(t, source)
		r.enter(r.carried(t, source), source)
	}
	moved := r.enter(r.carried(s, target), target)
	r.finish(moved)
	r.followMove(&inode{moved.node, s.place}, target)
	r.recordMoving(s, moved)
	if r.flag(meta.Exchange) {
		r.followMove(t, source)
		r.recordMoving(t, r.entry(source))
	}
	return meta.OK
}

// carried returns the node that an inode takes to another place.
func (r *request) carried(i *inode, to place) node {
	n := i.node
	n.prefix = 0
	if i.isDirectory() && i.directory.number != to.directory.number {
		r.noteOpened(&n)
	}
	return n
}

// checkFinish has the refusals of the flags with which a writer names a whole file. There may be no T.
func (r *request) checkFinish(s, t *inode) meta.Code {
	switch {
	case !r.flag(meta.Whole | meta.AndRetain | meta.AndHold):
	case t != nil && s.number == t.number || s.isDirectory() || s.nlink() > 1:
		return meta.Invalid
	case r.flag(meta.Whole|meta.AndRetain) && !r.owns(s) || r.flag(meta.AndHold) && !r.isOperator():
		return meta.NotPermitted
	case r.flag(meta.Whole) && s.kind == meta.TypeFile && (r.Size != s.size || r.Digest != s.digest):
		return meta.VersionMismatch
	}
	return meta.OK
}

// finish has their effects, on S at its new place. It has just been stamped, and so is not settled.
func (r *request) finish(s *inode) {
	if r.flag(meta.Whole) && s.member {
		s.state = closed
	}
	if r.flag(meta.AndRetain) {
		s.node = r.retained(s)
	}
	if r.flag(meta.AndHold) {
		s.node = r.held(s)
	}
	r.save(s)
}

// followMove takes an inode with the place that it has left.
func (r *request) followMove(i *inode, to place) {
	r.anchorAll(&i.node, to)
	r.arrive(i.number, to)
	if i.isDirectory() && i.directory.number != to.directory.number {
		r.recordMove(i.number)
	}
}

func (r *request) announceMove(i *inode, to place) {
	r.announce(meta.EventMovedFrom, i)
	r.announce(meta.EventMovedTo, &inode{i.node, to})
}

func (r *request) recordMoving(was, is *inode) {
	r.record(meta.EventMovedFrom, was, nil)
	r.record(meta.EventMovedTo, &inode{was.node, is.place}, &is.node)
}

// checkRename is the rest of the table, for an S and a T that differ. There may be no T.
func (r *request) checkRename(s, t *inode, target place) meta.Code {
	exchanges := r.flag(meta.Exchange)
	replaces := t != nil && !exchanges
	crosses := s.directory.number != target.directory.number
	carries := func(test func(*inode) bool) bool { return crosses && (test(s) || exchanges && test(t)) }
	unwritableDirectory := func(i *inode) bool { return i.isDirectory() && !r.may(writeBit, i) }
	switch {
	case s.isOnWayOf(target):
		return meta.Invalid
	case exchanges && t.isOnWayOf(s.place):
		return meta.Invalid
	case replaces && t.isOnWayOf(s.place):
		return meta.NotEmpty
	case r.accountOf(s.place) != r.accountOf(target):
		return meta.CrossVolume
	case s.vaultNumber() != target.vaultNumber():
		return meta.CrossVolume
	case carries(r.isVolume):
		return meta.CrossVolume
	case r.checkTake(s) != meta.OK:
		return r.checkTake(s)
	case r.protectedFromMoving(s) && !r.isHidden(s, target):
		return meta.Retained
	case t == nil && !r.may(writeBit, target.directory):
		return meta.AccessDenied
	case t != nil && r.checkTake(t) != meta.OK:
		return r.checkTake(t)
	case exchanges && r.protectedFromMoving(t):
		return meta.Retained
	case replaces && r.protectedFromRemoval(t):
		return meta.Retained
	case replaces && s.isDirectory() && !t.isDirectory():
		return meta.NotDirectory
	case replaces && t.isDirectory() && !s.isDirectory():
		return meta.IsDirectory
	case replaces && t.hasEntries():
		return meta.NotEmpty
	case carries(unwritableDirectory):
		return meta.AccessDenied
	case s.member && carries((*inode).isDirectory):
		return meta.CrossVolume
	case s.entersDefault(target) || exchanges && t.entersDefault(s.place):
		return meta.CrossVolume
	case t != nil && r.flag(meta.IfClosed) && r.hasWriter(t.number):
		return meta.Conflict
	case r.flag(meta.AndRetain):
		return r.checkTerm(s)
	}
	return meta.OK
}

func (r *request) isHidden(s *inode, target place) bool {
	return r.flag(meta.Hidden) && r.isOperator() && s.directory.number == meta.Root && target.directory.number == meta.Root
}

func (r *request) targetGuardFails(t *inode) bool {
	if t == nil {
		t = new(inode)
	}
	return r.IfTarget != 0 && r.IfTarget != t.number || r.IfTargetVersion != 0 && r.IfTargetVersion != t.version
}

func (i *inode) isOnWayOf(p place) bool {
	return slices.ContainsFunc(p.way(), func(d *inode) bool { return d.number == i.number })
}
