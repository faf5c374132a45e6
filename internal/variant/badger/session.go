package badger

import (
	"cmp"
	"encoding/binary"
	"slices"
	"unique"

	"ledgerline/meta"
)

// sessions is the whole of the session, retry, handle and lease tables.
type sessions struct {
	byNumber table[*session]
	ordered  skipList[*session] // for the purge
	leases   table[lease]
	// leased and opened have an element for just the inodes with an ordinary lease or a handle.
	leased table[leaseCount]
	opened table[handleCount]
	// locks has just the leases that have a space.
	locks shelves

	retries, handles int
}

type session struct {
	number  uint64
	name    unique.Handle[string] // shared, so that it is near the processor
	floor   uint64
	retries []retry  // by slot, ascending
	leases  []uint64 // ascending
	handles map[uint64]handle
	ttl     uint32
	alarm
}

type retry struct {
	id, leaseTime uint64
	reply         []byte
}

// findRetry returns the place of the record in the slot of a request ID.
func (s *session) findRetry(id uint64) (i int, found bool) {
	return slices.BinarySearchFunc(s.retries, id%meta.RetrySlots, func(r retry, slot uint64) int {
		return cmp.Compare(r.id%meta.RetrySlots, slot)
	})
}

// of returns the call's session, if it is the caller's.
func (t *sessions) of(c *meta.Call) (*session, meta.Code) {
	s := t.byNumber.get(c.Session)
	if s == nil {
		return nil, meta.SessionEnded
	}
	return s, unless(s.name.Value() == c.Caller.Name, meta.AccessDenied)
}

func (t *sessions) add(s *session) {
	*t.byNumber.add(s.number) = s
	t.ordered.insert(&skipNode[*session]{value: s, skipKey: skipKey{number: s.number}})
}

// writeOnce runs a write unless its slot forbids that, and keeps the reply (§4).
func (m *machine) writeOnce(c *meta.Call, s *session, start int) {
	i, found := s.findRetry(c.ID)
	switch {
	case found && s.retries[i].id == c.ID:
		m.out.Replies = append(m.endReply(start, meta.OK)[:start], s.retries[i].reply...)
		return
	case found && s.retries[i].id > c.ID || c.ID <= s.floor:
		m.out.Replies = m.endReply(start, meta.StaleRequest)
		return
	case !found && m.sessions.retries >= meta.MaxRetries:
		m.out.Replies = m.endReply(start, meta.Overloaded)
		return
	case !found:
		s.retries = slices.Insert(s.retries, i, retry{})
		m.sessions.retries++
	}
	m.out.Replies = m.endReply(start, m.operate(c, s))
	r := &s.retries[i]
	*r = retry{c.ID, m.round.LeaseTime, append(r.reply[:0], m.out.Replies[start:]...)}
	m.value = append(m.value[:0].uint(r.id).uint(r.leaseTime), r.reply...)
	m.out.Changes.Put(m.retryKey(s, r), m.value)
}

func (m *machine) retryKey(s *session, r *retry) []byte {
	return m.keyOf(retryTable, s.number, "").be16(uint16(r.id % meta.RetrySlots))
}

func (m *machine) deadline(ttlMillis uint32) uint64 {
	return m.round.LeaseTime + uint64(ttlMillis) + meta.GraceMillis
}

func (m *machine) putSession(s *session) {
	m.value = m.value[:0].string(s.name.Value()).uint(uint64(s.ttl)).uint(s.deadline).uint(s.floor)
	m.out.Changes.Put(m.keyOf(sessionTable, s.number, ""), m.value)
}

func (m *machine) openSession(c *meta.Call) meta.Code {
	if m.sessions.byNumber.count >= meta.MaxSessions {
		return meta.NoSpace
	}
	s := &session{number: m.draw(), name: unique.Make(c.Caller.Name), ttl: c.TTL, alarm: alarm{deadline: m.deadline(c.TTL)}}
	m.sessions.add(s)
	m.timers.calendar.add(s.number, s.deadline)
	m.putSession(s)
	m.reply = m.reply.byte(sessionTag).uint(s.number)
	return meta.OK
}

