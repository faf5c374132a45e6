// Package control makes the control entry of each round, from what packages judge,
// seating and certify decide and from administrators' commands, and describes the result.
//
// It is a state machine without I/O, clock or randomness of its own. Nothing takes
// effect until an entry is committed, and nothing more is decided until then.
package control

import (
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor/census"
	"ledgerline/internal/core/monitor/certify"
	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/monitor/seating"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/revocation"
	"ledgerline/internal/core/wire"
)

// Ledger is the part of judge.Obligations that the leader keeps.
type Ledger interface {
	Replies(*wire.Seat) (delivered, due uint64)
	Reports(*wire.Seat) (delivered, due uint64)
}

// Control controls one cell for one leader.
type Control struct {
	Judge     *judge.Judge
	Seating   *seating.Seating
	Certifier *certify.Certifier

	cell   *node.Cell
	state  *state.State
	census *census.Census
	// next holds the commands that wait for the next entry.
	next *wire.Control
	// threeHeldAt is when three variants last claimed the current state.
	threeHeldAt node.Ticks
	// stillRevoked indexes the list as it would be without what has expired.
	stillRevoked revocation.Index
}

// New returns the control for the state as it is now. The state stays the
// monitor's, which calls Committed after each round that it applies.
func New(cell *node.Cell, s *state.State, heard *census.Census, draw func() uint64) *Control {
	j := judge.New(cell, s, heard)
	return &Control{
		Judge: j, Seating: seating.New(cell, s, heard, j, draw), Certifier: certify.New(cell, s, heard, j, draw),
		cell: cell, state: s, census: heard, next: new(wire.Control),
	}
}

// Committed follows the round that the state has just applied.
func (c *Control) Committed(round *wire.Round) {
	c.Judge.Committed(round)
	c.Certifier.Committed(round.Control)
}

// Tick advances time. The leader withholds it while its own log is stalled, since the executors then probably are too.
func (c *Control) Tick(ledger Ledger, strain judge.Strain) {
	c.Judge.Tick(struct {
		*certify.Certifier
		Ledger
	}{c.Certifier, ledger}, strain)
	if c.Judge.Now()%node.Tenth == 0 && len(c.Judge.AttestingVariants("")) >= wire.SeatCount {
		c.threeHeldAt = c.Judge.Now()
	}
}

// Cut has the next entry cut a checkpoint, whether or not one is due.
func (c *Control) Cut() { c.next.Cut = true }

// Decide returns the control entry for the next round, or nil.
func (c *Control) Decide() *wire.Control {
	if c.Judge.Proposed() != nil {
		return nil
	}
	entry := c.next
	c.Judge.FindDead()
	c.Judge.FindUpheld()
	c.Judge.FindFrozen()
	c.Seating.Decide(entry)
	c.Certifier.Decide(entry)
	if proto.Size(entry) == 0 {
		c.Judge.Decided(nil)
		return nil
	}
	c.next = new(wire.Control)
	c.Judge.Decided(entry)
	return entry
}
