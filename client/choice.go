package client

import (
	"slices"
	"time"

	"ledgerline/meta"
)

// A client whose calls are overdue cannot tell whether its gateway is slow or the whole cell. So it
// races its links: it sends the same small read through each. Only if another gateway wins by far does
// it move, and repeat the overdue calls there. A slow cell therefore gets no call twice.

const (
	// A call is overdue after overdueFactor times the usual wait, within these bounds. The upper one
	// lets a client leave a gateway that has always been slow.
	overdueFactor  = 4
	soonestOverdue = 30 * time.Millisecond
	latestOverdue  = 200 * time.Millisecond
	// usualAnswers is about how many of the latest answers make the usual wait.
	usualAnswers = 16

	// A trial or a repetition costs the credit of hedgeCost answers. Credit fades at each
	// upkeep, towards hedgeGift, which is enough for a quiet client to move once.
	hedgeCost = 16
	hedgeGift = 4 * hedgeCost
	// lastingTrouble is the time after which neither needs credit, and the longest between two races.
	lastingTrouble = 500 * time.Millisecond
	// pacedFor outlasts the queue that a gateway lets a user build before it refuses her.
	pacedFor = 2 * time.Second

	// trialTag is no call's.
	trialTag = 0
)

// trialRequest reads the root's attributes. Any voted answer will do.
var trialRequest = (&meta.Request{Op: meta.OpStat, Path: "/"}).Append(nil)

// choice is what a cell knows of how well its link serves it. The cell's lock guards it.
type choice struct {
	usualWait time.Duration
	// trouble is how long calls have waited since the link last gave a prompt answer, or passed a
	// trial. It is counted in sweeps, so that it skips the client's own stalls.
	trouble time.Duration
	// nextRace is the trouble at which another race may begin. It is 0 until the first.
	nextRace    time.Duration
	hedgeCredit int
	// pacedUntil is pacedFor past the last word, from any gateway, that the user is over her pace. Her calls and
	// her trials then wait behind each other at whichever gateway she uses, so an idle one's speed shows nothing.
	pacedUntil time.Duration
}

// trial is a link's latest read of the client's own.
type trial struct {
	unsent, pending, passed bool
	beganAt                 time.Duration
	// age is counted in sweeps, while it is pending.
	age time.Duration
}

// isFromCell reports whether a gateway that gives a code is in touch with its cell.
func isFromCell(code meta.Code) bool { return code != meta.NoMajority && code != meta.OutcomeUnknown }

// mayRunTwiceAtOnce reports whether two gateways may serve a request at the same time. A session's
// beginning and end have no request ID, and nor have the writes that a gateway adds to a lock's (spec/SPEC.md §17).
func mayRunTwiceAtOnce(r *meta.Request) bool {
	switch r.Op {
	case meta.OpOpenSession, meta.OpCloseSession, meta.OpHold, meta.OpUnhold, meta.OpRetain, meta.OpPin:
		return false
	case meta.OpRename:
		return r.Session != 0 && r.Flags&meta.Override == 0
	}
	return r.Op.IsRead() || r.Op == meta.OpKeepAlive || r.Session != 0 && r.Op.NeedsID()
}

func (c *choice) overdueAfter() time.Duration {
	return min(max(overdueFactor*c.usualWait, soonestOverdue), latestOverdue)
}

func (c *choice) endTrouble() { c.trouble, c.nextRace = 0, 0 }

// noteWait learns from the reply to a call.
func (c *cell) noteWait(l *link, code meta.Code, wait time.Duration) {
	if l != c.link || l.cutOff || !isFromCell(code) {
		return
	}
	if wait < c.overdueAfter() {
		c.endTrouble() // even an overload, which is the same through any gateway
	}
	if code == meta.Overloaded {
		l.refusingUntil = l.heardAt + calmAfter
		return
	}
	c.usualWait += (min(wait, latestOverdue) - c.usualWait) / usualAnswers
	c.hedgeCredit++
}

func (c *choice) noteOverload(reply string, at time.Duration) {
	if refusal, _ := meta.RefusalIn(reply); refusal.Cause == meta.OverPace {
		c.pacedUntil = at + pacedFor
	}
}

// waitsForPace reports whether a link's waits may be the user's own doing, since its gateway is well and still speaks.
func (c *cell) waitsForPace(l *link, at time.Duration) bool {
	return c.pacedUntil != 0 && at < c.pacedUntil && !l.cutOff && at-l.heardAt < latestOverdue
}

