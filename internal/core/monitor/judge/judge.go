// Package judge is the part of the monitor's leader that weighs what executors
// deliver. It turns their obligations into a Standing for each holder and challenger,
// and their contradictions and deaths into findings. Package seating acts on both.
//
// It is a state machine without I/O, clock or randomness. All that it holds is
// soft, and starts afresh with a new leader. One that leads again keeps the standings (terms.go).
package judge

import (
	"slices"

	"ledgerline/internal/core/monitor/census"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Judge judges one cell for one leader.
type Judge struct {
	cell   *node.Cell
	state  *state.State
	census *census.Census
	now    node.Ticks

	// tenures[i] belongs to state.Seats[i], and is nil while that place is empty.
	tenures     []*tenure
	votes       votes
	early       []earlyReport
	successions [wire.SeatCount]succession
	waits       [wire.SeatCount]wait
	// awaitsStore is set while checkpoints should be far apart for a store's sake.
	awaitsStore bool
	// busy and starved are those of the last tick's Strain.
	busy, starved bool
	// slowMachines is nil until they have been asked for in this tick.
	slowMachines []string
	// complainedUntil is how far into the future each node has spent its right to complain.
	complainedUntil map[string]node.Ticks
	// accusations holds the first against each executor, until another variant seconds it.
	accusations map[string]accusation

	// findings wait for the next control entry, at most one for each executor.
	findings []*wire.Ejection
	// dissents go with the findings against those that were outvoted.
	dissents []*wire.Dissent
	// lateProofs wait until the decommissioning that forestalled each is committed.
	lateProofs []*wire.Ejection
	// proposed is the control entry that awaits its commit, if any.
	proposed *wire.Control
}

// New returns a judge for the state as it is now. The state stays the
// monitor's, which calls Committed after each round that it applies.
func New(cell *node.Cell, s *state.State, heard *census.Census) *Judge {
	j := &Judge{
		cell: cell, state: s, census: heard, votes: newVotes(s.Round),
		complainedUntil: map[string]node.Ticks{}, accusations: map[string]accusation{},
	}
	j.followPlaces()
	return j
}

// Committed tells the judge of the round that the state has just applied.
func (j *Judge) Committed(round *wire.Round) {
	j.votes.open(round, j.now)
	if round.LeapAt != 0 {
		j.votes.afterLeap = j.state.Round + 1
	}
	if round.Control != nil {
		j.proposed = nil
		j.beginSuccessions(round.Control)
		j.followPlaces()
	}
}

// Tick advances the judge's time, and with it every omission.
func (j *Judge) Tick(owed Obligations, strain Strain) {
	j.now++
	j.busy, j.starved = strain.Busy, strain.Starved
	j.slowMachines = nil
	j.votes.fallDue(j.slowestVote(j.holders()), j.now)
	j.votes.prune(j.slowestVote(j.tenures))
	j.findEarly()
	j.awaitsStore = j.storesNeedTime(strain)
	for _, t := range j.tenures {
		if t != nil {
			j.reckon(t, owed)
			t.bear(strain)
			j.charge(t)
			j.noteConduct(t)
		}
	}
	j.followWaits()
}

// Now is the number of ticks so far.
func (j *Judge) Now() node.Ticks { return j.now }

// Starved is as in Strain.
func (j *Judge) Starved() bool { return j.starved }

// Fenced reports whether nothing from this executor counts any more.
func (j *Judge) Fenced(peer *node.Peer) bool {
	return peer.Incarnation <= j.state.DirectiveOf(peer.ID).GetDecommissioned()
}

// SeatOf returns the place that a peer has, as a holder or a challenger, or -1.
func (j *Judge) SeatOf(peer *node.Peer) int {
	i := j.state.SeatOf(peer.ID)
	if i < 0 || j.state.Seats[i].Incarnation != peer.Incarnation {
		return -1
	}
	return i
}

// VariantOf returns an executor's variant, or "" if the cell has no such executor.
func (j *Judge) VariantOf(executor string) string {
	i := slices.IndexFunc(j.cell.Executors, func(m node.Member) bool { return m.ID == executor })
	if i < 0 {
		return ""
	}
	return j.cell.Executors[i].Variant
}
