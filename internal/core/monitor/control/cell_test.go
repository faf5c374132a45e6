package control

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/monitor/census"
	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/monitor/timers"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// roundTicks is the time between the rounds of a running cell.
const roundTicks = node.Tenth / 2

// cell surrounds the real control, state and tally with a leader's loop and with
// puppets for executors and wardens. The transcripts and the model check both
// drive it by the commands of script_test.go.
type cell struct {
	layout  *node.Cell
	state   *state.State
	census  *census.Census
	tally   *timers.Tally
	control *Control
	judge   *judge.Judge
	puppets []*puppet
	now     node.Ticks
	// electedAt is the last round before the present leader's.
	electedAt uint64

	// inFlight is the round that has been proposed and not committed.
	inFlight *wire.Round
	// renewed are the timers whose decisions will be void, and decided has the round of each other one.
	renewed []uint64
	decided map[uint64]uint64
	// askNext places a read with the next round, and asking one with every round. readAt is the last round that had one.
	askNext, asking bool
	readAt          uint64
	strain          judge.Strain
	// The sweep takes lastRange+1 audits.
	lastRange byte
	// damagedIn is the first round on which two variants agreed falsely, or 0. falseVotes has a variant that voted so, by round.
	damagedIn  uint64
	falseVotes map[uint64]string
	// writes are in every round.
	writes []*wire.Bundle
	// costs[i] is that of the writes in round i+1.
	costs []uint32
	// onCommit sees each control entry once it has been applied, with the seats before it.
	onCommit func(c *wire.Control, before []*wire.Seat)
}

// puppet is an executor, with the truth about it.
type puppet struct {
	id, variant           string
	incarnation, instance uint64
	badSector             bool
	down, damaged         bool
	shortOfSpace          bool
	machine               string
	outdated              bool
	// wardenDelay, once it is set, is that of every other report on it.
	wardenDelay *time.Duration
	// habit is how it behaves while the cell runs: see work.
	habit string
	// turns is the habit that replaces it while it holds a seat.
	turns string
	// speed is the cost that one that is paced can do in the time of a round, and effort what it has put into its next.
	speed, effort uint32
	// A puppet that flaps breaks its link after every round. One that feigns says that it is rebuilding.
	flaps, feigns bool
	// The copy of one that is flushing is not durable, and that of one that is forked is from another log.
	flushing, forked, stranded bool
	setAside, waiting          string
	// tornUntil is the first checkpoint at which its store is whole.
	tornUntil uint64
	// rotsLast has its store differ in the sweep's last range.
	rotsLast bool
	// holds is the checkpoint on its disk, and claims the one that it says is.
	holds, claims uint64
	keptBytes     uint64
	room          *uint64
	replayed      *wire.Replayed
	// opening is what one that is hung says all the same.
	opening *wire.Opening
	// restarts counts the processes that began with a new warden, which saw no exit.
	restarts uint64

	// The rest is its work in the seat that it took in this epoch.
	epoch, voted, attested uint64
	// truthful says that one of those votes was true.
	truthful bool
	fired    []uint64
	// unanswered is the first round whose request it has yet to answer, or 0.
	unanswered uint64
}

// newCell starts the named executors, whose variant is their first letter, and seats three.
func newCell(ids []string) *cell { return newCellWith(new(node.Cell), ids) }

func newCellWith(layout *node.Cell, ids []string) *cell {
	c := &cell{layout: layout, state: state.First(layout), census: census.New(), decided: map[uint64]uint64{}, falseVotes: map[uint64]string{}, onCommit: func(*wire.Control, []*wire.Seat) {}}
	for _, id := range ids {
		p := &puppet{id: id, variant: id[:1], incarnation: 1, instance: 1, habit: "honest", holds: c.state.Certified, claims: c.state.Certified}
		c.layout.Executors = append(c.layout.Executors, node.Member{ID: id, Variant: p.variant})
		c.puppets = append(c.puppets, p)
		c.announce(p)
	}
	c.elect()
	c.round()
	for _, p := range c.puppets {
		c.work(p, p.habit)
	}
	c.round()
	return c
}

