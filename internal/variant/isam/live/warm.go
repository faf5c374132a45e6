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
		t.Deadlines.WarmBucket(lease.Deadline)
	}
}

// WarmLeasePairs asks for the rest.
func (t *Tables) WarmLeasePairs(lease *Lease) {
	if lease.Exists() {
		t.LeasesBySession.WarmPairs(lease.Session)
		t.LeasesByInode.WarmPairs(lease.Inode)
		t.Deadlines.WarmTimers(lease.Deadline)
	}
}

func (t *Tables) warmChanges(changes []record.Change) {
	for _, c := range changes {
		t.byLetter[c.Key[0]].warmRecord(c.Key)
	}
	var leases [WarmAtOnce]Lease
	var sessions [WarmAtOnce]uint64
	var deadlines [WarmAtOnce][2]uint64
	for i, c := range changes {
		switch c.Key[0] {
		case field.Leases:
			_, leases[i] = t.Leases.eitherRow(c)
			t.WarmLease(&leases[i])
		case field.Handles:
			key, handle := t.Handles.eitherRow(c)
			sessions[i] = key.Session
			t.holders.warm(key.Session)
			t.HandlesBySession.WarmBucket(key.Session)
			t.Openers.Warm(handle.Inode)
		case field.Retries:
			sessions[i] = t.Retries.keyOf(c.Key).Session
			t.holders.warm(sessions[i])
		case field.Sessions:
			key, session := t.Sessions.eitherRow(c)
			deadlines[i] = [2]uint64{t.Sessions.Get(key).Deadline, session.Deadline}
			t.Deadlines.WarmBucket(deadlines[i][0])
			t.Deadlines.WarmBucket(deadlines[i][1])
		}
	}
	for i, c := range changes {
		switch c.Key[0] {
		case field.Leases:
			t.WarmLeasePairs(&leases[i])
		case field.Handles:
			t.HandlesBySession.WarmPairs(sessions[i])
		case field.Retries:
			t.WarmRetryIDs(sessions[i])
		case field.Sessions:
			t.Deadlines.WarmTimers(deadlines[i][0])
			t.Deadlines.WarmTimers(deadlines[i][1])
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