// use makes l, which may be nil, the link that takes new attempts.
func (c *cell) use(l *link) {
	if old := c.link; old != nil && old.ctx.Err() == nil {
		old.left = c.callsOn(old)
	}
	c.link = l
	c.endBypass()
	c.bypass.nextDialAt = 0
	c.endTrouble()
	if l != nil {
		c.takeUpCaller(l)
		l.left = nil
		c.wakeSender(l)
	}
}

// watchLinks is part of each sweep that finds calls.
func (c *cell) watchLinks(at time.Duration) {
	if c.link == nil {
		return
	}
	for _, l := range c.links {
		if l == nil {
			continue
		}
		c.watchSilence(l)
		if l.trial.pending {
			l.trial.age += sweepEvery
		}
	}
	if c.link.inFlight > 0 || c.link.asked || c.bypass.awaitsAnswer() {
		c.trouble += sweepEvery
	}
	c.watchBypass(at)
	if winner := c.winner(); winner != nil && !c.waitsForPace(c.link, at) {
		c.use(winner)
	}
	if c.trouble < c.overdueAfter() {
		for _, l := range c.links {
			if l != nil && len(l.left) > 0 {
				c.repeatOverdue(l, at)
			}
		}
		return
	}
	// A gateway that hears of her takes a share of her pace, so a race that cannot move her would only slow her.
	if c.trouble >= c.nextRace && (c.hedgeCredit >= 2*hedgeCost || c.trouble >= lastingTrouble) && !c.waitsForPace(c.link, at) {
		c.race(at)
	}
	if c.lacksLink() {
		signal(c.lacking)
	}
}

// race begins a trial on each link, if there are several.
func (c *cell) race(at time.Duration) {
	if !slices.ContainsFunc(c.links, func(l *link) bool { return l != nil && l != c.link }) {
		return
	}
	c.nextRace = c.trouble + min(c.trouble, lastingTrouble)
	for _, l := range c.links {
		if l != nil && !l.trial.pending {
			c.hedgeCredit = max(c.hedgeCredit-hedgeCost, 0)
			c.beginTrial(l, at)
		}
	}
}

func (c *cell) beginTrial(l *link, at time.Duration) {
	if !l.trial.pending {
		l.trial = trial{unsent: true, pending: true, beganAt: at}
		c.wakeSender(l)
	}
}

func (c *cell) endTrial(l *link, code meta.Code, at time.Duration) {
	if !l.trial.pending {
		return
	}
	l.trial.pending = false
	inTouch := isFromCell(code) && !l.cutOff
	l.trial.passed = inTouch && code != meta.Overloaded
	switch {
	case l == c.link && inTouch:
		c.endTrouble() // if all left a gateway that is full, they would fill the next
	case l == c.link || !l.trial.passed:
	case l.gateway == 0 && c.nextRace == 0 && at-l.trial.beganAt < c.overdueAfter()/2:
		c.use(l) // the preferred gateway is well again
	}
}

// winner returns a link that has passed in this race, if the one in use has failed, has taken over twice as long, or has
// left a ping unanswered. The last matters after a stall of the cell, which makes the other's trial long too.
func (c *cell) winner() *link {
	if c.nextRace == 0 {
		return nil
	}
	own := c.link.trial
	mute := c.link.silence > pingAfter+c.overdueAfter()/2
	for _, l := range c.links {
		if l != nil && l != c.link && l.trial.passed && (!own.pending || mute || own.age > 2*l.trial.age) {
			return l
		}
	}
	return nil
}

// repeatOverdue sends again, through the link in use, the calls that are overdue on one that was left.
// Those that cannot be repeated go on waiting for it.
func (c *cell) repeatOverdue(l *link, at time.Duration) {
	lost := l.cutOff || !l.trial.passed && l.trial.age >= lastingTrouble
	isPaced := c.waitsForPace(l, at)
	overdue, waiting := at-c.overdueAfter(), false
	l.left = slices.DeleteFunc(l.left, func(tag uint64) bool {
		k := c.calls[tag]
		switch {
		case k == nil || k.link != l || !k.repeatable:
		case k.sentAt > overdue:
			return false
		case lost && !isPaced || k.op.IsUrgent():
			c.recall(k)
		case k.concurrent && !isPaced && k.leftOn == nil && c.hedgeCredit >= hedgeCost:
			c.hedgeCredit -= hedgeCost
			c.recall(k)
		default:
			waiting = true
			return false
		}
		return true
	})
	if waiting && at-l.trial.beganAt >= lastingTrouble {
		c.beginTrial(l, at)
	}
}
