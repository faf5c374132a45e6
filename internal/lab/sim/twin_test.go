package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
)

// A new machine gets a monitor's name, with an empty disk or a copy of the old one's, which runs on. No link is refused here.
func TestAPartitionAfterAReplacementUnderOneNameGivesOneHistory(t *testing.T) {
	t.Parallel()
	for monitors := 3; monitors <= 5; monitors++ {
		t.Run(fmt.Sprint(monitors), func(t *testing.T) {
			t.Parallel()
			for seed := range *plotSeeds {
				w := newWorld(seed, plotTrace(t))
				w.monitors = monitors
				w.moves, w.replaces = true, true
				_, err := w.simulate(staged(cast.partAfterReplacement))
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
}

func (c cast) partAfterReplacement() {
	const span = 2500 * time.Millisecond
	old := c.moving()
	twin := old.successor
	others := slices.DeleteFunc(c.sitesOf(node.Monitor), func(m *site) bool { return m.ID == old.ID })
	withTwin, withOld := others[:len(others)/2], others[len(others)/2:]
	c.trouble(2*span, c.sites...)
	c.part(span, []*site{old}, others)
	if c.seed%2 == 1 {
		twin.disk = old.disk.Backup()
	}
	twin.outages--
	c.runUntil(c.now + span)
	c.part(span, append([]*site{old}, withOld...), append([]*site{twin}, withTwin...))
	// Once they have restarted, they link with the old machine again.
	for _, m := range withOld {
		c.stop(m)
	}
	c.runUntil(c.now + span)
	c.endMove()
}
