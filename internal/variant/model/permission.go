package model

import (
	"cmp"
	"slices"

	"ledgerline/meta"
)

// The bits of a mode (§5).
const (
	search = 1
	write  = 2
	read   = 4

	groupSearch = 0o0010
	sticky      = 0o1000
	setgid      = 0o2000
	setuid      = 0o4000
)

func isDirectory(i *inode) bool { return i != nil && i.Type == meta.TypeDirectory }

func (r *request) superuser() bool { return r.Caller.UID == 0 }

func (r *request) inGroup(gid uint32) bool {
	return r.Caller.GID == gid || slices.Contains(r.Caller.Groups, gid)
}

func (r *request) owns(i *inode) bool { return r.superuser() || r.Caller.UID == i.UID }

// may reports whether the caller has all of the wanted bits.
func (r *request) may(wanted uint32, i *inode) bool {
	class := i.Mode
	switch {
	case r.superuser():
		return true
	case r.Caller.UID == i.UID:
		class >>= 6
	case r.inGroup(i.GID):
		class >>= 3
	}
	return class&wanted == wanted
}

func (r *request) need(wanted uint32, i *inode) meta.Code {
	return failIf(!r.may(wanted, i), meta.AccessDenied)
}

func (r *request) guard(i *inode) meta.Code {
	return failIf(r.IfInode != 0 && r.IfInode != i.Inode || r.IfVersion != 0 && r.IfVersion != i.Version,
		meta.VersionMismatch)
}

// retained reports whether the inode's retention binds this caller now.
func (r *request) retained(i *inode) bool {
	overrides := r.Caller.Admin && r.superuser() && r.has(meta.Override)
	return i.RetainMode != 0 && i.RetainUntil > r.round.WallTime && !(i.RetainMode == meta.Governance && overrides)
}

func (r *request) unlocked(i *inode) meta.Code {
	return failIf(len(i.Holds) > 0 || r.retained(i), meta.Retained)
}

func (r *request) removable(entry spot) meta.Code {
	return cmp.Or(
		r.need(write, entry.directory),
		failIf(entry.directory.Mode&sticky != 0 && !r.owns(entry.directory) && !r.owns(entry.inode), meta.NotPermitted),
		r.unlocked(entry.inode),
	)
}