func (m *machine) keepAlive(s *session) {
	m.timers.move(s.number, &s.alarm, m.deadline(s.ttl))
	m.putSession(s)
}

func (m *machine) endSession(s *session) {
	for _, number := range s.leases {
		m.deleteLease(number)
	}
	for i := range s.retries {
		m.out.Changes.Delete(m.retryKey(s, &s.retries[i]))
	}
	m.sessions.retries -= len(s.retries)
	for number := range s.handles {
		m.closeHandle(s, number)
	}
	m.sessions.byNumber.remove(s.number)
	m.sessions.ordered.remove(skipKey{number: s.number})
	m.out.Changes.Delete(m.keyOf(sessionTable, s.number, ""))
}

type handle struct {
	inode  uint64
	access meta.Access
}

type handleCount struct {
	handles uint32
	// linked is set only if the inode is known to have a name, so that closing
	// its last handle need not read it.
	linked bool
}

func (t *sessions) addHandle(s *session, number uint64, h handle, linked bool) {
	if s.handles == nil {
		s.handles = map[uint64]handle{}
	}
	s.handles[number] = h
	count := t.opened.add(h.inode)
	*count = handleCount{count.handles + 1, linked}
	t.handles++
}

// keepOrphan reports whether a handle keeps an inode that has lost its last name.
func (t *sessions) keepOrphan(inode uint64) bool {
	count := t.opened.find(inode)
	if count != nil {
		count.linked = false
	}
	return count != nil
}

func (m *machine) checkOpen(c *meta.Call, s *session, n *inode) meta.Code {
	reads, writes := c.Access&meta.Read != 0, c.Access&meta.Write != 0
	exempt := c.Flags&meta.Created != 0 && n.ownedBy(&c.Caller)
	switch {
	case !exempt && (reads && !n.allow(&c.Caller, mayRead) || writes && !n.allow(&c.Caller, mayWrite)):
		return meta.AccessDenied
	case writes && n.isDirectory():
		return meta.IsDirectory
	case writes && m.isLocked(c, n):
		return meta.Retained
	case len(s.handles) >= meta.MaxPerSession || m.sessions.handles >= meta.MaxHandles:
		return meta.NoSpace
	case c.LeaseMode != 0:
		return m.sessions.checkGrantable(c, s, n)
	}
	return meta.OK
}

func (m *machine) open(c *meta.Call, s *session) meta.Code {
	var file subject
	if code := m.findGuarded(&file, c); code != meta.OK {
		return code
	}
	if code := m.checkOpen(c, s, &file.inode); code != meta.OK {
		return code
	}
	number := m.freeHandle(s)
	m.sessions.addHandle(s, number, handle{file.number, c.Access}, file.nlink > 0)
	m.value = m.value[:0].uint(file.number).byte(byte(c.Access))
	m.out.Changes.Put(m.keyOf(handleTable, s.number, "").be64(number), m.value)
	m.replyAttr(&file.inode)
	m.reply = m.reply.byte(handleTag).be64(number)
	if c.LeaseMode != 0 {
		m.grant(c, s, file.number)
	}
	return meta.OK
}

func (m *machine) freeHandle(s *session) uint64 {
	for k := uint32(0); ; k++ {
		random := m.random(k)
		number := binary.BigEndian.Uint64(random[:])
		if _, taken := s.handles[number]; number != 0 && !taken {
			return number
		}
	}
}

func (m *machine) close(c *meta.Call, s *session) meta.Code {
	if _, found := s.handles[c.Handle]; !found {
		return meta.BadHandle
	}
	m.closeHandle(s, c.Handle)
	m.release(c, s) // Close ignores a lease that is lost.
	return meta.OK
}

func (m *machine) closeHandle(s *session, number uint64) {
	file := s.handles[number].inode
	delete(s.handles, number)
	m.sessions.handles--
	m.out.Changes.Delete(m.keyOf(handleTable, s.number, "").be64(number))
	count := m.sessions.opened.find(file)
	if count.handles--; count.handles > 0 {
		return
	}
	linked := count.linked
	m.sessions.opened.remove(file)
	var n inode
	if !linked && m.loadRequired(&n, file) && n.nlink == 0 {
		m.destroy(&n)
	}
}
