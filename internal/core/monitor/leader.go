package monitor

import (
	"math"
	"slices"
	"time"

	"ledgerline/internal/core/bulk"
	"ledgerline/internal/core/flow"
	"ledgerline/internal/core/monitor/clock"
	"ledgerline/internal/core/monitor/control"
	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/monitor/logcheck"
	"ledgerline/internal/core/monitor/obligation"
	"ledgerline/internal/core/monitor/timers"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (

	// idleTicks is the longest time between rounds, and between views.
	idleTicks = node.Tenth / 2
	// fullIdleTicks is that time between rounds while the log is full. They only keep its wall time near the clocks'.
	fullIdleTicks = 60 * node.Second
	// stallTicks is how long a commit may take, beyond its round trip, before the leader stops judging.
	stallTicks = 2 * node.Tenth
	// waitTicks is the time over which waits are averaged.
	waitTicks = node.Second / 2

	// maxEntropyBytes is the most that a seat adds to a seed.
	maxEntropyBytes = 32
)

// leader is the soft state of one term's leader.
type leader struct {
	*Monitor
	term        uint64
	ticks       node.Ticks
	clock       *clock.Clock
	timers      *timers.Tally
	obligations *obligation.Book
	control     *control.Control
	// orders are those of the control entry in flight, and then those of the next.
	orders  []unanswered
	judge   *judge.Judge
	gate    *flow.Gate
	brakes  brakeTally
	gauge   *bulk.Gauge
	check   *logcheck.Check
	dating  dating
	drawing drawing
	// electedOnAWord says that a monitor which had taken an operator's word may have voted for this leader.
	electedOnAWord bool
	// rules are those of the next round. They are never older than the state's.
	rules meta.Rules
	// cells is how many a gateway must tell of, as of the next round. It is 0 until a warden has been heard.
	cells uint32
	// offer is the layout for the next round, or nil. The last was in round offeredIn.
	offer     *wire.CellLayout
	offeredIn uint64
	moving    moving
	// repeatedLayout says that a round has carried the committed layout since a monitor last linked.
	repeatedLayout bool
	// pause is a backup's. No other is taken before nextPauseAt.
	pause       pause
	nextPauseAt node.Ticks

	// undated are the writes that wait for the clocks to be read, oldest first.
	undated []undatedWrite
	// unresolved has each gateway's questions that wait for an answer.
	unresolved map[string][]*wire.Unresolved
	// inFlight are the rounds not yet committed.
	inFlight   []proposal
	proposedAt node.Ticks
	// closedAt is the same moment on the monotonic clock.
	closedAt   time.Duration
	roundTimes roundTimes
	// lastFull says that the latest round had no room for more.
	lastFull bool
	// flushIn is what was left, at the last flush, of the first gap for which requests wait, or 0.
	flushIn time.Duration
	// The last round was committed at committedAt, commitTook after its proposal.
	committedAt, commitTook node.Ticks
	lull                    lull
	punctuality             punctuality
	// wait is how long rounds have lately taken from their proposal to a majority.
	wait time.Duration
	// roundDue asks for a round, even an empty one.
	roundDue bool
	// copied is set once it has sent the executors a copy of the state. It first commits
	// a round, so that a leader whose log they refute sends none.
	copied               bool
	copiedSettings       settings
	copyLacksRevocations bool
	// toldRevoked is the list of the last History, or nil if a gateway may have missed that.
	toldRevoked []string

	// holders are those whose reports the tally counts.
	holders    [wire.SeatCount]*wire.Seat
	entropy    [wire.SeatCount][]byte
	wantsPurge [wire.SeatCount]bool
	// purgedAt is when two seats last agreed on a purge, and purgePresses says that this was soon after the time before.
	purgedAt     node.Ticks
	purgePresses bool
	// unpurged counts the writes since the last purge.
	unpurged uint64
	// decided has the decisions of the committed rounds that are not settled, oldest first.
	decided []decisions
	// voids sums the void decisions that every seat has listed.
	voids uint64
	// callers are what the gateways have told since the last view.
	callers []*wire.Callers
	// viewed is the last view.
	viewed *wire.Message

	feeds   map[string]*feed
	repeats map[string]*repeats
	relayed map[string]*relayAllowance
	placed  placements
	checks  leadChecks
	// answeredBelow is each gateway's word on its bundles, or 0 if it has given none on its present link.
	answeredBelow map[string]uint64
	heardAt       map[string]node.Ticks
}

// decisions are the timers that one round decides.
type decisions struct {
	round uint64
	pairs []uint64
}

func newLeader(m *Monitor) *leader {
	l := &leader{
		Monitor: m, term: m.applied.Term,
		clock: clock.New(len(m.cell.Monitors), node.Draw(m.env), clock.Stamps{
			LeaseMillis: m.state.LeaseTime, UnprovenMillis: m.state.UnprovenMs, WallTime: m.state.WallTime,
		}),
		dating:        newDating(),
		unresolved:    map[string][]*wire.Unresolved{},
		timers:        timers.New(),
		obligations:   obligation.New(m.cell, m.state),
		placed:        placements{unanswered: map[string][]*placement{}},
		checks:        newLeadChecks(m.env),
		relayed:       map[string]*relayAllowance{},
		answeredBelow: map[string]uint64{},
		feeds:         map[string]*feed{}, repeats: map[string]*repeats{}, heardAt: map[string]node.Ticks{},
	}
	for _, executor := range m.cell.Executors {
		l.repeats[executor.ID] = new(repeats)
		l.relayed[executor.ID] = new(relayAllowance)
	}
	l.followHolders()
	l.control = control.New(m.cell, m.state, m.census, func() uint64 { return node.Draw(m.env) })
	l.judge = l.control.Judge
	m.settleOwed()
	l.control.Repeat(m.owed)
	l.rules = firstRules(m.state)
	l.drawing.since = m.env.Now()
	l.electedOnAWord = m.words.any()
	l.cells = m.state.Cells
	l.check = logcheck.New(m.cell, m.env.Self().ID, node.Draw(m.env))
	l.check.HearMonitor(m.env.Self().ID, m.proof.Proven())
	if m.proof.Proven() {
		l.check.HearProvenElector(m.env.Self().ID)
	}
	if m.proof.Vouched() {
		l.check.Vouch()
	}
	l.askForHeads()
	l.gate = flow.NewGate(m.cell.RatedLoad)
	l.gauge = bulk.NewGauge(m.cell, m.env.Self().ID)
	l.roundDue = true // no read can be placed before it
	l.announce(true)
	return l
}

func (l *leader) receive(from *node.Peer, message *wire.Message) {
	if from.Kind == node.Executor && l.judge.Fenced(from) {
		return
	}
	switch body := message.Body.(type) {
	case *wire.Message_Submission:
		l.takeReceipt(from.ID, body.Submission)
		l.noteCallers(body.Submission.Callers)
		l.hearDemand(from.ID, body.Submission.Demand)
		l.submitted(from.ID, body.Submission)
	case *wire.Message_Vote:
		l.voted(from, body.Vote)
	case *wire.Message_Reports:
		l.reported(from, body.Reports)
	case *wire.Message_Statement:
		l.control.Certifier.Statement(from, body.Statement)
	case *wire.Message_Status:
		l.subscribe(from, body.Status)
	case *wire.Message_Replies:
		l.relay(from, body.Replies)
	case *wire.Message_Head:
		l.check.HearExecutor(from.ID, body.Head, l)
	case *wire.Message_Reading:
		l.dating.read(from.ID, body.Reading.WallTime)
		if body.Reading.Proven && l.replica.electedIn[l.idOf(from.ID)] == l.term {
			l.check.HearProvenElector(from.ID)
		}
		l.takeReading(from.ID, body.Reading)
	case *wire.Message_Echo:
		l.gauge.Echoed(from.ID, body.Echo.GetSentAt())
	case *wire.Message_Dispute:
		l.judge.Dispute(from.ID, body.Dispute)
	case *wire.Message_Complaint:
		l.control.Certifier.Complaint(from.ID, body.Complaint)
	case *wire.Message_Command:
		l.command(from.ID, body.Command)
	case *wire.Message_Processes:
		l.considerOffers(body.Processes.Offers)
		if l.onlookers[from.ID] {
			l.env.Send(from.ID, l.viewed)
		}
	}
}

// unanswered is an order that is on its way into the log.
type unanswered struct {
	gateway string
	command *wire.Command
}

// command answers at once, unless the order is one that the log records. If this monitor
// stops leading first, the gateway tells the administrator that the outcome is unknown.
func (l *leader) command(gateway string, command *wire.Command) {
	order := unanswered{gateway, command}
	waiting := l.control.WaitingOrders()
	err := l.obey(order)
	switch {
	case l.pause.order == order: // confirmPause answers it
	case l.control.WaitingOrders() > waiting:
		l.orders = append(l.orders, order)
	default:
		l.conclude(gateway, command, err)
	}
}

func (l *leader) answerOrders(committed int) {
	for _, order := range l.orders[:committed] {
		l.conclude(order.gateway, order.command, nil)
	}
	l.orders = slices.Delete(l.orders, 0, committed)
}

func (l *leader) link(peer *node.Peer, up bool) {
	l.obligations.Link(peer.ID)
	l.repeatedLayout = l.repeatedLayout && peer.Kind != node.Monitor
	delete(l.answeredBelow, peer.ID)
	l.placed.answer(peer.ID, math.MaxUint64) // a gateway sends its reads again on a new link
	if peer.Kind == node.Executor {
		delete(l.feeds, peer.ID)
	}
	if peer.Kind == node.Gateway {
		l.toldRevoked = nil
	}
	if up {
		l.announce(peer.Kind == node.Gateway)
	}
	if up && peer.Kind == node.Executor && l.copied {
		l.sendStateCopy(node.Member{ID: peer.ID})
	}
}

func (l *leader) tick() {
	l.ticks++
	l.dating.read(l.env.Self().ID, l.env.Wall().UnixNano())
	l.tickCheck()
	if (!l.stalled() || l.plods()) && l.check.Passed() {
		l.control.Tick(l.obligations, judge.Strain{Waits: l.gate.Waits(), Starved: l.gate.Starved(), Busy: l.gate.Busy()})
	}
	l.roundDue = l.roundDue || l.ticks-l.proposedAt >= l.idleGap()
	l.tickTimers()
	l.obligations.Tick()
	l.placed.tick(l.ticks, l.judge.Settled())
	l.checks.tick()
	l.countCells()
	l.tickPause()
	l.tickGate()
	l.noteWait()
	l.probeClocks()
	l.probeLinks()
	if l.ticks%idleTicks == 0 {
		l.announce(false)
	}
}

func (l *leader) idleGap() node.Ticks {
	if l.logIsFull() {
		return fullIdleTicks
	}
	return idleTicks
}

func (l *leader) tickTimers() {
	l.timers.Tick()
	for len(l.decided) > 0 && l.decided[0].round <= l.judge.Settled() {
		l.timers.Executed(l.decided[0].pairs)
		l.decided[0] = decisions{}
		l.decided = l.decided[1:]
	}
}

func (l *leader) noteWait() {
	wait := l.judge.Unsettled().Age
	if len(l.inFlight) > 0 {
		wait += l.ticks - l.inFlight[0].at
	}
	l.wait += (wait.Duration() - l.wait) / time.Duration(waitTicks)
}

func (l *leader) stalled() bool {
	return len(l.inFlight) > 0 && l.ticks-l.inFlight[0].at > stallTicks+l.fitness.Distance().Majority
}

// committed follows the state past one of this leader's rounds.
func (l *leader) committed(round *wire.Round, delivery *wire.Delivery) {
	l.committedAt = l.ticks
	l.commitTook = l.ticks - l.inFlight[0].at
	l.inFlight = slices.Delete(l.inFlight, 0, 1)
	if len(round.Decisions) > 0 {
		l.decided = append(l.decided, decisions{delivery.Number, round.Decisions})
	}
	l.gate.Release(round.Writes)
	l.control.Committed(round)
	l.confirmPause(delivery)
	l.followHolders()
	c := round.Control
	began := !l.copied || l.state.Era().GetBegan() == round.WallTime // after a leap, the era begins a round later
	l.answerOrders(len(c.GetOrders()))
	// A copy has the whole list. Until a checkpoint takes a revocation in, the journals have it.
	l.copyLacksRevocations = l.copyLacksRevocations || len(c.GetRevoke()) > 0
	if !l.copied || changesStateCopy(c) || l.settings() != l.copiedSettings || l.copyLacksRevocations && c.GetCertify() != nil {
		l.copied, l.copiedSettings, l.copyLacksRevocations = true, l.settings(), false
		l.sendStateCopy(l.cell.Executors...)
	}
	if changed := began || len(c.GetEjections())+len(c.GetRestorations())+len(c.GetRevoke()) > 0; changed || c.ChangesSeats() {
		l.announce(changed)
	}
	if certificate := c.GetCertify(); certificate != nil {
		for _, executor := range l.cell.Executors {
			l.sendCertificates(executor.ID, certificate.Number)
		}
	}
}
