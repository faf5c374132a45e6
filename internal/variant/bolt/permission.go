package bolt

import (
	"slices"

	"ledgerline/meta"
)

// What a caller may do, as the bits of one class of a mode.
const (
	mayRead   = 4
	mayWrite  = 2
	maySearch = 1
	mayList   = mayRead | maySearch
)

type permissions struct{ mode, uid, gid uint32 }

func (r *reader) isSuperuser() bool { return r.call.Caller.UID == 0 }

// isPrivileged reports whether the caller is both an administrator and the superuser.
func (r *reader) isPrivileged() bool { return r.call.Caller.Admin && r.isSuperuser() }

func (r *reader) inGroup(gid uint32) bool {
	return r.call.Caller.GID == gid || slices.Contains(r.call.Caller.Groups, gid)
}

func (r *reader) owns(n *node) bool { return r.isSuperuser() || r.call.Caller.UID == n.uid }

func (r *reader) may(wanted uint32, p permissions) bool {
	switch {
	case r.isSuperuser():
		return true
	case r.call.Caller.UID == p.uid:
		return p.mode>>6&wanted == wanted
	case r.inGroup(p.gid):
		return p.mode>>3&wanted == wanted
	}
	return p.mode&wanted == wanted
}

// grantedMode returns mode, less setgid if the caller may not give it for gid.
func (r *reader) grantedMode(mode, gid uint32) uint32 {
	if r.isSuperuser() || r.inGroup(gid) {
		return mode
	}
	return mode &^ modeSetgid
}

func (r *reader) hasFlag(flag meta.Flags) bool { return r.call.Flags&flag != 0 }

// passesGuard reports whether an inode is the one that the call is conditional on.
func (r *reader) passesGuard(n *node) bool {
	return (r.call.IfInode == 0 || r.call.IfInode == n.number) &&
		(r.call.IfVersion == 0 || r.call.IfVersion == n.decode().version)
}

// checkRemovable checks that the caller may take child's entry out of dir.
func (m *machine) checkRemovable(dir *node, child *inode) meta.Code {
	switch {
	case !m.may(mayWrite, dir.permissions):
		return meta.AccessDenied
	case dir.mode&modeSticky != 0 && !m.owns(dir) && !m.owns(&child.node):
		return meta.NotPermitted
	case m.isLocked(child):
		return meta.Retained
	}
	return meta.OK
}