// elect starts a new leader. The old one's proposal is lost, and the seats send again what is not certified.
func (c *cell) elect() {
	c.inFlight, c.tally = nil, timers.New()
	c.control = New(c.layout, c.state, c.census, func() uint64 { return 0 })
	c.judge = c.control.Judge
	c.electedAt = c.state.Round
	for _, p := range c.puppets {
		p.epoch = 0
	}
}

func (c *cell) leaseTime() uint64 { return uint64(c.now.Duration().Milliseconds()) }

func (p *puppet) peer() *node.Peer {
	return &node.Peer{ID: p.id, Kind: node.Executor, Variant: p.variant, Incarnation: p.incarnation, Key: testKey(p.id)}
}

// announce tells the census what a puppet and its warden have to say.
func (c *cell) announce(p *puppet) {
	process := &wire.Process{Id: p.id, Instance: p.instance + p.restarts, Exited: p.instance - 1, Incarnation: p.incarnation, Damaged: p.damaged, BadSector: p.badSector && p.incarnation == 1, SetAside: p.setAside, Waiting: p.waiting}
	process.Machine, process.Site, process.Outdated = p.machine, strings.TrimRight(p.machine, "0123456789"), p.outdated
	process.KeepBytes = p.room
	if p.down {
		process.Exited = p.instance
	}
	process.ShortOfSpace = p.shortOfSpace
	report := &wire.Processes{Processes: []*wire.Process{process}}
	c.census.Watch(report)
	if p.wardenDelay != nil {
		report.AskedAt = int64(c.now.Duration() - *p.wardenDelay*time.Duration(c.now/roundTicks%2))
		c.census.Time("the warden of "+p.id, report, c.now.Duration())
	}
	peer := p.peer()
	c.census.Link(peer, !p.down)
	if p.opening != nil {
		c.census.Hear(peer, &wire.Status{Instance: p.instance + p.restarts, Opening: p.opening})
	}
	if !p.down && p.habit != "hung" {
		status := &wire.Status{Phase: wire.Status_WHOLE, Applied: p.claims, Instance: p.instance + p.restarts, Stranded: p.stranded, KeptBytes: p.keptBytes, Replayed: p.replayed}
		if held := c.state.Checkpoint(p.claims); held != nil && !p.flushing {
			status.Durability = p.says(wire.Statement_DURABILITY, p.claims, held.Hash)
			status.Durability.Subject = wire.Number(held.Round)
		}
		if p.forked {
			status.Durability.Digests = digest(p.claims, true)
		}
		if p.holds < p.tornUntil {
			status.Phase = wire.Status_RECOVERING
		}
		if p.feigns {
			status.Phase = wire.Status_REBUILDING
		}
		c.census.Hear(peer, status)
	}
}

// restart is a warden's work. A decommissioned puppet comes back re-keyed and rebuilt.
func (c *cell) restart(p *puppet) {
	directive := c.state.DirectiveOf(p.id)
	if !p.down && directive.GetTerminated() < p.instance && directive.GetDecommissioned() < p.incarnation {
		return
	}
	if directive.GetDecommissioned() >= p.incarnation {
		p.incarnation, p.damaged, p.holds, p.claims = p.incarnation+1, false, c.state.Certified, c.state.Certified
	}
	p.instance, p.down, p.outdated, p.habit = p.instance+1, false, false, "honest"
	c.announce(p)
}

func (c *cell) propose() {
	if c.inFlight != nil {
		return
	}
	r := &wire.Round{LeaseTime: c.leaseTime(), WallTime: int64(c.now.Duration()), Control: c.control.Decide(), Writes: c.writes, Rules: uint32(meta.NewestRules)}
	r.Decisions = c.tally.Decide(r.LeaseTime, 512)
	if c.askNext || c.asking {
		r.PlacedReads, c.askNext = 1, false
	}
	c.inFlight = r
}

