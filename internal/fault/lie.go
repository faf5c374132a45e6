package fault

import (
	"encoding/binary"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// The tables of spec/SPEC.md §2, and a section of §6.
const (
	directoryTable = 'd'
	entryTable     = 'e'
	globalsTable   = 'g'
	leaseTable     = 'l'
	sharedTable    = 'n'
	orphanTable    = 'o'
	backlinkTable  = 'p'
	sessionTable   = 's'

	attrSection = 1
)

// anybodyWrites is the bit of a mode that a lie turns over. It is in the first
// byte, so what is altered keeps its length, and is what a variant could have made.
const anybodyWrites = 0o002

// nodeIn returns the inode whose node a change puts, and where in the value its mode begins.
func nodeIn(c record.Change) (inode uint64, modeAt int, ok bool) {
	const stub = 0
	table := c.Key[0]
	holdsNodes := table == directoryTable || table == entryTable || table == sharedTable || table == orphanTable
	if !holdsNodes || c.Deleted || c.Value[0] == stub {
		return 0, 0, false
	}
	_, partsBytes := binary.Uvarint(c.Value[1:])
	inode, inodeBytes := binary.Uvarint(c.Value[1+partsBytes:])
	_, versionBytes := binary.Uvarint(c.Value[1+partsBytes+inodeBytes:])
	return inode, 1 + partsBytes + inodeBytes + versionBytes, true
}

// falsifyReply makes the reply that begins at replies[start] wrong.
func falsifyReply(replies []byte, start int) []byte {
	reply := replies[start:]
	if len(reply) > 2 && reply[1] == attrSection {
		_, inodeBytes := binary.Uvarint(reply[2:])
		_, lengthBytes := binary.Uvarint(reply[2+inodeBytes:])
		attributes := reply[2+inodeBytes+lengthBytes:]
		attributes[1] ^= anybodyWrites
		return replies
	}
	if meta.Code(reply[0]) == meta.AccessDenied {
		return append(replies[:start], byte(meta.NotFound))
	}
	return append(replies[:start], byte(meta.AccessDenied))
}

// falsifyChanges alters the nodes in a batch, and reports whether it had any.
func falsifyChanges(changes record.Batch) (altered bool) {
	for c := range changes.All() {
		if _, modeAt, ok := nodeIn(c); ok {
			c.Value[modeAt] ^= anybodyWrites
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
	// A session that has ended has no deadline.
	deadline := next()
	return variant.Timer{ID: binary.BigEndian.Uint64(c.Key[1:]), Deadline: deadline}, deadline != 0
}
