package control

import (
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

func TestAnUndisputedReplayWaitsASecondForTheSuccessorOnlyInABusyCell(t *testing.T) {
	for _, busy := range []bool{true, false} {
		c := cellOf(t, fourVariants, "run 2s", "c1: become hung", "run 300ms")
		c.strain.Busy = busy
		c.obey(t, "c1: crash", "round")
		var waited node.Ticks
		asked := func(m *wire.Member) bool { return m.Replay != nil }
		for ; !slices.ContainsFunc(c.control.View().Members, asked) && waited < 5*node.Second; waited++ {
			c.run(1)
		}
		if waited > node.Second+node.Tenth || (waited > node.Second-node.Tenth) != busy || c.control.View().SuccessorFirst {
			t.Errorf("busy %v: the first replay began after %v: %s", busy, waited.Duration(), c.status())
		}
	}
}

func TestNothingWaitsForASuccessorThatIsLackingOrForAMajority(t *testing.T) {
	for name, test := range map[string]struct {
		executors, fault string
		waits            bool
	}{
		"one holder is lost":  {fourVariants, "c1: crash", true},
		"two are lost":        {fourVariants, "b1 c1: crash", false},
		"there is no standby": {"a1 b1 c1", "c1: crash", false},
	} {
		c := cellOf(t, test.executors, "run 2s")
		c.strain.Busy = true
		c.obey(t, "run 100ms", test.fault)
		for len(c.state.Ejections) == 0 {
			c.obey(t, "round")
		}
		if c.control.View().SuccessorFirst != test.waits {
			t.Errorf("%s: work waits: %v: %s", name, !test.waits, c.status())
		}
	}
}

// reopen starts executors anew, as when their wardens restart, with stores that take so many seconds to open. It then runs for a span.
func (c *cell) reopen(seconds map[string]uint32, span uint32) {
	for id := range seconds {
		p := c.puppet(id)
		p.habit = "hung"
		p.restarts++
	}
	for second := range span {
		for id, takes := range seconds {
			p := c.puppet(id)
			p.opening = &wire.Opening{Seconds: second}
			if second >= takes {
				p.habit, p.opening = "honest", nil
			}
		}
		c.run(node.Second)
	}
}

func TestHoldersKeepTheirSeatsThoughStandbysOpenTheirStoresSooner(t *testing.T) {
	for _, holders := range [][3]uint32{{3, 3, 8}, {3, 7, 8}, {6, 7, 8}} {
		c := loadedCell("a1", "b1", "c1", "a2", "b2", "c2", "d1")
		c.run(20 * node.Second)
		c.reopen(map[string]uint32{"a1": holders[0], "b1": holders[1], "c1": holders[2], "a2": 3, "b2": 3, "c2": 6, "d1": 3}, 20)
		if len(c.state.Ejections) > 0 || c.judge.Voting() < wire.SeatCount {
			t.Errorf("with holders that take %v s, %d were ejected: %s", holders, len(c.state.Ejections), c.status())
		}
	}
}

func TestAHolderThatKeepsOpeningItsStoreHasNoLastingShelter(t *testing.T) {
	for name, test := range map[string]struct {
		seconds map[string]uint32
		limit   uint32
	}{
		"beside a standby that opened too": {map[string]uint32{"c1": 100, "d1": 3}, 13},
		"beside one that opened at once":   {map[string]uint32{"c1": 100, "d1": 1}, 4},
		"alone":                            {map[string]uint32{"c1": 100}, 3},
		"without having been restarted":    {map[string]uint32{"d1": 3}, 5},
	} {
		c := loadedCell("a1", "b1", "c1", "d1")
		c.puppet("c1").habit, c.puppet("c1").opening = "hung", &wire.Opening{Seconds: 1}
		if c.reopen(test.seconds, test.limit); !c.state.Holds("d1") {
			t.Errorf("%s, it has its seat after %d s: %s", name, test.limit, c.status())
		}
	}
}
