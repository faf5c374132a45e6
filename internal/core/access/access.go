// Package access is the rule of spec/SPEC.md §4, for the clients and gateways that judge a mode themselves.
// It is not in meta, since variants that shared it could all be wrong together.
package access

import (
	"slices"

	"ledgerline/meta"
)

// These rights are the bits of one class of a mode, and also those of access(2).
const (
	Read   = 4
	Write  = 2
	Search = 1
)

// May reports whether a user has all of some rights to an inode. Only one class of the mode applies, even if another gives more.
func May(user meta.User, attr *meta.Attr, rights uint32) bool {
	switch {
	case user.UID == 0:
		return true
	case user.UID == attr.UID:
		rights <<= 6
	case InGroup(user, attr.GID):
		rights <<= 3
	}
	return attr.Mode&rights == rights
}

// InGroup reports whether a group is a user's own, or among her further ones. The superuser is no exception.
func InGroup(user meta.User, gid uint32) bool {
	return user.GID == gid || slices.Contains(user.Groups, gid)
}

// Owns reports whether a user is an inode's owner, or the superuser.
func Owns(user meta.User, attr *meta.Attr) bool {
	return user.UID == 0 || user.UID == attr.UID
}