// round commits the round in flight, or else a new one.
func (c *cell) round() {
	c.propose()
	r, before := c.inFlight, slices.Clone(c.state.Seats)
	c.inFlight = nil
	c.state.Apply(r, nil)
	c.control.Committed(r)
	if r.PlacedReads > 0 {
		c.readAt = c.state.Round
	}
	c.costs = append(c.costs, costOf(r))
	if !slices.Equal(before[:wire.SeatCount], c.state.Seats[:wire.SeatCount]) {
		c.tally.Reseat()
	}
	for pair := range slices.Chunk(r.Decisions, 2) {
		if !slices.Contains(c.renewed, pair[0]) {
			c.decided[pair[0]] = c.state.Round
		}
	}
	for _, p := range c.puppets {
		if r.PlacedReads > 0 && (p.unanswered == 0 || c.state.SeatOf(p.id) < 0) {
			p.unanswered = c.state.Round
		}
	}
	if r.Control != nil {
		c.onCommit(r.Control, before)
	}
}

// run lets time pass while every puppet follows its habit.
func (c *cell) run(ticks node.Ticks) {
	for range ticks {
		c.census.Tick()
		c.tally.Tick()
		c.tick()
		if c.now%roundTicks == 0 {
			c.round()
			for _, p := range c.puppets {
				c.work(p, p.habit)
			}
		}
	}
}

func (c *cell) tick() {
	c.now++
	c.control.Tick(c, c.strain)
}

// work has a puppet do all that is due, except as its habit says.
func (c *cell) work(p *puppet, habit string) {
	if p.opening != nil {
		c.announce(p)
	}
	if p.down || habit == "hung" {
		return
	}
	if p.turns != "" && c.state.Holds(p.id) {
		habit = p.turns
	}
	if p.flaps {
		c.census.Link(p.peer(), false)
	}
	if habit == "receding" && c.state.SeatOf(p.id) >= 0 {
		c.recede(p)
		return
	}
	if habit != "stuck-store" && habit != "frozen" && (habit != "cut-off" || p.epoch != 0) {
		c.store(p, habit)
		c.replay(p, habit)
	}
	c.announce(p)
	switch habit {
	case "mute", "frozen":
	case "lurching": // makes good all its omissions every 650 ms
		if c.now%(13*roundTicks) == 0 {
			p.unanswered = 0
			c.vote(p, c.state.Round, false)
			c.attest(p, false)
		}
	case "strained": // keeps pace, a second behind
		c.vote(p, uint64(max(int(c.state.Round)-int(node.Second/roundTicks)-int(p.voted), 0)), false)
		c.attest(p, false)
	case "trailing": // keeps pace, 300 ms behind
		c.vote(p, uint64(max(int(c.state.Round)-int(3*node.Tenth/roundTicks)-int(p.voted), 0)), false)
		c.attest(p, false)
	case "cold": // three rounds in four
		if c.now%(4*roundTicks) != 0 {
			c.vote(p, 1, false)
			c.attest(p, false)
		}
	case "warm": // five rounds in four
		rounds := uint64(1)
		if c.now%(4*roundTicks) == 0 {
			rounds++
		}
		c.vote(p, rounds, false)
		c.attest(p, false)
	case "paced":
		c.workAtItsSpeed(p)
	case "slow":
		if c.now%(5*roundTicks) == 0 {
			c.vote(p, 1, false)
			c.attest(p, false)
		}
	default:
		c.vote(p, c.state.Round, habit == "lying")
		if habit != "no-digests" {
			c.attest(p, habit == "lying" || habit == "wrong-digests")
		}
		if habit != "no-replies" {
			p.unanswered = 0
		}
	}
}

// recede has a puppet do no work, and claim a checkpoint below each base that it is given.
func (c *cell) recede(p *puppet) {
	base := c.state.Seats[c.state.SeatOf(p.id)].Base
	p.claims = min(p.claims, max(base, 1)-1)
	c.announce(p)
}

// Replies implements Ledger.
func (c *cell) Replies(seat *wire.Seat) (delivered, due uint64) {
	p := c.named([]string{seat.Executor})[0]
	if p.unanswered > seat.AfterRound {
		return p.unanswered - 1, c.state.Round
	}
	return c.state.Round, 0
}

// Reports implements Ledger.
func (c *cell) Reports(seat *wire.Seat) (delivered, due uint64) {
	delivered = c.state.Round
	for timer, round := range c.decided {
		if round > seat.AfterRound && !slices.Contains(c.named([]string{seat.Executor})[0].fired, timer) {
			delivered = min(delivered, round-1)
		}
	}
	return delivered, c.state.Round
}

