package check

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/meta"
)

const (
	leasedFiles = 3
	// lateLimit is how long past its TTL a serving cell may keep a lease. It
	// leaves time to replace a seat whose timers are silent.
	lateLimit  = 5 * time.Second
	probeEvery = 10 * time.Millisecond
)

// hold is a lease, or a session with no file or mode, by its holder's clock.
type hold struct {
	id   uint64
	file int
	mode meta.LeaseMode

	asked, granted time.Duration
	// until is the end of the promise: the TTL after the last grant or renewal
	// that succeeded was sent, or when the holder began to release it.
	until time.Duration
	// gone is when the holder heard that it had ended, or 0.
	gone time.Duration
	// late is how long the cell went on answering for it past its TTL.
	late time.Duration
}

func (h hold) String() string {
	if h.mode == 0 {
		return fmt.Sprintf("session %d (promised from %v to %v)", h.id, h.granted, h.until)
	}
	return fmt.Sprintf("lease %d (mode %d, promised from %v to %v)", h.id, h.mode, h.granted, h.until)
}

// term is how to keep and watch one hold.
type term struct {
	via          sender
	ttl          time.Duration
	renew, probe meta.Request
	// ended is the answer to those two once it has ended.
	ended meta.Code
}

func drawTTL(random *rand.Rand) uint32 { return 50 + random.Uint32N(300) }

func (c *Checker) leasedFile(i int) string { return fmt.Sprintf("%s/leased/%d", c.root, i) }

// holdLease tries for a lease that others want too, and keeps it to its end.
func (c *Checker) holdLease(i int, random *rand.Rand) {
	h := hold{file: random.IntN(leasedFiles), mode: meta.Shared + meta.LeaseMode(random.IntN(2))}
	ttl := drawTTL(random)
	grant := c.send(c.sessions[i], meta.Request{Op: meta.OpAcquire, Path: c.leasedFile(h.file), LeaseMode: h.mode, TTL: ttl})
	if !c.expect("Acquire", grant, meta.Conflict) {
		return
	}
	h.id = grant.reply.Lease.ID
	t := term{
		via: c.sessions[i], ttl: time.Duration(ttl) * time.Millisecond, ended: meta.LeaseLost,
		renew: meta.Request{Op: meta.OpRenew, Lease: h.id, TTL: ttl}, probe: meta.Request{Op: meta.OpGetLease, Lease: h.id},
	}
	if random.IntN(4) > 0 {
		c.keep(&h, t, grant, random)
	} else {
		sleep(c.stopping, t.ttl/2)
		release := c.send(t.via, meta.Request{Op: meta.OpRelease, Lease: h.id})
		h.asked, h.granted, h.until = grant.sent, grant.received, min(grant.sent+t.ttl, release.sent)
		if c.expect("Release", release, meta.LeaseLost); release.is(meta.LeaseLost) {
			h.until, h.gone = grant.sent+t.ttl, release.received
		}
	}
	c.count(func(r *Report) { c.holds, r.Leases = append(c.holds, h), r.Leases+1 })
}

// holdSession does the same with a short session. A read through a handle that
// it lacks tells whether it lives, without keeping it alive.
func (c *Checker) holdSession(random *rand.Rand) {
	via, ttl := c.clients[random.IntN(clients)], drawTTL(random)
	grant := c.send(via, meta.Request{Op: meta.OpOpenSession, TTL: ttl})
	if !c.expect("OpenSession", grant) {
		return
	}
	h := hold{id: grant.reply.Session}
	c.keep(&h, term{
		via: via, ttl: time.Duration(ttl) * time.Millisecond, ended: meta.SessionEnded,
		renew: meta.Request{Op: meta.OpKeepAlive, Session: h.id}, probe: meta.Request{Op: meta.OpStat, Session: h.id, Handle: 1},
	}, grant, random)
	c.count(func(*Report) { c.holds = append(c.holds, h) })
}

// keep renews a hold a few times, each so near its deadline that it races the
// timers, and then watches it expire.
func (c *Checker) keep(h *hold, t term, grant answer, random *rand.Rand) {
	h.asked, h.granted, h.until = grant.sent, grant.received, grant.sent+t.ttl
	due := grant.received + t.ttl
	for range random.IntN(3) {
		race := time.Duration(meta.GraceMillis-20+random.IntN(40)) * time.Millisecond
		if !c.watch(h, t, due+race, due) {
			return
		}
		renewal := c.send(t.via, t.renew)
		if renewal.is(t.ended) {
			h.gone = renewal.received
			return
		}
		if c.expect(t.renew.Op.String(), renewal) {
			h.until = max(h.until, renewal.sent+t.ttl)
		}
		due = renewal.received + t.ttl
	}
	for h.late <= lateLimit && c.watch(h, t, c.now()+lateLimit/10, due) {
	}
}

// watch probes a hold until some time, and reports whether to go on. It is late
// only while the cell answers, since lease time stands still while it cannot.
func (c *Checker) watch(h *hold, t term, end, due time.Duration) bool {
	for last := c.now(); c.now() < end; {
		if !sleep(c.stopping, min(probeEvery, end-c.now())) {
			return false
		}
		if c.now() >= end {
			break
		}
		probe := c.send(t.via, t.probe)
		c.expect("a probe of "+h.String(), probe, t.ended, meta.BadHandle)
		switch {
		case probe.is(t.ended):
			h.gone = probe.received
			c.count(func(r *Report) { r.Expiries, r.LatestExpiry = r.Expiries+1, max(r.LatestExpiry, h.late) })
			return false
		case probe.voted() && probe.sent > due:
			h.late += min(probe.sent-max(last, due), 5*probeEvery)
		}
		last = probe.sent
	}
	return true
}

// judgeHolds checks that none ended early or very late, that no two conflicted,
// and that their numbers rose.
func judgeHolds(holds []hold) (violations []string) {
	report := func(format string, args ...any) { violations = append(violations, fmt.Sprintf(format, args...)) }
	holds = slices.SortedFunc(slices.Values(holds), func(a, b hold) int { return cmp.Compare(a.granted, b.granted) })
	for i, h := range holds {
		if h.gone != 0 && h.gone < h.until {
			report("%v ended early: it was gone at %v", h, h.gone)
		}
		if h.late > lateLimit {
			report("%v did not expire within %v", h, lateLimit)
		}
		for _, later := range holds[i+1:] {
			if later.granted >= h.until {
				break
			}
			// The later one counts even if its own promise had run out on arrival.
			if h.mode != 0 && later.mode != 0 && h.file == later.file && max(h.mode, later.mode) == meta.Exclusive &&
				(later.granted < later.until || later.id > h.id) {
				report("%v and %v conflict", h, later)
			}
		}
	}
	slices.SortFunc(holds, func(a, b hold) int { return cmp.Compare(a.id, b.id) })
	var lastAsked hold // among those with lower numbers
	for i, h := range holds {
		switch {
		case i > 0 && h.id == holds[i-1].id:
			report("%v was granted twice", h)
		case h.granted < lastAsked.asked:
			report("fencing tokens fell: %v was granted before %v was asked for", h, lastAsked)
		case h.asked > lastAsked.asked:
			lastAsked = h
		}
	}
	return violations
}
