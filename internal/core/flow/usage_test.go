package flow

import (
	"testing"

	"ledgerline/internal/core/node"
)

func TestTheCapacityInUseIsAboutRightOnceTheCellHasBeenFull(t *testing.T) {
	for what, fill := range map[string]func(*cell){
		"a leader that missed ticks meanwhile": func(c *cell) {
			c.capacity, c.tickLength = 1500, 3*node.Tick/2
			c.run(long, load(3000))
		},
		"a liar's loan": func(c *cell) {
			c.slowestLag = trailing
			c.run(long, load(3000))
		},
		"a machine that has since done more": func(c *cell) {
			c.capacity = 300
			c.run(long, load(900))
			c.capacity = 1100
			c.run(long, load(1000))
		},
	} {
		c := newCell(1100)
		fill(c)
		c.slowestLag, c.tickLength = 0, node.Tick
		c.run(long, load(500))
		expectAbout(t, "the percentage after "+what, int(c.gate.Budget().UsedPercent), 50)
	}
}
