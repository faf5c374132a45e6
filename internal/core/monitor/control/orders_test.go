package control

import (
	"slices"
	"strings"
	"testing"
)

// Each order is accepted, and then loses the standby or the leader that it counted on.
// The leader says that it is accepted only when the next entry is committed, so a new leader comes after that.
func TestAnAcceptedOrderIsCarriedOutOrReported(t *testing.T) {
	for name, story := range map[string]struct{ executors, script string }{
		"rebuild": {"a1 b1 c1 a2", "b1: become hung; run 500ms; a1: rebuild; a2: crash; b1: crash; run 500ms"},
		"rotate":  {"a1 b1 c1 a2 b2 c2 a3 b3 c3", "a1: rotate; round; elect; run 30s"},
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

// A store goes only once three variants have other copies. Until then its successor needs room beside it.
func TestNoRebuildIsOrderedThatAShortDiskWouldHoldUp(t *testing.T) {
	for executors, isAccepted := range map[string]bool{"a1 b1 c1": false, threeVariants: true} {
		c := cellOf(t, executors)
		c.puppet("a1").shortOfSpace = true
		c.announce(c.puppet("a1"))
		c.obey(t, "run 1s")
		err := c.do("a1: rebuild")
		if isAccepted != (err == nil) || err != nil && !strings.Contains(err.Error(), "short of space") {
			t.Errorf("with %s the order gives %v", executors, err)
		}
	}
}

func TestAnOrderThatIsCarriedOutRaisesNoAlarm(t *testing.T) {
	for _, order := range []string{"a1: rotate", "a1: eject", "a1: rebuild", "a2: rebuild"} {
		c := cellOf(t, threeVariants, order)
		for range 40 {
			c.obey(t, "run 50ms")
			if strings.Contains(c.status(), "lapsed") {
				t.Fatalf("after %q: %s", order, c.status())
			}
		}
		if len(c.state.Orders) > 0 {
			t.Errorf("%q is still in the state", order)
		}
	}
}
