package live

import (
	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/isam/field"
)

// WarmAtOnce is how many changes are warmed together: few enough that their lines stay in the processor's caches.
const WarmAtOnce = 32

// WarmLease asks for what making or deleting a lease looks at first. Only then can WarmLeasePairs be called without waiting.
func (t *Tables) WarmLease(lease *Lease) {
	if lease.Exists() {
		t.holders.warm(lease.Session)
		t.LeasesBySession.WarmBucket(lease.Session)
		t.LeasesByInode.WarmBucket(lease.Inode)
	}
}

// WarmLeasePairs asks for the rest, but for the deadline.
func (t *Tables) WarmLeasePairs(lease *Lease) {
	if lease.Exists() {
		t.LeasesBySession.WarmPairs(lease.Session)
		t.LeasesByInode.WarmPairs(lease.Inode)
	}
}

func (t *Tables) warmChanges(changes []record.Change) {
	for _, c := range changes {
		t.byLetter[c.Key[0]].warmRecord(c.Key)
	}
	var leases [WarmAtOnce]Lease
	var openedBy [WarmAtOnce]uint64
	for i, c := range changes {
		switch c.Key[0] {
		case field.Leases:
			var number uint64
			number, leases[i] = t.Leases.eitherRow(c)
			t.WarmLease(&leases[i])
			t.Deadlines.Warm(Pair{leases[i].Deadline, number})
		case field.Handles:
			key, handle := t.Handles.eitherRow(c)
			openedBy[i] = key.Session
			t.holders.warm(key.Session)
			t.HandlesBySession.WarmBucket(key.Session)
			t.Openers.Warm(handle.Inode)
		}
	}
	for i := range changes {
		t.WarmLeasePairs(&leases[i])
		if openedBy[i] != 0 {
			t.HandlesBySession.WarmPairs(openedBy[i])
		}
	}
}

// eitherRow returns the row that a change puts, or the one that it deletes.
func (t *Table[K, V]) eitherRow(c record.Change) (K, V) {
	key := t.keyOf(c.Key)
	if c.Deleted {
		return key, t.Get(key)
	}
	return key, t.valueOf(c.Value)
}
