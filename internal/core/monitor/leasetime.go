package monitor

import (
	"time"

	"ledgerline/internal/core/monitor/fitness"
	"ledgerline/internal/core/node"
)

// Lease time stands still in an outage, but must not crawl in a cell that is merely slow. So a wait counts
// as an outage only once it is longer than those that have lately ended by themselves (journal/lease-time-in-a-slow-cell.md).

const (
	// outageTicks is half as much again as the time between a gateway's echoes. It is all that an outage costs a lease in a quick cell.
	outageTicks = 3 * node.Tenth / 2
	// A lull is forgotten in lullMemory times its length.
	lullMemory = 4
	// A request's way through monitors that keep stalling leads through up to stallsPerTrip of their stalls.
	stallsPerTrip = 3
)

// lull is a wait for two holders to agree. A renewal that is ordered meanwhile is not answered, so its client sends no other.
type lull struct {
	length node.Ticks
	// longest and usual are the two longest that have lately ended. One pause says nothing of the next.
	longest, usual node.Ticks
	// fitEndedAt is the end of the last that stopped lease time, and had nothing refused.
	fitEndedAt node.Ticks
}

func (u *lull) follow(length, now node.Ticks) {
	if length < u.length {
		ended := min(u.length, deadlockTicks)
		u.longest, u.usual = max(u.longest, ended), max(u.usual, min(u.longest, ended))
		if ended > outageTicks && ended < deadlockTicks {
			u.fitEndedAt = now
		}
	}
	// One that follows it at once is the second.
	if length == outageTicks && now-u.fitEndedAt < 2*outageTicks {
		u.usual = u.longest
	}
	if now%lullMemory == 0 && length <= outageTicks {
		u.longest, u.usual = max(u.longest-1, 0), max(u.usual-1, 0)
	}
	u.length = length
}

func (u *lull) isOutage() bool { return u.length > outageTicks+u.usual }

// punctuality is what a leader's clock says of its ticks.
type punctuality struct {
	// The last tick came at cameAt. It was given for dueAt, which is earlier if a stall came between.
	cameAt, dueAt time.Duration
	// heldAt is the last tick after which a round was held back.
	heldAt node.Ticks
}

func (p *punctuality) tick(now time.Duration, missed node.Ticks) {
	p.cameAt, p.dueAt = now, min(now, p.cameAt+(1+missed).Duration())
}

// awaitsTick holds a round back from the end of a stall until the tick that is then due. If it had the old stamp, the stall could not be made up.
// No round waits twice, so neither a wrong clock nor stalls without end can stop them.
func (l *leader) awaitsTick() bool {
	p := &l.punctuality
	hasWaited := l.proposedAt <= p.heldAt && p.heldAt < l.ticks
	if l.ticks == 0 || hasWaited || l.fitness.SharedDelay() == 0 || l.env.Now()-p.dueAt <= fitness.LeastStall.Duration() {
		return false
	}
	p.heldAt = l.ticks
	return true
}

// probeClocks advances lease time by the last readings, and asks for the next.
func (l *leader) probeClocks() {
	if l.state.Round == 0 {
		l.doors.expectNobody()
	}
	l.punctuality.tick(l.env.Now(), l.env.Missed())
	l.lull.follow(l.judge.Stalled(), l.ticks)
	l.clock.Miss(l.env.Missed(), l.stallToMakeUp())
	l.askClocks(l.acceptsRenewals())
}

// acceptsRenewals reports whether a holder could renew its lease now. While
// none can, lease time stands still.
func (l *leader) acceptsRenewals() bool {
	admitted := !l.lacksMajority() && l.gate.AdmitsRenewals()
	return l.doors.areOpen() && admitted && !l.lull.isOutage() && (!l.stalled() || l.plods()) && l.check.Passed()
}

// plods reports whether rounds go on being committed at the pace of a slow disk. They overlap, so
// the oldest is then always old. If that disk hangs, the time of one more commit is charged to leases.
func (l *leader) plods() bool {
	return l.fitness.SomeDiskIsSlow() && l.ticks-l.committedAt <= stallTicks+min(l.commitTook, node.Second)
}

// stallToMakeUp is how much of this leader's stall counts as lease time: no more than another monitor has seen
// too, and only what followed the last round. It ends where silence does, since the few ticks between stalls hide an outage.
func (l *leader) stallToMakeUp() time.Duration {
	usual := l.fitness.SharedDelay()
	silence := max(l.doors.quietFor, l.lull.length)
	if len(l.inFlight) > 0 {
		silence = max(silence, l.ticks-l.inFlight[0].at)
	}
	if l.fitness.MissedIn(silence) > stallsPerTrip*usual {
		return 0
	}
	return min(usual.Duration(), l.env.Now()-l.closedAt)
}

// probeTrip is how long a probe may take to be answered and heeded.
func (l *leader) probeTrip() time.Duration {
	return (l.fitness.Distance().Furthest + (stallsPerTrip-1)*l.fitness.SharedDelay()).Duration()
}
