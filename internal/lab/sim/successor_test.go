package sim

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
)

// The load is within the rating, and the two seats that are left can do it. No standby can until it is warm.
func TestThreeVoteSoonThoughEverySuccessorIsTooColdForTheLoad(t *testing.T) {
	const offered, coldWrite, span = 8000, 500 * time.Microsecond, 7 * time.Second
	stage(t, func(c cast) {
		inReserve := func(e *site) bool {
			return !slices.ContainsFunc(c.seats, func(s *site) bool { return s.Variant == e.Variant })
		}
		if !slices.ContainsFunc(c.standbys, inReserve) {
			return // a successor of the same variant may be the same liar
		}
		c.offer("load", offered, span+time.Second)
		c.runUntil(c.now + time.Second)
		c.set(fault.Setting{Kind: fault.SlowWrites, Span: coldWrite}, span, c.standbys...)
		c.keepDown(span, c.seats[0])
		var shortUntil time.Duration
		for lostAt := c.now; c.broken == nil && c.now-lostAt < span; c.runUntil(c.now + lookEvery) {
			if c.oracle.view.Voting < wire.SeatCount {
				shortUntil = c.now - lostAt
			}
		}
		if shortUntil >= restoreLimit {
			c.violate(Restored, "under three seats voted %v after the fault", shortUntil)
		}
		c.runUntil(c.now + 3*time.Second)
	})
}

// The successor falls behind, and so gets a rival. That stays cold for longer, but no vote depends on it.
func TestAColdSuccessorsColderRivalIsNotWaitedFor(t *testing.T) {
	const longest = 470 * time.Millisecond // to wait for the rival too takes over 550
	const offered, coldWrite, span = 8000, 700 * time.Microsecond, 5 * time.Second
	stage(t, func(c cast) {
		inReserve := func(e *site) bool {
			return !slices.ContainsFunc(c.seats, func(s *site) bool { return s.Variant == e.Variant })
		}
		if !slices.ContainsFunc(c.standbys, inReserve) {
			return
		}
		load := c.offer("load", offered, span+time.Second)
		c.runUntil(c.now + time.Second)
		for _, e := range c.standbys {
			coldFor := span
			if inReserve(e) {
				coldFor = 1500 * time.Millisecond
			}
			c.set(fault.Setting{Kind: fault.SlowWrites, Span: coldWrite}, coldFor, e)
		}
		c.keepDown(span, c.seats[0])
		c.runUntil(c.now + span)
		if load.refused > 0 || load.longestWait > longest || c.oracle.view.Voting < wire.SeatCount {
			c.violate(Serves, "%d requests were refused, one waited %v, and %d seats vote", load.refused, load.longestWait, c.oracle.view.Voting)
		}
		c.runUntil(c.now + 3*time.Second)
	})
}

func TestAKilledHolderOfABusyCellRestartsOnlyAfterItsSuccessorsSecond(t *testing.T) {
	const offered, span = 8000, 6 * time.Second
	stage(t, func(c cast) {
		c.offer("load", offered, span)
		c.runUntil(c.now + span/2)
		killed, killedAt := c.seats[0], c.now
		c.trouble(span, killed)
		killed.running.kill(nil)
		for c.broken == nil && killed.running == nil {
			c.runUntil(c.now + successorCheck)
		}
		took := c.now - killedAt
		if took < wire.SuccessorsSecond*9/10 || took > wire.SuccessorsSecond*12/10 {
			c.violate(Restored, "it was started again after %v", took)
		}
		c.runUntil(c.now + span)
	})
}
