package live

import (
	"cmp"
	"slices"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// tenants are the handles and the ordinary leases on one inode. They are in the table while there is any.
type tenants struct {
	handles, writers, leases int32
	// soleHolder, unless 0, is the session that has all the handles. The holdings then have nothing of the inode.
	soleHolder uint64
	// chains has the first lease of each mode, or 0. The others follow in no order.
	chains [meta.Exclusive]uint64
}

func (on *tenants) chain(mode meta.LeaseMode) *uint64 {
	if mode == meta.Exclusive {
		return &on.chains[1]
	}
	return &on.chains[0]
}

// lease is a lease's record, its timer, and unless it is a lock its neighbours in its inode's chain.
type lease struct {
	record         []byte
	previous, next uint64
	timer          timerID
	// isExpiring says that the open round has it among its expiries.
	isExpiring bool
}

// lock is a lock with its number. Its deadline is not kept up to date.
type lock struct {
	number uint64
	layout.Lease
}

var (
	blankLease   lease
	blankTenants tenants
)

func (t *Tables) leaseOf(number uint64) *lease {
	return t.stripe(number).leases.at(number, &blankLease)
}

func (t *Tables) tenantsOf(inode uint64) *tenants {
	return t.stripe(inode).tenants.at(inode, &blankTenants)
}

func (t *Tables) setTenants(inode uint64, on tenants) {
	putOrRemove(&t.stripe(inode).tenants, inode, on)
}

func (t *Tables) countHandle(session uint64, value []byte, rise int32) {
	if value == nil {
		return
	}
	inode, access := layout.ParseHandleHead(value)
	on := *t.tenantsOf(inode)
	t.countHolding(inode, &on, session, rise)
	if access&meta.Write != 0 {
		on.writers += rise
	}
	t.setTenants(inode, on)
}

func (t *Tables) setLease(number uint64, value []byte) {
	held := *t.leaseOf(number)
	old := held.record
	was := layout.ParseLease(old)
	is := layout.ParseLease(value)
	held.record = value
	held.timer = t.Wheel.move(held.timer, number, is.Deadline)
	was.Deadline = is.Deadline
	if old != nil && was != is {
		t.evict(number, was, held)
	}
	if value != nil && was != is {
		held.previous = 0
		held.next = t.admit(number, is)
	}
	t.putLease(number, held)
}

func (t *Tables) putLease(number uint64, held lease) {
	s := t.stripe(number)
	t.lockOf(number).Lock()
	defer t.lockOf(number).Unlock()
	if held.record == nil {
		s.leases.remove(number)
	} else {
		s.leases.put(number, held)
	}
}

// admit gives a lease to its session and its inode, and returns the one that follows it in its chain.
func (t *Tables) admit(number uint64, l layout.Lease) (next uint64) {
	s := t.session(l.Session)
	s.leases.insert(number)
	t.charge(l.Session, s, Leases, +1)
	if l.Space != 0 {
		at, _ := slices.BinarySearchFunc(t.locks[l.Inode], number, func(held lock, number uint64) int { return cmp.Compare(held.number, number) })
		t.locks[l.Inode] = slices.Insert(t.locks[l.Inode], at, lock{number, l})
		return 0
	}
	on := *t.tenantsOf(l.Inode)
	next = *on.chain(l.Mode)
	t.relink(next, func(follower *lease) { follower.previous = number })
	*on.chain(l.Mode) = number
	on.leases++
	t.setTenants(l.Inode, on)
	return next
}

// evict undoes admit.
func (t *Tables) evict(number uint64, l layout.Lease, held lease) {
	t.leaveSession(l.Session, number)
	if l.Space != 0 {
		t.locks[l.Inode] = trimmed(slices.DeleteFunc(t.locks[l.Inode], func(held lock) bool { return held.number == number }))
		if len(t.locks[l.Inode]) == 0 {
			delete(t.locks, l.Inode)
		}
		return
	}
	t.unchain(l.Inode, l.Mode, &held)
}

func (t *Tables) leaveSession(session, lease uint64) {
	s := t.session(session)
	s.leases.remove(lease)
	t.charge(session, s, Leases, -1)
}

func (t *Tables) unchain(inode uint64, mode meta.LeaseMode, held *lease) {
	on := *t.tenantsOf(inode)
	t.relink(held.previous, func(leader *lease) { leader.next = held.next })
	t.relink(held.next, func(follower *lease) { follower.previous = held.previous })
	if held.previous == 0 {
		*on.chain(mode) = held.next
	}
	on.leases--
	t.setTenants(inode, on)
}

// relink changes a lease of a chain in place, unless the number is 0. It takes no lock, since Fetch reads only the record.
func (t *Tables) relink(number uint64, change func(*lease)) {
	if number == 0 {
		return
	}
	s := t.stripe(number)
	change(&s.leases.items[s.leases.find(number)].value)
}

// HandlesOn returns how many handle records name an inode.
func (t *Tables) HandlesOn(inode uint64) int { return int(t.tenantsOf(inode).handles) }

// WritersOn returns how many of those have write access.
func (t *Tables) WritersOn(inode uint64) int { return int(t.tenantsOf(inode).writers) }

// Contested reports whether an inode's leases stand in the way of one of this mode.
func (t *Tables) Contested(inode uint64, wanted meta.LeaseMode) bool {
	on := t.tenantsOf(inode)
	if wanted == meta.Shared {
		return t.anyAlive(*on.chain(meta.Exclusive))
	}
	// Of more than MaxDeadLeases, either one is not dead or too many are.
	return on.leases > meta.MaxDeadLeases || t.anyAlive(*on.chain(meta.Exclusive)) || t.anyAlive(*on.chain(meta.Shared))
}

func (t *Tables) anyAlive(first uint64) bool {
	for number := first; number != 0; number = t.leaseOf(number).next {
		if t.isAlive(layout.ParseLease(t.leaseOf(number).record)) {
			return true
		}
	}
	return false
}

func (t *Tables) isAlive(l layout.Lease) bool {
	return !layout.ParseSession(t.sessionOrBlank(l.Session).record).IsEnded()
}

// LocksOn returns how many locks an inode has.
func (t *Tables) LocksOn(inode uint64) int { return len(t.locks[inode]) }

// LocksOfName returns how many of an inode's locks belong to the sessions of a name.
func (t *Tables) LocksOfName(inode uint64, text string) (count int) {
	owner := t.nameOrBlank(text)
	for _, held := range t.locks[inode] {
		if t.sessionOrBlank(held.Session).owner == owner {
			count++
		}
	}
	return count
}

// HasRival reports whether any lock conflicts with one that is wanted.
func (t *Tables) HasRival(wanted layout.Lease) bool {
	return slices.ContainsFunc(t.locks[wanted.Inode], func(held lock) bool { return held.Clashes(wanted) && t.isAlive(held.Lease) })
}
