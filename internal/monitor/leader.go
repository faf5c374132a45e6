package monitor

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/monitor/clock"
	"ledgerline/internal/monitor/judge"
	"ledgerline/internal/monitor/timers"
	"ledgerline/internal/node"
	"ledgerline/internal/wire"
)

const (
	// maxInFlight is how many rounds may await their commit. Requests that arrive
	// meanwhile gather, so rounds grow with the load and a lone request never waits.
	maxInFlight = 2
	// While the seats have busyCost of work in hand, rounds are at least paceGap
	// apart: each costs six syncs and three signatures, however little it holds.
	busyCost = 128
	paceGap  = 1400 * time.Microsecond
	// These bound one round, so that neither a burst nor a cliff of expiries makes a long one.
	maxRoundCalls     = 1024
	maxRoundBytes     = 2 << 20
	maxRoundDecisions = 512

	// idleTicks is the longest time between rounds, and between views.
	idleTicks = node.Tenth / 2
	// stallTicks is how long a commit may take before the leader stops judging.
	stallTicks = 2 * node.Tenth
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

	// waiting are the admitted bundles, and inFlight the rounds not yet committed.
	waiting    []*wire.Bundle
	inFlight   []proposal
	proposedAt node.Ticks
	// closedAt is the same moment on the monotonic clock.
	closedAt time.Duration
	// roundDue asks for a round, even an empty one.
	roundDue bool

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

type proposal struct {
	at node.Ticks
	// reads are the calls of the round's read bundles, which the log does not hold.
	reads [][]byte
}

func newLeader(m *Monitor) *leader {
	l := &leader{
		Monitor: m, term: m.applied.Term,
		clock:  clock.New(m.state.LeaseTime, m.state.WallTime),
		timers: timers.New(m.state.LeaseTime),
		feeds:  map[string]*feed{}, repeats: map[string]*repeats{}, heardAt: map[string]node.Ticks{},
	}
	for _, executor := range m.cell.Executors {
		l.repeats[executor.ID] = new(repeats)
	}
	l.judge = judge.New(m.cell, m.state, m.census, l.timers, func() uint64 { return node.Draw(m.env) })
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
	case *wire.Message_Reading:
		l.read(from.ID, body.Reading)
	case *wire.Message_Dispute:
		l.judge.Dispute(from.ID, body.Dispute)
	case *wire.Message_Complaint:
		l.judge.Complaint(from.ID, body.Complaint)
	case *wire.Message_Command:
		l.conclude(from.ID, body.Command, l.judge.Command(body.Command))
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
}

func (l *leader) reported(from *node.Peer, reports *wire.Reports) {
	l.judge.Reports(from, reports.Timers, l.clock.LeaseTime())
	if seat := l.judge.SeatOf(from); seat >= 0 && seat < wire.SeatCount {
		l.wantsPurge[seat] = reports.WantsPurge
		l.entropy[seat] = reports.Entropy[:min(len(reports.Entropy), 32)]
	}
}

// relay passes a seat's replies to probes on to their gateway.
func (l *leader) relay(from *node.Peer, replies *wire.Replies) {
	if seat := l.judge.SeatOf(from); seat >= 0 {
		if asked := l.judge.Probed(seat, replies); len(asked) > 0 {
			relay := &wire.Relay{Executor: from.ID, Incarnation: from.Incarnation, Replies: asked}
			l.env.Send(replies.Gateway, &wire.Message{Body: &wire.Message_Relay{Relay: relay}})
		}
	}
}

// read takes a follower's clock, and hands over to it if it hears the seats and
// this monitor does not, or if this one must restart and it need not.
func (l *leader) read(follower string, reading *wire.Reading) {
	l.heardAt[follower] = l.ticks
	l.clock.Read(1+slices.Index(l.peers(), follower), reading.Serial, time.Duration(reading.Monotonic), reading.WallTime)
	if l.judge.CutOff(reading.Hears) || l.relievedBy(follower) {
		l.replica.raft.TransferLeader(l.raftID(follower))
	}
}

func (l *leader) relievedBy(follower string) bool {
	if !l.census.Of(l.env.Self().ID).Process.GetOutdated() {
		return false
	}
	for _, m := range l.monitors() {
		if m.Role != wire.Member_LEADER && (m.Role != wire.Member_FOLLOWER || m.Process.GetOutdated()) {
			return false
		}
	}
	return follower == l.peers()[0]
}

func (l *leader) tick() {
	l.ticks++
	if !l.stalled() {
		l.judge.Tick()
	}
	l.roundDue = l.roundDue || l.ticks-l.proposedAt >= idleTicks
	l.timers.Tick()
	l.gate.tick(l.judge)
	l.probeClocks()
	if l.ticks%idleTicks == 0 {
		l.announce(false)
	}
}

func (l *leader) stalled() bool { return len(l.inFlight) > 0 && l.ticks-l.inFlight[0].at > stallTicks }

func (l *leader) probeClocks() {
	var witnesses []int64
	for _, seat := range l.state.Seats[:wire.SeatCount] {
		if !seat.Empty() && l.census.Hears(seat.Executor) {
			witnesses = append(witnesses, l.census.Of(seat.Executor).Status.WallTime)
		}
	}
	serial := l.clock.Tick(l.acceptsRenewals(), witnesses)
	l.clock.Read(0, serial, l.env.Now(), l.env.Wall().UnixNano())
	probe := &wire.Message{Body: &wire.Message_Probe{Probe: &wire.Probe{Serial: serial}}}
	for _, peer := range l.peers() {
		l.env.Send(peer, probe)
	}
}

// acceptsRenewals reports whether a holder could renew its lease now. While
// none can, lease time stands still.
func (l *leader) acceptsRenewals() bool {
	reachable := slices.ContainsFunc(l.cell.Gateways, func(id string) bool { return l.census.Of(id).Linked })
	_, refused := l.refusal(&wire.Bundle{Urgent: true})
	return reachable && !refused && !l.stalled()
}

// flush closes rounds while there is work and room, and feeds the seats.
func (l *leader) flush() {
	l.deliver()
	for len(l.inFlight) < maxInFlight && l.clock.Ready() && !l.pacing() && l.replica.raft.BasicStatus().LeadTransferee == 0 {
		round := &wire.Round{LeaseTime: l.clock.LeaseTime(), Control: l.judge.Decide(), Purge: l.purgeAgreed()}
		if round.Control == nil && !round.Purge && len(l.waiting) == 0 && !l.timers.Due(round.LeaseTime) && !l.roundDue {
			return
		}
		l.roundDue = false
		if err := l.propose(round); err != nil {
			l.env.Fail(err)
			return
		}
	}
}

func (l *leader) pacing() bool {
	gap := l.env.Now() - l.closedAt
	return gap > 0 && gap < paceGap && l.judge.Unsettled().Cost >= busyCost
}

func (l *leader) purgeAgreed() bool {
	asking := 0
	for _, wants := range l.wantsPurge {
		if wants {
			asking++
		}
	}
	// Reports sent before the last purge arrived must not order another.
	if asking < 2 || l.ticks-l.purgedAt < 4 || l.judge.Stalled() > node.Tenth {
		return false
	}
	l.wantsPurge, l.purgedAt = [wire.SeatCount]bool{}, l.ticks
	return true
}

func (l *leader) propose(round *wire.Round) error {
	number := l.state.Round + uint64(len(l.inFlight)) + 1
	round.WallTime, round.Seed = l.clock.Stamp(), l.seed()
	round.Decisions = l.timers.Decide(number, round.LeaseTime, maxRoundDecisions)
	if seats := uint64(l.judge.Seated()); seats > 0 {
		round.Voided, l.voids = l.voids/seats, l.voids%seats
	}
	proposed := proposal{at: l.ticks, reads: l.fill(round)}
	data, err := proto.Marshal(round)
	if err != nil {
		return err
	}
	l.inFlight, l.proposedAt, l.closedAt = append(l.inFlight, proposed), l.ticks, l.env.Now()
	l.preview(&wire.Preview{Number: number, Round: data, Reads: proposed.reads})
	return l.replica.raft.Propose(data)
}

// fill moves waiting bundles into a round, and returns the calls of the reads.
func (l *leader) fill(round *wire.Round) (reads [][]byte) {
	taken, calls, size := 0, 0, 0
	for _, bundle := range l.waiting {
		if calls >= maxRoundCalls || size >= maxRoundBytes {
			break
		}
		taken, calls, size = taken+1, calls+int(bundle.Count), size+len(bundle.Calls)
		if !bundle.Reads {
			round.Writes = append(round.Writes, bundle)
			continue
		}
		digest := wire.Hash(bundle.Calls)
		reads = append(reads, bundle.Calls)
		round.Reads = append(round.Reads, &wire.Bundle{
			Gateway: bundle.Gateway, Id: bundle.Id, Digest: digest[:], Reads: true,
			Probe: bundle.Probe, Cost: bundle.Cost, Count: bundle.Count,
		})
	}
	l.waiting = slices.Delete(l.waiting, 0, taken)
	return reads
}

// seed hashes the seats' entropy with the leader's own, which no executor can
// know in advance, and so none can steer the result.
func (l *leader) seed() []byte {
	var own [32]byte
	l.env.Random(own[:])
	sum := wire.Hash(own[:], l.entropy[0], l.entropy[1], l.entropy[2])
	return sum[:]
}

// committed follows the state past one of this leader's rounds.
func (l *leader) committed(round *wire.Round, delivery *wire.Delivery) {
	l.reads.add(delivery, round, l.inFlight[0].reads)
	l.inFlight = slices.Delete(l.inFlight, 0, 1)
	l.gate.committed(round)
	l.judge.Committed(round)
	c := round.Control
	if changed := len(c.GetEjections())+len(c.GetRestorations())+len(c.GetRevoke()) > 0; changed || len(c.GetSeatings()) > 0 || c.GetRetire() != "" {
		l.announce(changed)
	}
	if certificate := c.GetCertify(); certificate != nil {
		for _, executor := range l.cell.Executors {
			l.sendCertificates(executor.ID, certificate.Number)
		}
	}
}

// announce sends the view to all who follow it, and the ejections to the gateways.
func (l *leader) announce(withHistory bool) {
	view := l.judge.View()
	view.Term, view.Leader = l.term, l.env.Self().ID
	view.Members = append(l.monitors(), view.Members...)
	if l.history.size() > maxLogBytes {
		view.Alarms = append(view.Alarms, "too few executors hold a checkpoint for the log to be trimmed: requests are refused")
	}
	viewed := &wire.Message{Body: &wire.Message_View{View: view}}
	history := &wire.Message{Body: &wire.Message_History{History: &wire.History{
		Ejections: slices.Clone(l.state.Ejections), Revoked: slices.Clip(l.state.Revoked),
	}}}
	for _, gateway := range l.cell.Gateways {
		if withHistory {
			l.env.Send(gateway, history)
		}
		l.env.Send(gateway, viewed)
	}
	for _, executor := range l.cell.Executors {
		l.env.Send(executor.ID, viewed)
	}
	// The followers' links need it, to refuse the keys that are condemned.
	for _, other := range slices.Concat(l.wardens, l.peers()) {
		l.env.Send(other, viewed)
	}
}

func (l *leader) monitors() (members []*wire.Member) {
	for _, id := range l.cell.Monitors {
		member := &wire.Member{Id: id, Process: l.census.Of(id).Process}
		switch {
		case id == l.env.Self().ID:
			member.Role = wire.Member_LEADER
		case !l.census.Of(id).Linked || l.ticks-l.heardAt[id] > node.Second:
		case l.replica.matched(l.raftID(id))+maxFollowerLag >= l.applied.Index && l.replica.matched(l.raftID(id)) > 0:
			member.Role = wire.Member_FOLLOWER
		default:
			member.Role = wire.Member_REBUILDING
		}
		members = append(members, member)
	}
	return members
}

// maxFollowerLag is how many entries a monitor may lack and still be shown as a follower.
const maxFollowerLag = 2000