// report does what the leader does with a puppet's fired timers.
func (c *cell) report(p *puppet, pairs []uint64) {
	p.fired = append(p.fired, pairs[0])
	seat := c.judge.SeatOf(p.peer())
	if seat < 0 || seat >= wire.SeatCount {
		return
	}
	early := c.tally.Report(seat, pairs, c.leaseTime())
	if early != 0 {
		c.judge.Early(p.peer(), early, c.leaseTime())
	}
}

// store applies the certified checkpoints, and answers their audits.
func (c *cell) store(p *puppet, habit string) {
	last, held := c.judge.HeldAt(p.id)
	if !held {
		last = c.state.Certified
	}
	for ; p.holds < last; p.holds++ {
		if next := c.state.Checkpoint(p.holds + 1); next.GetAudit() != nil && habit != "no-audits" {
			goesOn := c.rangeAfter(next.Audit.Start)
			s := p.says(wire.Statement_AUDIT, next.Number, digest(next.Number, habit == "rotten" || p.rotsLast && goesOn == nil))
			s.Subject = goesOn
			c.control.Certifier.Statement(p.peer(), s)
		}
	}
	p.claims = p.holds
}

// replay makes the one that is asked of a puppet. A liar reaches whatever was certified, unless it backs every dissent.
func (c *cell) replay(p *puppet, habit string) {
	asked := c.control.Certifier.Replay(p.id)
	if asked == nil || p.holds != asked.Base || habit == "mute" {
		return
	}
	d := c.state.NextReplay(p.id)
	p.replayed = &wire.Replayed{Serial: d.Serial, Round: asked.LastRound, Chain: c.state.Checkpoint(d.Through).Chain}
	passesDamage := c.damagedIn > c.state.Checkpoint(d.Base).Round && c.damagedIn <= asked.LastRound
	if habit == "backing" || passesDamage && habit != "lying" {
		p.replayed.Chain = digest(0, false)
	}
	if habit == "backing" || passesDamage && c.damagedIn <= d.Round && d.Question == nil {
		p.replayed.Answer = d.Answer
	}
}

// rangeAfter returns nil for the last.
func (c *cell) rangeAfter(start []byte) []byte {
	number := append(slices.Clip(start), 0)[0]
	if number >= c.lastRange {
		return nil
	}
	return []byte{number + 1}
}

// executing reports whether a puppet has a seat and the checkpoint to start from.
func (c *cell) executing(p *puppet) bool {
	i := c.judge.SeatOf(p.peer())
	if i < 0 || p.down || c.state.Seats[i].Instance < p.instance || c.state.Seats[i].Base > c.state.Certified || p.habit == "cut-off" && c.state.Seats[i].Base > p.holds {
		return false
	}
	if seat := c.state.Seats[i]; p.epoch != seat.Epoch {
		p.epoch, p.voted, p.attested = seat.Epoch, seat.AfterRound, max(seat.Base, c.state.Certified)
		p.truthful = false
	}
	return true
}

func (c *cell) vote(p *puppet, most uint64, wrong bool) {
	if !c.executing(p) || p.voted == c.state.Round {
		return
	}
	vote := &wire.Vote{Statement: p.says(wire.Statement_VOTE, p.voted+1, nil)}
	for last := min(p.voted+most, c.state.Round); p.voted < last; p.voted++ {
		vote.Statement.Digests = append(vote.Statement.Digests, digest(p.voted+1, wrong)...)
		if wrong {
			c.noteFalseVote(p, p.voted+1)
		}
	}
	p.truthful = p.truthful || !wrong
	c.judge.Vote(p.peer(), vote.Statement)
}

func (c *cell) noteFalseVote(p *puppet, round uint64) {
	c.falseVotes[round] = cmp.Or(c.falseVotes[round], p.variant)
	if c.falseVotes[round] != p.variant {
		c.damagedIn = cmp.Or(c.damagedIn, round)
	}
}

func (c *cell) attest(p *puppet, wrong bool) {
	for ; c.executing(p) && p.attested < c.state.LastCut(); p.attested++ {
		if c.state.Checkpoint(p.attested+1).GetRound() > p.voted {
			return
		}
		c.control.Certifier.Statement(p.peer(), p.says(wire.Statement_CHECKPOINT, p.attested+1, checkpointDigests(p.attested+1, wrong)))
	}
}

