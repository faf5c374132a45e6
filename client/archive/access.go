package archive

import (
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

// This file keeps a copy closed to all whom its original keeps out.

// filling is what the owner of a directory needs in order to fill it.
const filling = 0o700

// modeFor returns the mode of a copy that may have another owner or group. Setuid and setgid would lend their rights.
// Under another group, anybody may have passed between the group and the others, so each gets only what both had.
// But a group with the number of a user is by convention hers alone, so its rights open her file to nobody.
func modeFor(original *meta.Attr, uid, gid uint32) uint32 {
	mode := original.Mode
	if original.Type != meta.TypeDirectory && uid != original.UID {
		mode &^= unix.S_ISUID
	}
	if gid == original.GID {
		return mode
	}
	if original.Type != meta.TypeDirectory {
		mode &^= unix.S_ISGID
	}
	both := mode >> 3 & mode & 7
	if gid == uid && uid != 0 {
		return mode&^0o7 | both
	}
	return mode&^0o77 | both<<3 | both
}

// closedFor returns the mode and owner under which a directory that exists shows its entries to nobody whom the original
// keeps out. Only root fills another's directory so, and takes it for that time.
func closedFor(original, found *meta.Attr, isRoot bool) (mode, uid uint32) {
	barred := seeing &^ modeFor(original, found.UID, found.GID)
	if isRoot && barred != 0 && found.UID != original.UID {
		return found.Mode &^ barred, 0
	}
	return found.Mode &^ barred, found.UID
}

// modeWithout returns a mode that gives nobody more than an ACL did. The mode's group bits are the ACL's
// mask, and a user or group that it names may have been refused what the others may do.
func modeWithout(acl []byte, mode uint32) uint32 {
	const namedUser, owningGroup, namedGroup = 0x02, 0x04, 0x08
	mask := mode >> 3 & 7
	group, others := mask, mode&7
	for entry := range slices.Chunk(acl[min(4, len(acl)):], 8) {
		if len(entry) < 8 {
			break
		}
		allowed := uint32(binary.LittleEndian.Uint16(entry[2:])) & mask
		switch binary.LittleEndian.Uint16(entry) {
		case namedUser:
			group, others = group&allowed, others&allowed
		case owningGroup:
			group &= allowed
		case namedGroup:
			others &= allowed
		}
	}
	return mode&^0o77 | group<<3 | others
}
