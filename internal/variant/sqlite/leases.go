package sqlite

import (
	"iter"

	"ledgerline/internal/record"
	"ledgerline/meta"
)

// lease is a lease's record, and a link in the list of its session's leases.
type lease struct {
	number, inode, session uint64
	mode                   meta.LeaseMode
	timer                  slot // has the deadline
	previous, next         slot
}

type leases struct {
	all      slab[lease]
	byNumber map[uint64]slot
	// byInode has the number of shared leases on an inode, or heldExclusively.
	byInode map[uint64]int32
}

const heldExclusively = -1

// link puts a lease at the head of its session's list.
func (ls *leases) link(s *session, at slot) {
	if ls.all.at(at).next = s.firstLease; s.firstLease != 0 {
		ls.all.at(s.firstLease).previous = at
	}
	s.firstLease = at
	s.leaseCount++
}

func (ls *leases) hold(inode uint64, mode meta.LeaseMode) {
	if mode == meta.Exclusive {
		ls.byInode[inode] = heldExclusively
	} else {
		ls.byInode[inode]++
	}
}

// storedLeases yields a table's leases with their deadlines.
func storedLeases(table record.Batch) iter.Seq2[lease, uint64] {
	return func(yield func(lease, uint64) bool) {
		for c := range table.All() {
			d := decoder(c.Value)
			l := lease{number: keyNumber(c.Key), inode: d.uint(), session: d.uint(), mode: meta.LeaseMode(d.byte())}
			if !yield(l, d.uint()) {
				return
			}
		}
	}
}

// The four parts of restoring the leases run side by side. They can, because a
// new slab gives out its slots in order: the leases' from 1, and their timers'
// after those of the sessions.

func (m *machine) restoreLeases(table record.Batch) {
	all, timer := &m.leases.all, slot(len(m.sessions.byNumber))
	for l := range storedLeases(table) {
		timer++
		l.timer = timer
		all.add(l)
	}
	// Short loops let the processor overlap their cache misses.
	owners := make([]*session, all.last)
	for i := range owners {
		owners[i] = m.sessions.owner(all.at(slot(i + 1)).session)
	}
	for i, s := range owners {
		m.leases.link(s, slot(i+1))
	}
}

func (m *machine) restoreLeaseTimers(table record.Batch) {
	for l, deadline := range storedLeases(table) {
		m.timers.arm(l.number, deadline)
	}
}

func (m *machine) restoreLeasesByNumber(table record.Batch) {
	m.leases.byNumber = make(map[uint64]slot, countRecords(table))
	var at slot
	for l := range storedLeases(table) {
		at++
		m.leases.byNumber[l.number] = at
	}
}

func (m *machine) restoreLeasesByInode(table record.Batch) {
	m.leases.byInode = make(map[uint64]int32, countRecords(table))
	for l := range storedLeases(table) {
		m.leases.hold(l.inode, l.mode)
	}
}

// cancelLease ends a lease otherwise than by a decision.
func (w *writer) cancelLease(at slot) {
	w.timers.cancel(w.leases.all.at(at).timer)
	w.deleteLease(at)
}

// deleteLease deletes a lease whose timer has been dealt with.
func (w *writer) deleteLease(at slot) {
	all := &w.leases.all
	l := all.at(at)
	s := w.sessions.byNumber[l.session]
	if s.leaseCount--; l.previous == 0 {
		s.firstLease = l.next
	} else {
		all.at(l.previous).next = l.next
	}
	if l.next != 0 {
		all.at(l.next).previous = l.previous
	}
	if sharers := w.leases.byInode[l.inode]; sharers > 1 {
		w.leases.byInode[l.inode] = sharers - 1
	} else {
		delete(w.leases.byInode, l.inode)
	}
	delete(w.leases.byNumber, l.number)
	w.out.Changes.Delete(w.keyOf(tableLease, l.number))
	all.remove(at)
}

// ownLease returns the lease that the call names, if it is its session's.
func (w *writer) ownLease() slot {
	if at := w.leases.byNumber[w.call.Lease]; at != 0 && w.leases.all.at(at).session == w.call.Session {
		return at
	}
	return 0
}

func (w *writer) checkGrantable(n *node) meta.Code {
	exclusive, needed := w.call.LeaseMode == meta.Exclusive, uint32(mayRead)
	if exclusive {
		needed = mayWrite
	}
	switch held := w.leases.byInode[n.number]; {
	case !n.allow(w.caller, needed):
		return meta.AccessDenied
	case held == heldExclusively || held > 0 && exclusive:
		return meta.Conflict
	case w.session.leaseCount >= meta.MaxPerSession || len(w.leases.byNumber) >= meta.MaxLeases:
		return meta.NoSpace
	}
	return meta.OK
}

func (w *writer) grant(inode uint64) {
	l := lease{number: w.draw(), inode: inode, session: w.session.number, mode: w.call.LeaseMode}
	l.timer = w.timers.arm(l.number, w.deadline(uint64(w.call.TTL)))
	at := w.leases.all.add(l)
	w.leases.byNumber[l.number] = at
	w.leases.link(w.session, at)
	w.leases.hold(inode, l.mode)
	w.putLease(&l)
}

// putLease puts a lease, and adds it to the reply.
func (w *writer) putLease(l *lease) {
	w.value = w.value[:0].uint(l.inode).uint(l.session).byte(byte(l.mode)).uint(w.timers.deadline(l.timer))
	w.out.Changes.Put(w.keyOf(tableLease, l.number), w.value)
	w.replyLease(l)
}

func (r *reader) replyLease(l *lease) {
	r.reply = r.reply.byte(tagLease).uint(l.number).uint(l.inode).byte(byte(l.mode)).uint(r.timers.deadline(l.timer))
}

func (w *writer) acquire() meta.Code {
	var in inode
	_, code := w.guardedSubject(&in)
	if code == meta.OK {
		code = w.checkGrantable(&in.node)
	}
	if code == meta.OK {
		w.grant(in.number)
	}
	return code
}

func (w *writer) renew() meta.Code {
	at := w.ownLease()
	if at == 0 {
		return meta.LeaseLost
	}
	l := w.leases.all.at(at)
	l.timer = w.timers.move(l.timer, max(w.timers.deadline(l.timer), w.deadline(uint64(w.call.TTL))))
	w.putLease(l)
	return meta.OK
}

func (w *writer) release() meta.Code {
	at := w.ownLease()
	if at == 0 {
		return meta.LeaseLost
	}
	w.cancelLease(at)
	return meta.OK
}

func (r *reader) getLease() meta.Code {
	at := r.leases.byNumber[r.call.Lease]
	if at == 0 {
		return meta.LeaseLost
	}
	l := r.leases.all.at(at)
	r.reply = r.reply.byte(tagSession).uint(l.session)
	r.replyLease(l)
	return meta.OK
}
