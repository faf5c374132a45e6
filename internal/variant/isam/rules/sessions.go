package rules

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// The effects on sessions, handles and leases (§9).

const (
	// depositing is in the access of a handle that may write a file in a vault.
	depositing meta.Access = 4
	// creating is in the access of a handle that a Create gave.
	creating meta.Access = 8
)

// keep copies a string of the call's, whose memory the host will reuse.
func keep(s string) string { return strings.Clone(s) }

func (r *request) deadlineFor(ttlMillis uint64) uint64 {
	return r.leaseTime + ttlMillis + meta.GraceMillis
}

func (r *request) random(position, k uint32) [sha256.Size]byte {
	var input [len(r.seed) + 8]byte
	copy(input[:], r.seed[:])
	binary.BigEndian.PutUint32(input[len(r.seed):], position)
	binary.BigEndian.PutUint32(input[len(r.seed)+4:], k)
	return sha256.Sum256(input[:])
}

func (r *request) drawHandle(position, k uint32) uint64 {
	drawn := r.random(position, k)
	return binary.BigEndian.Uint64(drawn[:])
}

func openSession(r *request) {
	ttl := uint64(r.call.TTL)
	r.live.Sessions.Set(r.number, live.Session{Exists: true, Name: r.live.Intern(r.call.Caller.Name), TTL: ttl, Deadline: r.deadlineFor(ttl)})
}

func keepAlive(r *request) { r.prolongSession(r.deadlineFor(r.session.TTL)) }

func (r *request) prolongSession(deadline uint64) {
	if deadline > r.session.Deadline {
		r.session.Deadline = deadline
		r.live.Sessions.Set(r.call.Session, r.session)
	}
}

func closeSession(r *request) { r.endSession(r.call.Session) }

func (r *request) endSession(number uint64) {
	session := r.live.Sessions.Get(number)
	session.TTL = 0
	session.Deadline = 0
	r.live.Sessions.Set(number, session)
}

// decide carries out a timer's decision, and reports whether it was not void.
func (r *request) decide(number, deadline uint64) bool {
	lease := r.live.Leases.Get(number)
	if lease.Exists() && lease.Deadline == deadline {
		r.live.Leases.Delete(number)
		return true
	}
	session := r.live.Sessions.Get(number)
	if session.HasTimer() && session.Deadline == deadline {
		r.endSession(number)
		return true
	}
	cache := r.live.Caches.Get(number)
	if cache.Kind != 0 && cache.Deadline == deadline {
		r.endCacheRecord(number, cache)
		return true
	}
	return false
}

func revokeSessions(r *request) {
	// One more than a batch shows whether any is left.
	var taken []uint64
	gather := func(revoked bool) {
		most := len(taken) + meta.RevokeBatch + 1
		for number := range r.live.SessionsOf(r.call.Name, revoked) {
			if len(taken) == most {
				break
			}
			taken = append(taken, number)
		}
	}
	gather(false)
	if r.has(meta.Override) {
		gather(true)
	}
	slices.Sort(taken)
	r.draft.leavesMore = len(taken) > meta.RevokeBatch
	for _, number := range taken[:min(len(taken), meta.RevokeBatch)] {
		if r.has(meta.Override) || r.live.LeasesBySession.First(number) == 0 {
			r.endSession(number)
			continue
		}
		session := r.live.Sessions.Get(number)
		session.TTL = 0
		r.live.Sessions.Set(number, session)
	}
}

// wantedLease is the lock that the call describes, without a deadline.
func (r *request) wantedLease() live.Lease {
	c := r.call
	return live.Lease{Inode: r.subject.inode, Session: c.Session, Mode: c.LeaseMode, Space: c.Space, Start: c.Start, Length: c.Length}
}

func grantLease(r *request) {
	r.grant(live.Lease{Inode: r.subject.inode, Session: r.call.Session, Mode: r.call.LeaseMode})
}

func grantLock(r *request) { r.grant(r.wantedLease()) }

func (r *request) grant(lease live.Lease) {
	r.lease = numberedLease{r.number, lease}
	renewLease(r)
}

func renewLease(r *request) {
	r.lease.Deadline = max(r.lease.Deadline, r.deadlineFor(uint64(r.call.TTL)))
	r.live.Leases.Set(r.lease.number, r.lease.Lease)
	endsWithSession := r.lease.Space != 0 && r.call.TTL == meta.MaxTTLMillis
	if !endsWithSession {
		r.prolongSession(r.lease.Deadline)
	}
}

func releaseLease(r *request) { r.live.Leases.Delete(r.lease.number) }

func openSubject(r *request) {
	f := &r.subject
	handle := live.Handle{Inode: f.inode, Access: r.call.Access}
	if f.isMember && handle.Access&meta.Write != 0 {
		handle.Access |= depositing
	}
	if creates(r, f) {
		handle.Access |= creating
	}
	if !f.isDirectory() {
		handle.Directory = f.parent
		handle.Name = keep(f.name)
	}
	key := live.HandleKey{Session: r.call.Session}
	for k := uint32(0); key.Handle == 0 || r.live.Handles.Get(key).Exists(); k++ {
		key.Handle = r.drawHandle(r.position, k)
	}
	r.live.Handles.Set(key, handle)
	r.draft.newHandle = key.Handle
}

func draftClosing(r *request) {
	if r.subject.isOrphan() && r.live.Openers.Get(r.subject.inode).All == 1 {
		r.draft.doomed = &r.subject
		r.draft.bill.gained = 0
	}
}

func closingStamps(r *request, f *found) bool { return r.handle.Access&depositing != 0 && f.isLoose() }

func closeHandle(r *request) {
	f := &r.subject
	r.live.Handles.Delete(r.handleKey())
	if r.draft.doomed != nil {
		r.trashOrphan(f)
		r.evict(f)
		r.destroy(f)
	}
	if !closingStamps(r, f) {
		return
	}
	r.recordClosing()
	r.stamp(f)
	r.save(f)
}

// finishDeposit follows closeHandle in a Close. It keeps a later writer's failure from abandoning what the last one finished.
var finishDeposit = only(all(closingStamps, isPlain, not(hasWriter)), finish, saveSubject)

func lacksContents(_ *request, f *found) bool { return f.digest == nil && len(f.locator) == 0 }

// abandon keeps a member from settling.
func abandon(r *request) { r.subject.state = abandoned }

func markStandIn(r *request)   { r.subject.isStandIn = true }
func unmarkStandIn(r *request) { r.subject.isStandIn = false }

// finish says that a member is whole.
func finish(r *request) { r.subject.state = closed }
