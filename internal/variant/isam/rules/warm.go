package rules

import (
	"cmp"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/internal/variant/isam/recent"
	"ledgerline/internal/variant/isam/warm"
	"ledgerline/meta"
)

// The worker would spend most of its time waiting for memory, one line after another. So before each write it asks for what
// the next few will need, each at another stage, which follows the pointers that the stage before has asked for.
// The lines then come while it works. Nothing here has any effect but on speed.

// warmDecisionsAfter is called for each index from -decisionsAhead on.
func (r *request) warmDecisionsAfter(index int, timers []variant.Timer) {
	if i := index + decisionsAhead; i < len(timers) {
		r.live.Leases.Warm(timers[i].ID)
	}
	if i := index + decisionsAhead*2/3; i >= 0 && i < len(timers) {
		r.live.WarmLease(new(r.live.Leases.Get(timers[i].ID)))
	}
	if i := index + decisionsAhead/3; i >= 0 && i < len(timers) {
		r.live.WarmLeasePairs(new(r.live.Leases.Get(timers[i].ID)))
	}
}

// A write takes longer than a line of memory, and two decisions about as long.
const writesAhead, decisionsAhead = 5, 6

// warmWritesAfter is called for each index from -writesAhead on.
func (r *request) warmWritesAfter(index int, writes []meta.Call, known []foresight) {
	if i := index + 1; i >= 0 && i < len(writes) {
		r.warmPairs(&known[i], &r.likely)
		r.warmFreed(&writes[i])
	}
	if i := index + 2; i >= 0 && i < len(writes) {
		r.likely = r.warmBeyondCells(&writes[i], &known[i], r.globals.Base+uint64(i))
	}
	if i := index + 3; i >= 0 && i < len(writes) {
		r.warmCells(&writes[i], &known[i], r.globals.Base+uint64(i))
	}
	if i := index + 4; i >= 0 && i < len(writes) {
		r.notes.warmForesight(&known[i])
	}
	if i := index + writesAhead; i < len(writes) {
		warm.Object(&writes[i])
		warm.Object(&known[i])
	}
}

func (r *request) warmPairs(known *foresight, likely *timing) {
	r.sincePlan.WarmRows(r.notes.hashesOf(known.noted))
	r.live.WarmLeasePairs(&likely.lease)
	for _, deadline := range likely.deadlines {
		if deadline != 0 {
			r.live.Deadlines.WarmTimers(deadline)
		}
	}
}

// warmFreed asks for the first retry record that a write will free. Most free one.
func (r *request) warmFreed(call *meta.Call) {
	if call.Unanswered == 0 {
		return
	}
	ids := r.live.RetryIDs(call.Session)
	if len(ids) > 0 {
		r.live.Retries.Warm(live.RetryKeyOf(call.Session, ids[0]))
	}
}

// timing is about the lease that a write will make, renew or delete, and the further deadlines that it will touch, or zeros.
type timing struct {
	lease     live.Lease
	deadlines [2]uint64
}

// warmForesight must come well before warmTexts, if that is not to wait.
func (n *notes) warmForesight(known *foresight) {
	warm.Slice(n.hashesOf(known.noted))
	warm.Slice(n.answersOf(known.noted))
	warm.Object(known.trails[0].to)
	warm.Object(known.trails[1].to)
}

func (n *notes) warmTexts(known *foresight) {
	for _, t := range known.trails {
		if t.to != nil {
			warm.Slice(t.to.marks)
		}
	}
	for _, noted := range n.answersOf(known.noted) {
		warm.Slice(noted.key)
		warm.Slice(noted.value)
	}
}

// warmReadsAfter guesses that a plan's reads are answered in order.
func (p *plan) warmReadsAfter(index int, sincePlan recent.Stack) {
	last := len(p.calls) - 1
	next := &p.calls[min(index+1, last)]
	p.notes.warmTexts(next)
	sincePlan.WarmFilters(p.notes.hashesOf(next.noted))
	p.notes.warmForesight(&p.calls[min(index+2, last)])
	warm.Object(&p.calls[min(index+3, last)])
}

