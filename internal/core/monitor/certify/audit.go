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
	// orders take turns with each other, and together with the sweep.
	orders []*order
	// dispute is the last audit that ended, at disputedAt, in dissent and no verdict.
	dispute    *wire.Tie
	disputedAt node.Ticks
	// ties wait to be committed.
	ties []*wire.Tie
}

type audit struct {
	*wire.Audit
	checkpoint uint64
	openedAt   node.Ticks
	// order is nil for an audit of the sweep.
	order *order
	poll  judge.Statements
	// expected are the executors that were current at the cut.
	expected []string
	// pending is set while there is dissent, and copies are awaited for a verdict.
	pending bool
	// decided is set, at decidedAt, when two variants agree.
	decided   bool
	decidedAt node.Ticks
	// owing are the holders and challengers that were keeping up at the cut, and have not answered.
	owing []auditor
}

// auditor is the instance that was voting at the cut. A later one may never stop at that checkpoint, even if it had started by then.
type auditor struct {
	seat     *wire.Seat
	instance uint64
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
	if len(a.orders) > 0 && (len(a.open) == 0 || !a.open[len(a.open)-1].Ordered) {
		return &wire.Audit{Start: a.orders[0].cursor, Seed: c.draw(), Ordered: true}
	}
	return &wire.Audit{Start: a.cursor, Seed: c.draw()}
}

func (c *Certifier) openAudit(question *wire.Audit) {
	opened := &audit{Audit: question, checkpoint: c.state.LastCut(), openedAt: c.judge.Now()}
	if question.Ordered {
		opened.order = c.audits.takeTurn()
	}
	for _, seat := range c.state.Seats {
		if standing := c.judge.Standing(seat); standing.Ready() {
			opened.owing = append(opened.owing, auditor{seat, standing.Voter})
		}
	}
	a := &c.audits
	for _, member := range c.cell.Executors {
		if c.judge.Current(member.ID) {
			a.missed[member.ID]++
			opened.expected = append(opened.expected, member.ID)
		}
	}
	a.open = append(a.open[max(len(a.open)+1-maxAudits, 0):], opened)
	a.openedAt = c.judge.Now()
}

func (c *Certifier) audited(from *node.Peer, s *wire.Statement) {
	i := slices.IndexFunc(c.audits.open, func(a *audit) bool { return a.checkpoint == s.Number })
	if i < 0 {
		return
	}
	a := c.audits.open[i]
	a.owing = slices.DeleteFunc(a.owing, func(o auditor) bool { return o.seat.Executor == from.ID })
	if a.poll.Has(from.ID) {
		return
	}
	c.audits.missed[from.ID] = 0
	judge.Enter(&a.poll, from, s)
	a.pending = !a.poll.Unanimous()
	c.weigh(a)
	agreed, _, found := a.poll.Majority()
	if found && !a.decided {
		a.decided = true
		a.decidedAt = c.judge.Now()
		c.audits.goOn(a, agreed.Evidence.Subject)
	}
}

// weigh judges an audit's dissent, once the copies that have not answered can no longer change the verdict.
func (c *Certifier) weigh(a *audit) {
	if !a.pending {
		return
	}
	awaited := c.awaited(a)
	judged := c.judge.WeighStores(&a.poll, awaited, wire.AuditDigest)
	a.pending = !judged && len(awaited) > 0
	if !judged && !a.pending {
		c.noteDispute(a)
	}
}

// awaited returns the variants of the copies that an audit could reach, and that have not answered.
func (c *Certifier) awaited(a *audit) (variants []string) {
	if c.judge.Now()-a.openedAt >= storeTicks {
		return nil
	}
	for _, member := range c.cell.Executors {
		reachable := slices.Contains(a.expected, member.ID) || c.judge.Replayable(member.ID)
		if reachable && !c.state.Frozen(member.ID) && !a.poll.Has(member.ID) {
			variants = append(variants, member.Variant)
		}
	}
	return variants
}

// Audits is part of judge.Obligations. What an executor says of itself can only make it overdue sooner:
// an audit is due once it says that it has passed that checkpoint, and at the latest after storeTicks.
// One that votes has a whole store, so if it denies that it owes every audit.
func (c *Certifier) Audits(seat *wire.Seat) (delivered, due uint64) {
	status := c.census.Of(seat.Executor).Status
	denies := c.judge.Standing(seat).Proved && status.GetPhase() != wire.Status_WHOLE
	self := auditor{seat, c.census.Of(seat.Executor).Process.GetInstance()}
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