func (p *puppet) says(kind wire.Statement_Kind, number uint64, digests []byte) *wire.Statement {
	s := &wire.Statement{Kind: kind, Executor: p.id, Incarnation: p.incarnation, Number: number, Digests: digests}
	if kind == wire.Statement_CHECKPOINT {
		s.Subject = wire.Number(0) // its size
	}
	return s
}

// digest is the true digest of something, or the false one that all liars share.
func digest(number uint64, wrong bool) []byte {
	sum := bytes.Repeat(wire.Number(number), sha256.Size/8)
	if wrong {
		sum[0] = 0xff
	}
	return sum
}

func checkpointDigests(number uint64, wrong bool) []byte {
	return bytes.Repeat(digest(number, wrong), 2)
}

// describe puts a control entry into words, leaving out the routine of checkpoints.
func (c *cell) describe(control *wire.Control, before []*wire.Seat) (lines []string) {
	ejected := func(executor string) bool {
		return slices.ContainsFunc(control.Ejections, func(e *wire.Ejection) bool { return e.Executor == executor })
	}
	add := func(when bool, format string, args ...any) {
		if when {
			lines = append(lines, fmt.Sprintf(format, args...))
		}
	}
	for _, e := range control.Ejections {
		fate := map[bool]string{false: "eject", true: "eject and wipe"}[e.Rebuild]
		add(true, "%s %s as %v: %s", fate, e.Executor, e.Reason, e.Detail)
		add(e.Instance == 0, "let %s keep its process", e.Executor)
		add(len(e.Evidence) > 0, "keep %d statements as evidence", len(e.Evidence))
	}
	for _, s := range control.Seatings {
		place := fmt.Sprintf("name %s for seat %d", s.Seat.GetExecutor(), s.Seat.GetChallenges())
		if s.Index < wire.SeatCount {
			place = fmt.Sprintf("give seat %d to %s", s.Index, s.Seat.GetExecutor())
		}
		if int(s.Index) < len(before) {
			old := before[s.Index]
			add(!old.Empty() && c.state.SeatOf(old.Executor) < 0 && !ejected(old.Executor), "send %s back", old.Executor)
		}
		base := s.Seat.GetBase()
		add(!s.Seat.Empty() && base > c.state.Certified, "%s, once checkpoint %d is certified", place, base)
		add(!s.Seat.Empty() && base <= c.state.Certified, "%s, to replay from checkpoint %d", place, base)
	}
	add(control.Retire != "" && control.Relief, "retire %s with its data", control.Retire)
	add(control.Retire != "" && !control.Relief, "retire and wipe %s", control.Retire)
	for _, promotion := range control.GetPromotions() {
		add(true, "promote %s to seat %d", promotion.Executor, promotion.Seat)
	}
	add(control.Quarantined != nil, "quarantine %q", control.GetQuarantined())
	add(control.Trusted != nil, "trust %q", control.GetTrusted())
	if len(control.Restorations) > 0 {
		withdrawn := control.Restorations[0].Withdraws()
		add(withdrawn, "three-way voting has not lasted")
		add(!withdrawn, "three-way voting is back after %d ms", control.Restorations[0].RestoredMs)
	}
	return lines
}

func (c *cell) status() string {
	var seats []string
	for _, seat := range c.state.Seats[:wire.SeatCount] {
		seats = append(seats, cmp.Or(seat.Executor, "-"))
	}
	for _, challenger := range c.state.Seats[wire.SeatCount:] {
		if !challenger.Empty() {
			seats = append(seats, "+"+challenger.Executor)
		}
	}
	s, view := c.state, c.control.View()
	lines := []string{fmt.Sprintf("seats %v, %d voting; round %d, settled %d; checkpoint %d cut, %d certified, %d trimmed, %d forgotten; %d timers decided",
		seats, view.Voting, s.Round, c.judge.Settled(), s.LastCut(), s.Certified, s.Trimmed, s.Forgotten(), s.Counters.Decisions)}
	return strings.Join(append(lines, view.Alarms...), "\nalarm: ")
}