func touchesHandle(call *meta.Call) bool {
	return call.Op == meta.OpOpen || call.Handle != 0 || call.Flags&meta.AndOpen != 0
}

func (r *request) warmCells(call *meta.Call, known *foresight, number uint64) {
	r.notes.warmTexts(known)
	for i, path := range [...]string{call.Path, call.ToPath} {
		if t := known.trails[i]; t.to != nil {
			warm.String(path[:1])
			warm.String(path[t.bytes:])
			warm.String(t.to.name)
		}
	}
	warm.String(call.Value)
	warm.String(call.Caller.Name)
	r.changes.Warm(r.notes.hashesOf(known.noted))
	r.sincePlan.WarmFilters(r.notes.hashesOf(known.noted))
	if known.inode != 0 && (touchesHandle(call) || call.Op == meta.OpUnlink) {
		r.live.Openers.Warm(known.inode)
	}
	if call.Session == 0 {
		return
	}
	r.live.Sessions.Warm(call.Session)
	if call.Op.NeedsID() {
		r.live.Retries.Warm(slotOf(call))
		r.live.WarmUse(call.Session)
	}
	if touchesHandle(call) {
		r.live.Handles.Warm(r.likelyHandle(call, number))
		r.live.HandlesBySession.WarmBucket(call.Session)
	}
	if call.Lease != 0 || call.LeaseMode != 0 {
		r.live.Leases.Warm(cmp.Or(call.Lease, number))
	}
}

func (r *request) likelyHandle(call *meta.Call, number uint64) live.HandleKey {
	if call.Handle != 0 {
		return live.HandleKey{Session: call.Session, Handle: call.Handle}
	}
	return live.HandleKey{Session: call.Session, Handle: r.drawHandle(uint32(number-r.globals.Base), 0)}
}

func (r *request) warmBeyondCells(call *meta.Call, known *foresight, number uint64) (likely timing) {
	r.sincePlan.WarmBuckets(r.notes.hashesOf(known.noted))
	if call.Session == 0 {
		return likely
	}
	if call.Op.NeedsID() {
		r.live.WarmRetryIDs(call.Session)
	}
	if touchesHandle(call) {
		r.live.HandlesBySession.WarmPairs(call.Session)
	}
	if call.Lease != 0 {
		likely.lease = r.live.Leases.Get(call.Lease)
	}
	if call.LeaseMode != 0 {
		deadline := r.deadlineFor(uint64(call.TTL))
		likely.lease = live.Lease{Inode: cmp.Or(known.inode, number), Session: call.Session, Mode: call.LeaseMode, Deadline: deadline}
	}
	r.live.WarmLease(&likely.lease)
	if call.LeaseMode != 0 || call.Op == meta.OpRenew || call.Op == meta.OpKeepAlive {
		likely.deadlines = r.warmDeadlines(call)
	}
	return likely
}

// warmDeadlines is for a write that may prolong its session.
func (r *request) warmDeadlines(call *meta.Call) (deadlines [2]uint64) {
	session := r.live.Sessions.Get(call.Session)
	wanted := r.deadlineFor(cmp.Or(uint64(call.TTL), session.TTL))
	if wanted > session.Deadline {
		deadlines[0] = session.Deadline
		r.live.Deadlines.WarmBucket(session.Deadline)
	}
	if call.LeaseMode == 0 {
		deadlines[1] = wanted
		r.live.Deadlines.WarmBucket(wanted)
	}
	return deadlines
}

// warmRetries is for the sessions that the purge is about to visit.
func (r *request) warmRetries() {
	sessions := make([]uint64, 0, meta.PurgeSessions)
	for session := range r.live.AllSessions.Under(0, r.globals.RetryCursor+1) {
		if len(sessions) == cap(sessions) {
			break
		}
		sessions = append(sessions, session)
		r.live.WarmUse(session)
	}
	for _, session := range sessions {
		r.live.WarmRetryIDs(session)
	}
	records := 0
	for i := 0; i < len(sessions) && records < meta.PurgeRetries; i++ {
		for _, id := range r.live.RetryIDs(sessions[i]) {
			r.live.Retries.Warm(live.RetryKeyOf(sessions[i], id))
			records++
		}
	}
}
