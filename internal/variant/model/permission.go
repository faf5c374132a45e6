package model

import (
	"slices"

	"ledgerline/meta"
)

// The bits of a mode.
const (
	searchBit      = 1
	writeBit       = 2
	readBit        = 4
	groupSearchBit = 0o0010
	stickyBit      = 0o1000
	setgidBit      = 0o2000
	setuidBit      = 0o4000
)

func inGroup(user meta.User, gid uint32) bool {
	return user.GID == gid || slices.Contains(user.Groups, gid)
}

// may reports whether a user has all of these permissions (§4).
func may(user meta.User, bits uint32, i *inode) bool {
	switch {
	case user.UID == 0:
		return true
	case user.UID == i.uid:
		return i.mode>>6&bits == bits
	case inGroup(user, i.gid):
		return i.mode>>3&bits == bits
	}
	return i.mode&bits == bits
}

func (r *request) may(bits uint32, i *inode) bool { return may(r.Caller.User, bits, i) }
func (r *request) isSuperuser() bool              { return r.Caller.UID == 0 }
func (r *request) isOperator() bool               { return r.isSuperuser() && r.Caller.Admin }
func (r *request) owns(i *inode) bool             { return r.isSuperuser() || r.Caller.UID == i.uid }

// permittedMode takes setgid from a mode that the caller gives to an inode of another group.
func (r *request) permittedMode(mode, gid uint32) uint32 {
	if r.isSuperuser() || inGroup(r.Caller.User, gid) {
		return mode
	}
	return mode &^ setgidBit
}

// checkTake is the refusal "may not take the entry" of §8.
func (r *request) checkTake(i *inode) meta.Code {
	switch {
	case !r.may(writeBit, i.directory):
		return meta.AccessDenied
	case i.directory.mode&stickyBit != 0 && !r.owns(i.directory) && !r.owns(i):
		return meta.NotPermitted
	case r.isVolume(i) && !r.isOperator():
		return meta.NotPermitted
	case i.isForward() && !r.isOperator():
		return meta.NotPermitted
	case i.isForward() && r.Cursor != 0 && i.version >= r.Cursor:
		return meta.VersionMismatch
	}
	return meta.OK
}

// isPlanted reports whether a symlink is one that any stranger can have left in the caller's way (§5).
func (r *request) isPlanted(link *inode) bool {
	isPublic := link.directory.mode&(stickyBit|writeBit) == stickyBit|writeBit
	return isPublic && link.uid != r.Caller.UID && link.uid != link.directory.uid
}

func (i *inode) isForward() bool {
	return i.kind == meta.TypeSymlink && i.directory.number == meta.Root && meta.IsForwardTarget(i.target)
}

// seesContents reports whether attributes show the caller an inode's digest and locator (§6).
// Whoever may run a program needs them too.
func (r *request) seesContents(i *inode) bool {
	mayLoad := r.may(readBit, i) || r.may(searchBit, i)
	return r.Caller.Admin || mayLoad || r.owns(i) && !r.isSealed(i) || r.accessByHandle(i)&meta.Read != 0
}

func (r *request) seesXattr(name string) bool {
	return r.isSuperuser() || !meta.IsTrustedXattr(name)
}
