// Package judge is the part of the monitor's leader that counts votes, finds
// executors wrong, dead, late or early, fills their seats, and cuts, certifies
// and forgets checkpoints.
//
// It is a state machine without I/O, clock or randomness of its own. Messages,
// committed rounds and ticks go in; Decide gives the control entry for the next
// round. Nothing takes effect until that is committed, and the judge decides
// nothing more until then. All that it holds is soft, and starts afresh with a
// new leader.
package judge

import (
	"fmt"

	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/monitor/timers"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Judge judges one cell for one leader.
type Judge struct {
	cell   *node.Cell
	state  *state.State
	census *Census
	timers *timers.Tally
	draw   func() uint64
	now    node.Ticks

	// tenures[i] belongs to state.Seats[i], and is nil while that is empty.
	tenures [wire.SeatCount + 1]*tenure
	votes   votes
	// attested holds the seats' statements on recent checkpoints.
	attested map[uint64]*poll
	audits   audits
	early    []earlyReport
	cutAt    node.Ticks
	// complainedUntil is how far into the future each node has spent its right to complain.
	complainedUntil map[string]node.Ticks
	// accusations holds the first against each executor, until another variant seconds it.
	accusations map[string]accusation
	// threeHeldAt is when three variants last claimed the current state.
	threeHeldAt node.Ticks

	// findings wait for the next control entry, at most one for each executor.
	findings []finding
	orders   *wire.Control
	// proposed is the control entry that awaits its commit, if any.
	proposed *wire.Control

	slowReplacedAt map[string]node.Ticks
	strainedUntil  node.Ticks
	rotation       rotation
	reliefAt       node.Ticks
	alarms         alarms
}

// New returns a judge for the state as it is now. The state stays the
// monitor's, which calls Committed after each round that it applies.
func New(cell *node.Cell, s *state.State, census *Census, tally *timers.Tally, draw func() uint64) *Judge {
	j := &Judge{
		cell: cell, state: s, census: census, timers: tally, draw: draw,
		votes:           votes{first: s.Round + 1, settled: s.Round},
		attested:        map[uint64]*poll{},
		audits:          audits{cursor: s.AuditCursor, records: map[string]*auditRecord{}},
		orders:          new(wire.Control),
		slowReplacedAt:  map[string]node.Ticks{},
		complainedUntil: map[string]node.Ticks{},
		accusations:     map[string]accusation{},
	}
	j.followSeats()
	return j
}

// Committed tells the judge of the round that the state has just applied.
func (j *Judge) Committed(round *wire.Round) {
	j.votes.open(round, j.now)
	j.expectProbes(round)
	if c := round.Control; c != nil {
		j.proposed = nil
		j.followSeats()
		if c.Cut {
			j.cutAt = j.now
			j.openAudit(c.Audit)
		}
	}
}

// Tick advances the judge's time. The leader withholds it while its own log is
// stalled, since the executors then probably are too.
func (j *Judge) Tick() {
	j.now++
	j.votes.prune(j.slowestVote())
	j.findEarly()
	j.findLate()
	j.findSilentAuditors()
	if j.now%node.Tenth == 0 && len(j.attestingVariants("")) >= wire.SeatCount {
		j.threeHeldAt = j.now
	}
}

// Decide returns the control entry for the next round, or nil.
func (j *Judge) Decide() *wire.Control {
	if j.proposed != nil {
		return nil
	}
	j.findDead()
	c := j.orders
	c.Certify = j.certificate()
	j.reseat(c)
	j.rotate(c)
	j.noteRestored(c)
	if c.Cut || j.cutDue() {
		c.Cut, c.Audit = true, j.nextAudit()
		j.trim(c)
	}
	if !c.Cut && c.Certify == nil && len(c.Ejections)+len(c.Seatings)+len(c.Restorations)+len(c.Revoke) == 0 &&
		c.Trusted == nil && c.Quarantined == nil && c.Retire == "" {
		return nil
	}
	j.orders, j.proposed = new(wire.Control), c
	return c
}

// Fenced reports whether nothing from this executor counts any more.
func (j *Judge) Fenced(peer *node.Peer) bool {
	return peer.Incarnation <= j.state.SentenceOf(peer.ID).GetCondemned()
}

// SeatOf returns the index of the seat that a peer holds, or -1.
func (j *Judge) SeatOf(peer *node.Peer) int {
	i := j.state.SeatOf(peer.ID)
	if i < 0 || j.state.Seats[i].Incarnation != peer.Incarnation {
		return -1
	}
	return i
}

// Reports counts a seat's fired timers.
func (j *Judge) Reports(from *node.Peer, pairs []uint64, leaseTime uint64) {
	seat := j.SeatOf(from)
	if seat < 0 || seat == wire.Understudy {
		return
	}
	early := j.timers.Report(seat, pairs, leaseTime)
	if early != 0 {
		j.noteEarly(from, fmt.Sprintf("reported a timer with deadline %d at lease time %d", early, leaseTime))
	}
}

// Excuse forgives what may have been lost with an executor's link, or skipped
// when it started from a checkpoint. Its votes name the void decisions, which
// cancel its peers' debts, so those are forgiven too. No streak is.
func (j *Judge) Excuse(executor string, leaseTime uint64) {
	j.audits.excuse(executor)
	i := j.state.SeatOf(executor)
	if i < 0 {
		return
	}
	j.tenures[i].excused = j.state.Round
	for seat := range wire.SeatCount {
		j.timers.Excuse(seat, leaseTime)
	}
}

func (j *Judge) variantOf(executor string) string {
	for _, member := range j.cell.Executors {
		if member.ID == executor {
			return member.Variant
		}
	}
	return ""
}
