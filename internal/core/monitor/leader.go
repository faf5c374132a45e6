package monitor

import (
	"slices"
	"time"

	"ledgerline/internal/core/monitor/clock"
	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/monitor/logcheck"
	"ledgerline/internal/core/monitor/timers"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (

	// idleTicks is the longest time between rounds, and between views.
	idleTicks = node.Tenth / 2
	// stallTicks is how long a commit may take before the leader stops judging.
	stallTicks = 2 * node.Tenth
	// waitTicks is the time over which waits are averaged.
	waitTicks = node.Second / 2

	// maxEntropyBytes is the most that a seat adds to a seed.
	maxEntropyBytes = 32
)

// leader is the soft state of one term's leader.
type leader struct {
	*Monitor
	term   uint64
	ticks  node.Ticks
	clock  *clock.Clock
	timers *timers.Tally
	judge  *judge.Judge
	gate   gate
	check  *logcheck.Check
	// rules are those of the next round. They are never older than the state's.
	rules meta.Rules

	// waiting are the admitted bundles, and inFlight the rounds not yet committed.
	waiting    []*wire.Bundle
	inFlight   []proposal
	proposedAt node.Ticks
	// closedAt is the same moment on the monotonic clock.
	closedAt time.Duration
	// wait is how long rounds have lately taken from their proposal to a majority.
	wait time.Duration
	// roundDue asks for a round, even an empty one.
	roundDue bool
	// copied is set once it has sent the executors a copy of the state. It first commits
	// a round, so that a leader whose log they refute sends none.
	copied bool

	entropy    [wire.SeatCount][]byte
	wantsPurge [wire.SeatCount]bool
	purgedAt   node.Ticks
	// voids sums the void decisions that every seat has listed.
	voids uint64

	feeds   map[string]*feed
	repeats map[string]*repeats
	reads   reads
	heardAt map[string]node.Ticks
}

func newLeader(m *Monitor) *leader {
	l := &leader{
		Monitor: m, term: m.applied.Term,
		clock:  clock.New(len(m.cell.Monitors), m.state.LeaseTime, m.state.WallTime),
		timers: timers.New(m.state.LeaseTime),
		feeds:  map[string]*feed{}, repeats: map[string]*repeats{}, heardAt: map[string]node.Ticks{},
	}
	for _, executor := range m.cell.Executors {
		l.repeats[executor.ID] = new(repeats)
	}
	l.judge = judge.New(m.cell, m.state, m.census, l.timers, func() uint64 { return node.Draw(m.env) })
	l.rules = firstRules(m.state)
	l.check = logcheck.New(m.cell, node.Draw(m.env))
	l.check.HearMonitor(m.env.Self().ID, m.proof.Proven())
	l.askForHeads()
	l.gate = newGate(m.cell.RatedLoad)
	l.announce(true)
	return l
}

func (l *leader) receive(from *node.Peer, message *wire.Message) {
	if from.Kind == node.Executor && l.judge.Fenced(from) {
		return
	}
	switch body := message.Body.(type) {
	case *wire.Message_Submission:
		l.admit(body.Submission.Bundles)
	case *wire.Message_Vote:
		l.judge.Vote(from, body.Vote)
		if seat := l.judge.SeatOf(from); seat >= 0 && seat < wire.SeatCount {
			l.voids += uint64(len(body.Vote.Void) / 2)
		}
	case *wire.Message_Reports:
		l.reported(from, body.Reports)
	case *wire.Message_Statement:
		l.judge.Statement(from, body.Statement)
	case *wire.Message_Status:
		l.subscribe(from, body.Status)
	case *wire.Message_Replies:
		l.relay(from, body.Replies)
	case *wire.Message_Head:
		l.check.HearExecutor(from.ID, body.Head, l)
	case *wire.Message_Reading:
		l.takeReading(from.ID, body.Reading)
	case *wire.Message_Dispute:
		l.judge.Dispute(from.ID, body.Dispute)
	case *wire.Message_Complaint:
		l.judge.Complaint(from.ID, body.Complaint)
	case *wire.Message_Command:
		l.conclude(from.ID, body.Command, l.obey(body.Command))
	}
}

func (l *leader) link(peer *node.Peer, up bool) {
	if peer.Kind == node.Executor {
		delete(l.feeds, peer.ID)
		l.judge.Excuse(peer.ID, l.clock.LeaseTime())
	}
	if up {
		l.announce(peer.Kind == node.Gateway)
	}
	if up && peer.Kind == node.Executor && l.copied {
		l.sendStateCopy(node.Member{ID: peer.ID})
	}
}

func (l *leader) reported(from *node.Peer, reports *wire.Reports) {
	l.judge.Reports(from, reports.Timers, l.clock.LeaseTime())
	if seat := l.judge.SeatOf(from); seat >= 0 && seat < wire.SeatCount {
		l.wantsPurge[seat] = reports.WantsPurge
		l.entropy[seat] = reports.Entropy[:min(len(reports.Entropy), maxEntropyBytes)]
	}
}

// relay passes a seat's replies to probes on to their gateway.
func (l *leader) relay(from *node.Peer, replies *wire.Replies) {
	if seat := l.judge.SeatOf(from); seat >= 0 {
		if asked := l.judge.Probed(seat, replies); len(asked) > 0 {
			relay := &wire.Relay{Executor: from.ID, Incarnation: from.Incarnation, Replies: asked, Statement: replies.Statement}
			l.env.Send(replies.Gateway, &wire.Message{Body: &wire.Message_Relay{Relay: relay}})
		}
	}
}

func (l *leader) tick() {
	l.ticks++
	l.tickCheck()
	if !l.stalled() && l.check.Passed() {
		l.judge.Tick()
	}
	l.roundDue = l.roundDue || l.ticks-l.proposedAt >= idleTicks
	l.timers.Tick()
	l.gate.tick(l.judge)
	l.noteWait()
	l.probeClocks()
	if l.ticks%idleTicks == 0 {
		l.announce(false)
	}
}

func (l *leader) noteWait() {
	wait := l.judge.Unsettled().Age
	if len(l.inFlight) > 0 {
		wait += l.ticks - l.inFlight[0].at
	}
	l.wait += (wait.Duration() - l.wait) / time.Duration(waitTicks)
}

func (l *leader) stalled() bool { return len(l.inFlight) > 0 && l.ticks-l.inFlight[0].at > stallTicks }

// committed follows the state past one of this leader's rounds.
func (l *leader) committed(round *wire.Round, delivery *wire.Delivery) {
	l.past.readBytes += uint64(l.reads.add(delivery, round, l.inFlight[0].reads))
	l.inFlight = slices.Delete(l.inFlight, 0, 1)
	l.gate.committed(round)
	l.judge.Committed(round)
	c := round.Control
	if !l.copied || changesStateCopy(c) {
		l.copied = true
		l.sendStateCopy(l.cell.Executors...)
	}
	if changed := len(c.GetEjections())+len(c.GetRestorations())+len(c.GetRevoke()) > 0; changed || len(c.GetSeatings()) > 0 || c.GetRetire() != "" {
		l.announce(changed)
	}
	if certificate := c.GetCertify(); certificate != nil {
		for _, executor := range l.cell.Executors {
			l.sendCertificates(executor.ID, certificate.Number)
		}
	}
}
