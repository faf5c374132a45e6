package judge

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/monitor/timers"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// roundTicks is the time between the rounds of a running cell.
const roundTicks = node.Tenth / 2

// cell surrounds the real judge, state and tally with a leader's loop and with
// puppets for executors and wardens. The transcripts and the model check both
// drive it by the commands of script_test.go.
type cell struct {
	layout  *node.Cell
	state   *state.State
	census  *Census
	tally   *timers.Tally
	judge   *Judge
	puppets []*puppet
	now     node.Ticks

	// inFlight is the round that has been proposed and not committed.
	inFlight *wire.Round
	// renewed are the timers whose decisions will be void, and probeNext puts a probe in the next round.
	renewed   []uint64
	probeNext bool
	// probing puts one in every round.
	probing bool
	// writes are in every round.
	writes []*wire.Bundle
	// onCommit sees each control entry once it has been applied, with the seats before it.
	onCommit func(c *wire.Control, before []*wire.Seat)
}

// puppet is an executor, with the truth about it.
type puppet struct {
	id, variant       string
	incarnation, life uint64
	down, damaged     bool
	machine           string
	outdated          bool
	// habit is how it behaves while the cell runs: see work.
	habit string
	// A puppet that flaps breaks its link after every round. One that feigns says that it is rebuilding.
	flaps, feigns bool
	// The copy of one that is flushing is not durable, and that of one that is forked is from another log.
	flushing, forked, stranded bool
	setAside, waiting          string
	// holds is the checkpoint on its disk, and claims the one that it says is.
	holds, claims uint64

	// The rest is its work in the seat that it took in this epoch.
	epoch, voted, attested uint64
	voids                  []uint64
	probes                 []*wire.Reply
}

// newCell starts the named executors, whose variant is their first letter, and seats three.
func newCell(ids []string) *cell {
	c := &cell{layout: new(node.Cell), state: state.Genesis(), census: NewCensus(), onCommit: func(*wire.Control, []*wire.Seat) {}}
	for _, id := range ids {
		p := &puppet{id: id, variant: id[:1], incarnation: 1, life: 1, habit: "honest"}
		c.layout.Executors = append(c.layout.Executors, node.Member{ID: id, Variant: p.variant})
		c.puppets = append(c.puppets, p)
		c.announce(p)
	}
	c.elect()
	c.round()
	return c
}

// elect starts a new leader. The old one's proposal is lost, and the seats send again what is not certified.
func (c *cell) elect() {
	c.inFlight, c.tally = nil, timers.New(c.leaseTime())
	c.judge = New(c.layout, c.state, c.census, c.tally, func() uint64 { return 0 })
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
	process := &wire.Process{Id: p.id, Life: p.life, Exited: p.life - 1, Incarnation: p.incarnation, Damaged: p.damaged, SetAside: p.setAside, Waiting: p.waiting}
	process.Machine, process.Site, process.Outdated = p.machine, strings.TrimRight(p.machine, "0123456789"), p.outdated
	if p.down {
		process.Exited = p.life
	}
	c.census.Watch(&wire.Processes{Processes: []*wire.Process{process}})
	peer := p.peer()
	c.census.Link(peer, !p.down)
	if !p.down && p.habit != "hung" {
		status := &wire.Status{Phase: wire.Status_WHOLE, Applied: p.claims, Life: p.life, Stranded: p.stranded}
		if held := c.state.Checkpoint(p.claims); held != nil && !p.flushing {
			status.Holding = p.says(wire.Statement_HOLDING, p.claims, held.Hash)
			status.Holding.Subject = wire.Number(held.Round)
		}
		if p.forked {
			status.Holding.Digests = digest(p.claims, true)
		}
		if p.feigns {
			status.Phase = wire.Status_REBUILDING
		}
		c.census.Hear(peer, status)
	}
}

// restart is a warden's work. A condemned puppet comes back re-keyed and rebuilt.
func (c *cell) restart(p *puppet) {
	sentence := c.state.SentenceOf(p.id)
	if !p.down && sentence.GetDismissed() < p.life && sentence.GetCondemned() < p.incarnation {
		return
	}
	if sentence.GetCondemned() >= p.incarnation {
		p.incarnation, p.damaged, p.holds, p.claims = p.incarnation+1, false, c.state.Certified, c.state.Certified
	}
	p.life, p.down, p.outdated, p.habit = p.life+1, false, false, "honest"
	c.announce(p)
}

func (c *cell) propose() {
	if c.inFlight != nil {
		return
	}
	r := &wire.Round{LeaseTime: c.leaseTime(), WallTime: int64(c.now.Duration()), Control: c.judge.Decide(), Writes: c.writes}
	r.Decisions = c.tally.Decide(c.state.Round+1, r.LeaseTime, 512)
	if c.probeNext || c.probing {
		r.Reads, c.probeNext = []*wire.Bundle{{Id: 1, Count: 1, Probe: true}}, false
	}
	c.inFlight = r
}

// round commits the round in flight, or else a new one.
func (c *cell) round() {
	c.propose()
	r, before := c.inFlight, slices.Clone(c.state.Seats)
	c.inFlight = nil
	c.state.Apply(r, nil)
	c.judge.Committed(r)
	for _, p := range c.puppets {
		for pair := range slices.Chunk(r.Decisions, 2) {
			if slices.Contains(c.renewed, pair[0]) {
				p.voids = append(p.voids, pair...)
			}
		}
		if len(r.Reads) > 0 {
			p.probes = append(p.probes, &wire.Reply{Round: c.state.Round, Bundle: 1})
		}
	}
	if r.Control != nil {
		c.onCommit(r.Control, before)
	}
}

