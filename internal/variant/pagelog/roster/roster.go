// Package roster lists leases by their session and by their inode. Each list is a ring of rows in one
// slice, and nothing holds a pointer, so the collector ignores a roster.
package roster

import (
	"iter"

	"ledgerline/internal/variant/pagelog/column"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/text"
)

// Kind is that of a list.
type Kind uint8

// Every lease is on its session's list, in the order of their numbers. One that is no lock is also on a list of its inode's.
const (
	OfSession Kind = iota
	SharedOn
	ExclusiveOn
	kinds
	// Lock stands for no list of an inode's.
	Lock = kinds
)

// Lease is what a roster knows of one.
type Lease struct {
	ID, Session, Inode uint64
	On                 Kind
	// Timer is for the caller to use.
	Timer uint32
}

// row is an index into a roster's entries. Row 0 stands for none.
type row = uint32

type entry struct {
	Lease
	// links has its neighbours in its session's ring, and then in its inode's.
	links [2]link
}

type link struct{ previous, next row }

// Roster is a set of leases.
type Roster struct {
	entries   column.Column[entry]
	firstFree row // the free rows are chained by their first link
	rows      keyed.Table
	firsts    [kinds]keyed.Table
	highest   uint64 // of any lease that was ever added
	// hints has the lease that last joined a session's list out of order. A resync brings them in ascending stretches.
	hints map[uint64]uint64
}

// New returns an empty roster.
func New(mixer *keyed.Mixer) *Roster {
	r := &Roster{rows: keyed.NewTable(mixer), hints: map[uint64]uint64{}}
	r.entries.Grow()
	for kind := range r.firsts {
		r.firsts[kind] = keyed.NewTable(mixer)
	}
	return r
}

func (r *Roster) link(at row, kind Kind) *link { return &r.entries.At(at).links[min(kind, 1)] }

// PrefetchNew starts to load what adding some leases will need, or asking for the holders of their inodes.
func (r *Roster) PrefetchNew(leases []Lease) {
	for _, l := range leases {
		r.firsts[OfSession].Prefetch(l.Session)
		r.rows.Prefetch(l.ID)
	}
	for _, l := range leases {
		text.PrefetchAt(r.link(r.firsts[OfSession].Get(l.Session), OfSession))
		r.firsts[SharedOn].Prefetch(l.Inode)
		r.firsts[ExclusiveOn].Prefetch(l.Inode)
	}
	for _, l := range leases {
		first := r.link(r.firsts[OfSession].Get(l.Session), OfSession)
		text.PrefetchAt(r.link(first.previous, OfSession))
	}
}

// PrefetchListed starts to load what removing some leases will need, when only their numbers are known.
func (r *Roster) PrefetchListed(ids []uint64) {
	for _, id := range ids {
		r.rows.Prefetch(id)
	}
	for _, id := range ids {
		text.PrefetchAt(r.entries.At(r.rows.Get(id)))
	}
	for _, id := range ids {
		e := r.entries.At(r.rows.Get(id))
		if e.ID == 0 {
			continue
		}
		r.firsts[OfSession].Prefetch(e.Session)
		if e.On != Lock {
			r.firsts[e.On].Prefetch(e.Inode)
		}
		text.PrefetchAt(r.link(e.links[0].previous, OfSession))
		text.PrefetchAt(r.link(e.links[0].next, OfSession))
	}
}

// Add lists a lease that is not listed.
func (r *Roster) Add(l Lease) {
	at := r.firstFree
	if at == 0 {
		at = r.entries.Grow()
	}
	r.firstFree = r.link(at, OfSession).next
	r.entries.At(at).Lease = l
	r.rows.Set(l.ID, at)
	r.highest = max(r.highest, l.ID)
	r.joinSession(at)
	if l.On != Lock {
		r.join(at, l.On, l.Inode, r.firsts[l.On].Get(l.Inode))
	}
}

func (r *Roster) joinSession(at row) {
	l := r.entries.At(at).Lease
	first := r.firsts[OfSession].Get(l.Session)
	// The last lease of a session is a miss of the processor's cache, which a new highest number is spared.
	if first == 0 || l.ID == r.highest || r.entries.At(r.link(first, OfSession).previous).ID < l.ID {
		r.join(at, OfSession, l.Session, first)
		return
	}
	next := r.rows.Get(r.hints[l.Session])
	if next == 0 || r.entries.At(next).Session != l.Session || r.entries.At(next).ID >= l.ID {
		next = first
	}
	for r.entries.At(next).ID < l.ID {
		next = r.link(next, OfSession).next
	}
	r.join(at, OfSession, l.Session, next)
	r.hints[l.Session] = l.ID
	if next == first {
		r.firsts[OfSession].Set(l.Session, at)
	}
}

// join puts a row before another in its ring, or makes a ring of it if that is 0.
func (r *Roster) join(at row, kind Kind, owner uint64, next row) {
	if next == 0 {
		*r.link(at, kind) = link{at, at}
		r.firsts[kind].Set(owner, at)
		return
	}
	previous := r.link(next, kind).previous
	*r.link(at, kind) = link{previous, next}
	r.link(previous, kind).next = at
	r.link(next, kind).previous = at
}

// Remove takes away a lease that is listed.
func (r *Roster) Remove(id uint64) {
	at := r.rows.Take(id)
	l := r.entries.At(at).Lease
	if r.link(at, OfSession).next == at {
		delete(r.hints, l.Session)
	}
	r.leave(at, OfSession, l.Session)
	if l.On != Lock {
		r.leave(at, l.On, l.Inode)
	}
	r.link(at, OfSession).next = r.firstFree
	r.firstFree = at
}

func (r *Roster) leave(at row, kind Kind, owner uint64) {
	neighbours := *r.link(at, kind)
	if neighbours.next == at {
		r.firsts[kind].Set(owner, 0)
		return
	}
	r.link(neighbours.previous, kind).next = neighbours.next
	r.link(neighbours.next, kind).previous = neighbours.previous
	if r.firsts[kind].Get(owner) == at {
		r.firsts[kind].Set(owner, neighbours.next)
	}
}

// Get returns a lease, or zeros if it is not listed.
func (r *Roster) Get(id uint64) Lease { return r.entries.At(r.rows.Get(id)).Lease }

// SetTimer changes that of a lease which is listed.
func (r *Roster) SetTimer(id uint64, timer uint32) { r.entries.At(r.rows.Get(id)).Timer = timer }

// First returns the lowest lease of a session, or 0.
func (r *Roster) First(session uint64) uint64 {
	return r.entries.At(r.firsts[OfSession].Get(session)).ID
}

// Holders yields the session of each lease of one kind on an inode.
func (r *Roster) Holders(kind Kind, inode uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		first := r.firsts[kind].Get(inode)
		for at := first; at != 0; {
			more := yield(r.entries.At(at).Session)
			at = r.link(at, kind).next
			if !more || at == first {
				return
			}
		}
	}
}
