package live

import (
	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/warm"
)

// WarmAtOnce is how many changes are warmed together: few enough that their lines stay in the processor's caches.
const WarmAtOnce = 32

// WarmLease asks for what making or deleting a lease looks at first. Only then can WarmLeasePairs be called without waiting.
func (t *Tables) WarmLease(l *warm.List, lease *Lease) {
	if lease.Exists() {
		t.holders.warm(l, lease.Session)
		t.LeasesBySession.WarmBucket(l, lease.Session)
		t.LeasesByInode.WarmBucket(l, lease.Inode)
	}
}

// WarmLeasePairs asks for the rest, but for the deadline.
func (t *Tables) WarmLeasePairs(l *warm.List, lease *Lease) {
	if lease.Exists() {
		t.LeasesBySession.WarmPairs(l, lease.Session)
		t.LeasesByInode.WarmPairs(l, lease.Inode)
	}
}

func (t *Tables) warmChanges(changes []record.Change) {
	l := &t.wanted
	for _, c := range changes {
		t.byLetter[c.Key[0]].warmRecord(l, c.Key)
	}
	l.Load()
	var leases [WarmAtOnce]Lease
	var openedBy [WarmAtOnce]uint64
	for i, c := range changes {
		switch c.Key[0] {
		case field.Leases:
			var number uint64
			number, leases[i] = t.Leases.eitherRow(c)
			t.WarmLease(l, &leases[i])
			t.Deadlines.Warm(l, Pair{leases[i].Deadline, number})
		case field.Handles:
			key, handle := t.Handles.eitherRow(c)
			openedBy[i] = key.Session
			t.holders.warm(l, key.Session)
			t.HandlesBySession.WarmBucket(l, key.Session)
			t.Openers.Warm(l, handle.Inode)
		}
	}
	l.Load()
	for i := range changes {
		t.WarmLeasePairs(l, &leases[i])
		if openedBy[i] != 0 {
			t.HandlesBySession.WarmPairs(l, openedBy[i])
		}
	}
	l.Load()
}

// eitherRow returns the row that a change puts, or the one that it deletes.
func (t *Table[K, V]) eitherRow(c record.Change) (K, V) {
	key := t.keyOf(c.Key)
	if c.Deleted {
		return key, t.Get(key)
	}
	return key, t.valueOf(c.Value)
}