// run lets time pass while every puppet follows its habit.
func (c *cell) run(ticks node.Ticks) {
	for range ticks {
		c.now++
		c.census.Tick()
		c.tally.Tick()
		c.judge.Tick()
		if c.now%roundTicks == 0 {
			c.round()
			for _, p := range c.puppets {
				c.work(p, p.habit)
			}
		}
	}
}

// work has a puppet do all that is due, except as its habit says.
func (c *cell) work(p *puppet, habit string) {
	if p.down || habit == "hung" {
		return
	}
	if p.flaps {
		c.judge.Excuse(p.id, c.leaseTime())
	}
	if habit != "stuck-store" {
		c.store(p, habit)
	}
	c.announce(p)
	switch habit {
	case "mute":
	case "strained": // keeps pace, a second behind
		c.vote(p, uint64(max(int(c.state.Round)-int(node.Second/roundTicks)-int(p.voted), 0)), false)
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
		if seat := c.judge.SeatOf(p.peer()); seat >= 0 && habit != "no-replies" {
			c.judge.Probed(seat, p.replies(habit))
		}
	}
	p.probes = nil
}

// replies answers a puppet's probes, perhaps so that no gateway would weigh the answers.
func (p *puppet) replies(habit string) *wire.Replies {
	replies := &wire.Replies{Replies: p.probes}
	if habit != "unsigned-replies" {
		replies.Statement = p.says(wire.Statement_REPLY, 0, wire.ReplyDigests("", p.probes))
	}
	if habit == "misdirected-replies" {
		replies.Gateway = "another"
	}
	for _, reply := range p.probes {
		if habit == "huge-replies" {
			reply.Replies = make([]byte, 1<<20)
		}
	}
	return replies
}

// store applies the certified checkpoints, and answers their audits.
func (c *cell) store(p *puppet, habit string) {
	for ; p.holds < c.state.Certified; p.holds++ {
		if next := c.state.Checkpoint(p.holds + 1); next.GetAudit() != nil && habit != "no-audits" {
			c.judge.Statement(p.peer(), p.says(wire.Statement_AUDIT, next.Number, digest(next.Number, habit == "rotten")))
		}
	}
	p.claims = p.holds
}

// executing reports whether a puppet has a seat and the checkpoint to start from.
func (c *cell) executing(p *puppet) bool {
	i := c.judge.SeatOf(p.peer())
	if i < 0 || p.down || c.state.Seats[i].Life != p.life || c.state.Seats[i].Base > c.state.Certified {
		return false
	}
	if seat := c.state.Seats[i]; p.epoch != seat.Epoch {
		p.epoch, p.voted, p.attested = seat.Epoch, seat.AfterRound, max(seat.Base, c.state.Certified)
	}
	return true
}

func (c *cell) vote(p *puppet, most uint64, wrong bool) {
	if !c.executing(p) || p.voted == c.state.Round {
		return
	}
	vote := &wire.Vote{Statement: p.says(wire.Statement_VOTE, p.voted+1, nil), Void: p.voids}
	for last := min(p.voted+most, c.state.Round); p.voted < last; p.voted++ {
		vote.Statement.Digests = append(vote.Statement.Digests, digest(p.voted+1, wrong)...)
	}
	p.voids = nil
	c.judge.Vote(p.peer(), vote)
}

func (c *cell) attest(p *puppet, wrong bool) {
	for ; c.executing(p) && p.attested < c.state.LastCut(); p.attested++ {
		if c.state.Checkpoint(p.attested+1).GetRound() > p.voted {
			return
		}
		c.judge.Statement(p.peer(), p.says(wire.Statement_CHECKPOINT, p.attested+1, checkpointDigests(p.attested+1, wrong)))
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
func (c *cell) describe(control *wire.Control) (lines []string) {
	add := func(when bool, format string, args ...any) {
		if when {
			lines = append(lines, fmt.Sprintf(format, args...))
		}
	}
	for _, e := range control.Ejections {
		fate := map[bool]string{false: "eject", true: "eject and wipe"}[e.Rebuild]
		add(true, "%s %s as %v: %s", fate, e.Executor, e.Reason, e.Detail)
		add(len(e.Evidence) > 0, "keep %d statements as evidence", len(e.Evidence))
	}
	for _, s := range control.Seatings {
		place := cmp.Or(map[uint32]string{wire.Understudy: "the understudy's seat"}[s.Index], fmt.Sprint("seat ", s.Index))
		base := s.Seat.GetBase()
		add(s.Seat.Empty(), "empty %s", place)
		add(!s.Seat.Empty() && base > c.state.Certified, "give %s to %s, once checkpoint %d is certified", place, s.Seat.GetExecutor(), base)
		add(!s.Seat.Empty() && base <= c.state.Certified, "give %s to %s, to replay from checkpoint %d", place, s.Seat.GetExecutor(), base)
	}
	add(control.Retire != "", "retire %s for the understudy", control.Retire)
	add(control.Quarantined != nil, "quarantine %q", control.GetQuarantined())
	add(control.Trusted != nil, "trust %q", control.GetTrusted())
	add(len(control.Restorations) > 0, "three-way voting is back")
	return lines
}

func (c *cell) status() string {
	var seats []string
	for _, seat := range c.state.Seats[:wire.SeatCount] {
		seats = append(seats, cmp.Or(seat.Executor, "-"))
	}
	s, view := c.state, c.judge.View()
	lines := []string{fmt.Sprintf("seats %v, %d voting; round %d, settled %d; checkpoint %d cut, %d certified, %d trimmed, %d forgotten; %d timers decided",
		seats, view.Voting, s.Round, c.judge.Settled(), s.LastCut(), s.Certified, s.Trimmed, s.Forgotten(), s.Counters.Decisions)}
	return strings.Join(append(lines, view.Alarms...), "\nalarm: ")
}
