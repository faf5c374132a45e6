//go:build known

package control

import (
	"slices"
	"strings"
	"testing"
)

// Each order is accepted, and then loses the standby or the leader that it counted on.
func TestAnAcceptedOrderIsCarriedOutOrReported(t *testing.T) {
	for name, story := range map[string]struct{ executors, script string }{
		"rebuild": {"a1 b1 c1 a2", "b1: become hung; run 500ms; a1: rebuild; a2: crash; b1: crash; run 500ms"},
		"rotate":  {"a1 b1 c1 a2 b2 c2 a3 b3 c3", "a1: rotate; elect; run 30s"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(strings.Fields(story.executors))
			for command := range strings.SplitSeq("run 1s; "+story.script, "; ") {
				err := c.do(command)
				if err != nil {
					t.Fatalf("%q was refused: %v", command, err)
				}
			}
			namesIt := func(alarm string) bool { return strings.Contains(alarm, "a1") }
			if c.state.Holds("a1") && !slices.ContainsFunc(c.control.View().Alarms, namesIt) {
				t.Errorf("the order lapsed in silence: %s", c.status())
			}
		})
	}
}
