package rules

import (
	"crypto/sha256"
	"encoding/binary"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/meta"
)

func (c Clock) deadlineFor(ttlMillis uint64) uint64 {
	return c.LeaseTime + ttlMillis + meta.GraceMillis
}

func (r *request) random(k uint32) [sha256.Size]byte {
	var input [40]byte
	copy(input[:], r.seed[:])
	binary.BigEndian.PutUint32(input[32:], uint32(r.position))
	binary.BigEndian.PutUint32(input[36:], k)
	return sha256.Sum256(input[:])
}

func (r *request) nonce() {
	nonce := r.random(0)
	r.replyValue(nonce[:])
}

func (r *request) openSession() {
	r.refuse(meta.NoSpace, r.isOutOf(live.Sessions))
	if r.refused() {
		return
	}
	ttl := uint64(r.TTL)
	r.Put(layout.Sessions.Of(r.number()), layout.Session{Name: []byte(r.Caller.Name), TTL: ttl, Deadline: r.deadlineFor(ttl)}.Encode())
	r.replyNumber(sessionTag, r.number())
}

func (r *request) amendSession(number uint64, change func(*layout.Session)) {
	key := layout.Sessions.Of(number)
	session := layout.ParseSession(r.Must(key))
	change(&session)
	r.Put(key, session.Encode())
}

func endSession(session *layout.Session) {
	session.TTL = 0
	session.Deadline = 0
}

func (r *request) keepAlive() {
	r.amendSession(r.Session, func(session *layout.Session) {
		session.Deadline = max(session.Deadline, r.deadlineFor(session.TTL))
	})
}

func (r *request) closeSession() { r.amendSession(r.Session, endSession) }

func (r *request) open() {
	subject := r.guardedSubject()
	if subject == nil {
		return
	}
	reads := r.Access&meta.Read != 0
	writes := r.Access&meta.Write != 0
	barred := reads && !r.may(toRead, subject.Access) || writes && !r.may(toWrite, subject.Access)
	r.refuse(meta.AccessDenied, barred && !(r.has(meta.Created) && r.owns(subject.Access) && !r.isSealed(subject)))
	r.refuse(meta.IsDirectory, writes && subject.IsDirectory())
	r.refuse(meta.Retained, writes && r.isProtectedFromChange(subject))
	if writes && subject.IsMember {
		r.refuseUnclosed(subject)
	}
	r.refuse(meta.NoSpace, r.isOutOf(live.Handles))
	if r.LeaseMode != 0 {
		r.refuseUngrantable(subject)
	}
	if r.refused() {
		return
	}
	subject.gainsWriter = writes
	if r.audited && subject.Type == meta.TypeFile {
		r.record(meta.EventOpened, subject, subject.place)
	}
	r.replyAttr(subject)
	r.grantHandle(subject)
}

// grantHandle has the effects of Open, and adds their sections to the reply.
func (r *request) grantHandle(i *inode) {
	handle := layout.Handle{Inode: i.Inode, Access: r.Access}
	if r.Access&meta.Write != 0 && i.IsMember {
		handle.Access |= layout.Depositing
	}
	if r.Op == meta.OpCreate {
		handle.Access |= layout.Creating
	}
	if !i.IsDirectory() {
		handle.Place = i.plain()
	}
	key := r.unusedHandle()
	r.Put(key, handle.Encode())
	r.reply = binary.BigEndian.AppendUint64(r.reply.Byte(handleTag), key.Minor)
	if r.LeaseMode != 0 {
		r.grant(layout.Lease{Inode: i.Inode})
	}
}

func (r *request) unusedHandle() layout.Key {
	for k := uint32(0); ; k++ {
		drawn := r.random(k)
		key := layout.Handles.Pair(r.Session, binary.BigEndian.Uint64(drawn[:]))
		isTaken := r.Unusually(func(t *live.Tables) bool { return t.Get(key) != nil })
		if key.Minor != 0 && !isTaken {
			return key
		}
	}
}

func (r *request) close() {
	key := layout.Handles.Pair(r.Session, r.Handle)
	r.refuse(meta.BadHandle, r.Get(key) == nil)
	if !r.refused() && r.has(meta.AndSet) {
		r.setAttr()
	}
	if r.refused() {
		return
	}
	r.closeHandle(key, r.stampClosed)
	if r.Lease != 0 && r.holdsLease() {
		r.Delete(layout.Leases.Of(r.Lease))
	}
}

// stampClosed stamps a deposit that a writer closes, and notes it as finished if that is its last.
func (r *request) stampClosed(file *layout.Node) {
	r.stamp(file)
	number := file.Inode
	if file.State == layout.Plain && !r.Unusually(func(t *live.Tables) bool { return t.WritersOn(number) > 1 }) {
		file.State = layout.Closed
	}
}

// costOfReading is what a purge pays for closing a handle whose inode it must read.
const costOfReading = 8

// closeHandle closes a handle, stamps its file with the given function if it must, and returns what that costs a purge.
func (r *request) closeHandle(key layout.Key, stamp func(*layout.Node)) (cost int) {
	handle := r.Must(key)
	number, access := layout.ParseHandleHead(handle)
	orphan := r.Get(layout.Orphans.Of(number))
	r.Delete(key)
	switch {
	case orphan != nil && r.isOpenMoreThan(1, number):
		return costOfReading
	case orphan != nil:
		node := layout.ParseNode(orphan)
		r.Delete(layout.Orphans.Of(number))
		r.charge.Account = node.Account
		r.destroy(layout.Trashed{Kind: meta.Destroyed, Account: node.Account, UID: node.UID, Time: r.Now}, &node, layout.Place{})
		return costOfReading + int(node.LargeXattrs)
	case access&layout.Depositing == 0:
		return 1
	}
	b := r.takeBearings(number, layout.ParseHandle(handle).Place)
	file := layout.ParseNode(r.nodeAt(b))
	if file.State != layout.Fixed {
		about := topic{number: number, formerVersion: file.Version}
		stamp(&file)
		if r.isLogOn() && !r.has(meta.AndSet) {
			r.recordPlain(meta.EventClosed, about)
		}
		r.Put(homeKey(&file, b.at), file.Encode())
	}
	return costOfReading
}
