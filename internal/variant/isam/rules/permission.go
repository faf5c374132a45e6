package rules

import (
	"slices"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/meta"
)

// ownership is what permission depends on (§4).
type ownership struct{ mode, uid, gid uint32 }

// right is some of the bits of one class of a mode.
type right uint32

const (
	toSearch right = 1 << iota
	toWrite
	toRead
)

const superuser = 0

func readOwnership(r *field.Reader) ownership {
	return ownership{uint32(r.Uint()), uint32(r.Uint()), uint32(r.Uint())}
}

func (o ownership) encode(w *field.Writer) {
	w.Uint(uint64(o.mode))
	w.Uint(uint64(o.uid))
	w.Uint(uint64(o.gid))
}

func (o ownership) grantsAll(wanted right) bool {
	inEachClass := uint32(wanted) * 0o111
	return o.mode&inEachClass == inEachClass
}

func (o ownership) grants(user *meta.User, wanted right) bool {
	class := o.mode
	switch {
	case user.UID == superuser || o.grantsAll(wanted):
		return true
	case user.UID == o.uid:
		class >>= 6
	case inGroup(user, o.gid):
		class >>= 3
	}
	return right(class)&wanted == wanted
}

func (o ownership) ownedBy(user *meta.User) bool { return user.UID == o.uid || user.UID == superuser }

func (o ownership) mayAdmitMoreThan(before ownership) bool {
	const groupAndOthers = 0o077
	return o.uid != before.uid || o.gid != before.gid || o.mode&^before.mode&groupAndOthers != 0
}

func inGroup(user *meta.User, gid uint32) bool {
	return user.GID == gid || slices.Contains(user.Groups, gid)
}

// withoutForeignSetgid keeps a user from giving a file the rights of another's group.
func withoutForeignSetgid(mode uint32, user *meta.User, gid uint32) uint32 {
	if user.UID == superuser || inGroup(user, gid) {
		return mode
	}
	return mode &^ setgid
}
