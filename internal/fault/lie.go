package fault

import (
	"encoding/binary"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// The tables of spec/SPEC.md §2, and a section of §4.
const (
	globalsTable = 'g'
	inodeTable   = 'i'
	leaseTable   = 'l'
	sessionTable = 's'

	attrSection = 1
)

// falsifyInode turns over the bit that lets anybody write. The record keeps
// its length, and stays one that a variant could have made.
func falsifyInode(inode []byte) { inode[1] ^= 0o002 }

// falsifyReply makes the reply that begins at replies[start] wrong.
func falsifyReply(replies []byte, start int) []byte {
	reply := replies[start:]
	if len(reply) > 2 && reply[1] == attrSection {
		_, inodeBytes := binary.Uvarint(reply[2:])
		_, lengthBytes := binary.Uvarint(reply[2+inodeBytes:])
		falsifyInode(reply[2+inodeBytes+lengthBytes:])
		return replies
	}
	if meta.Code(reply[0]) == meta.AccessDenied {
		return append(replies[:start], byte(meta.NotFound))
	}
	return append(replies[:start], byte(meta.AccessDenied))
}

// falsifyChanges alters the inodes in a batch, and reports whether it had any.
func falsifyChanges(changes record.Batch) (altered bool) {
	for c := range changes.All() {
		if c.Key[0] == inodeTable && !c.Deleted {
			falsifyInode(c.Value)
			altered = true
		}
	}
	return altered
}

// timerIn returns the timer of a lease or session record that c puts.
func timerIn(c record.Change) (timer variant.Timer, ok bool) {
	rest := c.Value
	next := func() uint64 {
		v, n := binary.Uvarint(rest)
		rest = rest[n:]
		return v
	}
	switch {
	case c.Deleted:
		return timer, false
	case c.Key[0] == leaseTable:
		next() // inode
		next() // session
		next() // mode
	case c.Key[0] == sessionTable:
		nameBytes := next()
		rest = rest[nameBytes:]
		next() // TTL
	default:
		return timer, false
	}
	return variant.Timer{ID: binary.BigEndian.Uint64(c.Key[1:]), Deadline: next()}, true
}
