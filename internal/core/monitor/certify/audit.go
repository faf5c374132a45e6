package certify

import (
	"slices"

	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// auditTicks is the least time between audits.
	auditTicks = node.Second / 2
	// maxAudits bounds those kept open for executors that lag.
	maxAudits = 256
	// storeTicks is how long a store may take to reach an audit that two variants have
	// answered. It is generous, because every engine stalls.
	storeTicks = 60 * node.Second
	// alarmingMisses is how many audits in a row a current copy may leave unanswered. A restart costs a few.
	alarmingMisses = 20
)

// audits sweep the whole state of every executor, a range at a time, to find
// damage in records that no client reads.
type audits struct {
	cursor   []byte
	openedAt node.Ticks
	open     []*audit
	// missed counts, for each executor, the audits that found it current since it last answered one.
	missed map[string]int
}

type audit struct {
	checkpoint uint64
	poll       judge.Statements
	// decided is set, at decidedAt, when two variants agree.
	decided   bool
	decidedAt node.Ticks
	// owing are the holders and challengers that were keeping up at the cut, and have not answered.
	owing []auditor
}

// auditor has the life that its warden gave it. A later one may never stop at that checkpoint.
type auditor struct {
	seat *wire.Seat
	life uint64
}

// nextAudit returns the audit for the checkpoint being cut, if one is due. The
// sweep goes on from where the last was agreed to end.
func (c *Certifier) nextAudit() *wire.Audit {
	a := &c.audits
	wait := auditTicks
	if len(a.open) > 0 && !a.open[len(a.open)-1].decided {
		wait *= 20
	}
	if c.judge.Now()-a.openedAt < wait {
		return nil
	}
	return &wire.Audit{Start: a.cursor, Seed: c.draw()}
}

func (c *Certifier) openAudit() {
	opened := &audit{checkpoint: c.state.LastCut()}
	for _, seat := range c.state.Seats {
		if c.judge.Standing(seat).Ready() {
			opened.owing = append(opened.owing, c.auditor(seat))
		}
	}
	a := &c.audits
	for _, member := range c.cell.Executors {
		if c.judge.Current(member.ID) {
			a.missed[member.ID]++
		}
	}
	a.open = append(a.open[max(len(a.open)+1-maxAudits, 0):], opened)
	a.openedAt = c.judge.Now()
}

func (c *Certifier) auditor(seat *wire.Seat) auditor {
	return auditor{seat, c.census.Of(seat.Executor).Process.GetLife()}
}

func (c *Certifier) audited(from *node.Peer, s *wire.Statement) {
	i := slices.IndexFunc(c.audits.open, func(a *audit) bool { return a.checkpoint == s.Number })
	if i < 0 {
		return
	}
	a := c.audits.open[i]
	if !a.poll.Has(from.ID) {
		c.audits.missed[from.ID] = 0
	}
	a.owing = slices.DeleteFunc(a.owing, func(o auditor) bool { return o.seat.Executor == from.ID })
	c.judge.Weigh(&a.poll, from, s, wire.AuditDigest)
	agreed, _, found := a.poll.Majority()
	if found && !a.decided {
		a.decided = true
		a.decidedAt = c.judge.Now()
		c.audits.cursor = agreed.Evidence.Subject
	}
}

// Audits is part of judge.Duties. What an executor says of itself can only hasten its debt:
// an audit is due once it says that it has passed that checkpoint, and at the latest after storeTicks.
// One that votes has a whole store, so if it denies that it owes every audit.
func (c *Certifier) Audits(seat *wire.Seat) (paid, due uint64) {
	status := c.census.Of(seat.Executor).Status
	denies := c.judge.Standing(seat).Proved && status.GetPhase() != wire.Status_WHOLE
	self := c.auditor(seat)
	for _, a := range c.audits.open {
		if !a.decided {
			continue
		}
		passed := status.GetApplied() >= a.checkpoint || c.judge.Now()-a.decidedAt >= storeTicks
		if denies || passed && slices.Contains(a.owing, self) {
			return a.checkpoint - 1, a.checkpoint
		}
	}
	return 0, 0
}
