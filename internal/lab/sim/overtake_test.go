package sim

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
)

// sever loses what one group sends to another for a while. It excuses nobody.
func (c cast) sever(span time.Duration, senders, receivers []*site) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			path := c.network.path(sender, receiver)
			path.cuts++
			c.after(span, func() { path.cuts-- })
		}
	}
}

func (c cast) holder(seat int) *site { return c.byID[c.oracle.view.Seats[seat].Executor] }

func without(sites []*site, unwanted ...*site) []*site {
	return slices.DeleteFunc(slices.Clone(sites), func(s *site) bool { return slices.Contains(unwanted, s) })
}

// expectThreeVotes lets time pass until three seats vote, none of them a lost one. That is due within P5.
func (c cast) expectThreeVotes(lost ...*site) {
	lostAt := c.now
	isLost := func(seat *wire.Seat) bool { return slices.Contains(lost, c.byID[seat.Executor]) }
	for c.broken == nil {
		view := c.oracle.view
		if view.Voting == wire.SeatCount && !slices.ContainsFunc(view.Seats[:wire.SeatCount], isLost) {
			return
		}
		if c.now-lostAt >= restoreLimit {
			c.violate(Restored, "%d seats vote, %v after the fault", view.Voting, c.now-lostAt)
		}
		c.runUntil(c.now + lookEvery)
	}
}

// awaitForgetting lets time pass until an empty store cannot simply replay the log.
func (c cast) awaitForgetting() {
	for c.broken == nil && c.oracle.view.Forgotten == 0 {
		c.runUntil(c.now + lookEvery)
	}
}

// Only the seats make checkpoints, and no standby can reach them. The successor is
// healthy, and the leader has every round that it needs.
func TestASuccessorThatCannotFetchItsCheckpointIsNotEjected(t *testing.T) {
	stage(t, func(c cast) {
		const span = 6 * time.Second
		ends := c.now + span
		c.trouble(span, c.seats...)
		c.sever(span, c.seats, c.standbys)
		c.sever(span, c.standbys, c.seats)
		c.keepDown(span, c.seats[0])
		c.expectThreeVotes(c.seats[0])
		c.runUntil(ends)
	})
}

// No warden reports these seats dead, and no round has a majority to time them by.
func TestThreeVoteSoonAfterTheLeaderAndTwoSeatsAreCutOffTogether(t *testing.T) {
	for name, cut := range map[string]struct{ mute, deaf int }{
		"both ways":                  {mute: 3, deaf: 3},
		"outward":                    {mute: 3},
		"inward":                     {deaf: 3},
		"inward, and one seat fully": {mute: 1, deaf: 3},
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(c cast) {
				const span = 7 * time.Second
				// A new leader knows only where each tenure began, so the two begin apart.
				c.stop(c.holder(1))
				c.awaitCalm()
				ends := c.now + span
				lost := []*site{c.holder(0), c.holder(1), c.leader}
				rest := without(c.sites, lost...)
				c.trouble(span, lost...)
				c.sever(span, lost[:cut.mute], rest)
				c.sever(span, rest, lost[:cut.deaf])
				c.expectThreeVotes(lost...)
				c.runUntil(ends)
			})
		})
	}
}

// Without a leader the wiped seat can neither be refilled nor judged. So it may lose
// its seat long after the fault, but only while it has yet to be refilled.
func TestASeatWhoseDiskIsLostWhileNobodyLeadsIsReplacedFairly(t *testing.T) {
	t.Parallel()
	for seed := range *plotSeeds {
		w := newWorld(seed, plotTrace(t))
		w.deployed = true
		_, err := w.simulate(staged(func(c cast) {
			const absence = excuseLasts + time.Second
			c.awaitForgetting()
			c.badDiskMachine = c.seats[0].machine
			monitors := without(c.sitesOf(node.Monitor), c.badDiskMachine.nodes...)
			c.keepDown(absence, monitors[0])
			c.replaceDisk(0, nil)
			// Its peers cannot refill it before the new leader has had time to judge it.
			c.sever(absence+restoreLimit, c.sitesOf(node.Executor), c.seats[:1])
			c.runUntil(c.now + absence)
			c.expectThreeVotes(c.seats[0])
		}))
		if err != nil {
			t.Error(err)
		}
	}
}

// Its executors keep up as challengers, and not with the replies of a seat.
func TestASlowMachineDoesNotKeepGettingSeats(t *testing.T) {
	stageMachines(t, func(c cast) {
		const span = 25 * time.Second
		slow := c.stale.machine
		executors := slices.DeleteFunc(slow.sites(), func(s *site) bool { return s.Kind != node.Executor })
		c.trouble(span, executors...)
		c.set(fault.Setting{Kind: fault.Dawdle, While: fault.Holder, Span: 800 * time.Millisecond}, span, executors...)
		before := len(c.oracle.rounds)
		c.runUntil(c.now + span)
		ejections := 0
		for _, round := range c.oracle.rounds[before:] {
			ejections += len(round.GetControl().GetEjections())
		}
		if ejections > 3 {
			c.violate(Steady, "one slow machine caused %d ejections", ejections)
		}
	})
}
