package model

import (
	"cmp"
	"encoding/binary"

	"ledgerline/meta"
)

// Sessions, handles and leases (§7).

func (r *request) deadline(ttlMillis uint32) uint64 {
	return r.round.LeaseTime + uint64(ttlMillis) + meta.GraceMillis
}

func (r *request) ownSession() (session, meta.Code) {
	s, ok := r.session(r.Session)
	return s, cmp.Or(failIf(!ok, meta.SessionEnded), failIf(s.name != r.Caller.Name, meta.AccessDenied))
}

func (r *request) ownLease() (lease, meta.Code) {
	l, ok := r.lease(r.Lease)
	return l, failIf(!ok || l.session != r.Session, meta.LeaseLost)
}

func (r *request) openSession() meta.Code {
	if r.tableSize[sessionTable] >= meta.MaxSessions {
		return meta.NoSpace
	}
	r.draw()
	r.put(key(sessionTable, r.number), session{name: r.Caller.Name, ttlMillis: r.TTL, deadline: r.deadline(r.TTL)}.encode())
	r.reply = r.reply.byte(tagSession).uint(r.number)
	return meta.OK
}

func (r *request) keepAlive() meta.Code {
	s, _ := r.session(r.Session)
	s.deadline = r.deadline(s.ttlMillis)
	r.put(key(sessionTable, r.Session), s.encode())
	return meta.OK
}

func (r *request) closeSession() meta.Code {
	r.endSession(r.Session)
	return meta.OK
}

func (m *machine) endSession(number uint64) {
	for _, held := range append(m.leaseKeys(number), m.keys(key(retryTable, number))...) {
		m.delete(held)
	}
	m.delete(key(sessionTable, number))
	for _, held := range m.keys(key(handleTable, number)) {
		m.closeHandle(held)
	}
}

func (m *machine) closeHandle(handleKey string) {
	value, _ := m.get(handleKey)
	m.delete(handleKey)
	if i := m.inode(decodeHandle(value).inode); i.Nlink == 0 && m.inodeHandles[i.Inode] == 0 {
		m.destroy(i)
	}
}

func (r *request) grantable(i *inode) meta.Code {
	exclusive := r.LeaseMode == meta.Exclusive
	return cmp.Or(
		onlyIf(!exclusive, r.need(read, i)),
		onlyIf(exclusive, r.need(write, i)),
		failIf(r.inodeExclusive[i.Inode] > 0 || exclusive && r.inodeLeases[i.Inode] > 0, meta.Conflict),
		r.roomForLease(),
	)
}

func (r *request) roomForLease() meta.Code {
	return failIf(r.sessionLeases[r.Session] >= meta.MaxPerSession || r.tableSize[leaseTable] >= meta.MaxLeases, meta.NoSpace)
}

// wantedLease returns the ordinary lease that the request describes.
func (r *request) wantedLease(i *inode) lease {
	return lease{inode: i.Inode, session: r.Session, mode: r.LeaseMode, deadline: r.deadline(r.TTL)}
}

func (r *request) grant(l lease) {
	r.draw()
	r.put(key(leaseTable, r.number), l.encode())
	r.replyLease(r.number, l)
}

func (r *request) replyLease(number uint64, l lease) {
	r.reply = r.reply.byte(tagLease).uint(number).uint(l.inode).byte(byte(l.mode)).uint(l.deadline)
}

func (r *request) open() meta.Code {
	s, code := r.guardedSubject()
	if code != meta.OK {
		return code
	}
	i, reading, writing := s.inode, r.Access&meta.Read != 0, r.Access&meta.Write != 0
	if code := cmp.Or(
		onlyIf(!r.has(meta.Created) || !r.owns(i), cmp.Or(onlyIf(reading, r.need(read, i)), onlyIf(writing, r.need(write, i)))),
		onlyIf(writing, cmp.Or(failIf(isDirectory(i), meta.IsDirectory), r.unlocked(i))),
		failIf(r.sessionHandles[r.Session] >= meta.MaxPerSession || r.tableSize[handleTable] >= meta.MaxHandles, meta.NoSpace),
		onlyIf(r.LeaseMode != 0, r.grantable(i)),
	); code != meta.OK {
		return code
	}
	number := r.unusedHandle()
	r.put(handleKey(r.Session, number), handle{i.Inode, r.Access}.encode())
	r.replyAttr(i)
	r.reply = r.reply.byte(tagHandle).be64(number)
	if r.LeaseMode != 0 {
		r.grant(r.wantedLease(i))
	}
	return meta.OK
}

func (r *request) unusedHandle() uint64 {
	for k := uint32(0); ; k++ {
		random := r.random(k)
		number := binary.BigEndian.Uint64(random[:])
		if _, taken := r.get(handleKey(r.Session, number)); number != 0 && !taken {
			return number
		}
	}
}

func (r *request) close() meta.Code {
	held := handleKey(r.Session, r.Handle)
	if _, ok := r.get(held); !ok {
		return meta.BadHandle
	}
	r.closeHandle(held)
	if _, code := r.ownLease(); code == meta.OK {
		r.delete(key(leaseTable, r.Lease))
	}
	return meta.OK
}

func (r *request) nonce() meta.Code {
	random := r.random(0)
	r.reply = r.reply.byte(tagValue).bytes(string(random[:]))
	return meta.OK
}

func (r *request) acquire() meta.Code {
	s, code := r.guardedSubject()
	if code != meta.OK {
		return code
	}
	if r.Space != 0 {
		return r.lock(s)
	}
	if code = r.grantable(s.inode); code == meta.OK {
		r.grant(r.wantedLease(s.inode))
	}
	return code
}

func (r *request) renew() meta.Code {
	l, code := r.ownLease()
	if code == meta.OK {
		l.deadline = max(l.deadline, r.deadline(r.TTL))
		r.put(key(leaseTable, r.Lease), l.encode())
		r.replyLease(r.Lease, l)
	}
	return code
}

func (r *request) release() meta.Code {
	_, code := r.ownLease()
	if code == meta.OK {
		r.delete(key(leaseTable, r.Lease))
	}
	return code
}

func (r *request) getLease() meta.Code {
	if r.Space != 0 {
		return r.testLock()
	}
	l, ok := r.lease(r.Lease)
	r.reply = r.reply.byte(tagSession).uint(l.session)
	r.replyLease(r.Lease, l)
	return failIf(!ok, meta.LeaseLost)
}
