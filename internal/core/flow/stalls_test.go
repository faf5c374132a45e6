package flow

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/meta"
)

// steadily has two users make so many calls each in every tick.
func (c *cell) steadily(cost Cost, calls int) {
	g := c.gateways[0]
	for _, user := range []string{"ada", "bob"} {
		if g.names[user] == nil {
			g.names[user] = &Name[call]{Pace: NewPace(user, false)}
		}
		for range calls {
			submit(g.Queue, g.names[user], cost, call{Cost: cost, name: user, from: g.names[user], sentAt: c.now})
		}
	}
}

func TestAUserWithinItsPaceIsNotRefusedWhenTheSeatsAnswerSlowly(t *testing.T) {
	for name, slow := range map[string]func(*cell){
		"they stop for 0.15 s in every 0.17": func(c *cell) { c.capacity = map[bool]uint32{true: 8 * ratedCalls}[c.now%34 >= 30] },
		"their journals take 0.15 s":         func(c *cell) { c.latency = 30 },
	} {
		c := newCell(8 * ratedCalls)
		c.users = func() {
			slow(c)
			c.steadily(stat, perSecond/2/int(node.Second))
		}
		if o := c.run(long); len(o.refused) > 0 {
			t.Errorf("when %s, %v were refused, and %v done", name, o.refused, o.done)
		}
	}
}

// The seats do a thirtieth of what the weight suggests, so each user's first calls already look like a stall.
func TestCostlyRequestsEarnAUserNoLastingRoom(t *testing.T) {
	c := newCell(ratedCalls / 30)
	c.users = func() { c.steadily(CostOf(meta.OpStat, 1, 0), perSecond/int(node.Second)) }
	var roomy node.Ticks
	for range 6 * long {
		if c.run(1); c.gate.Budget().DelayMs > 0 {
			roomy++
		}
	}
	if roomy > 6*long/10 {
		t.Errorf("users had more room for %v of a minute", roomy.Duration())
	}
}
