package control

import (
	"strings"
	"testing"
)

func TestACopyWithABadSectorIsRebuiltThoughItIsCurrent(t *testing.T) {
	for _, id := range []string{"a1", "a2"} { // a holder and a standby
		c := cellOf(t, threeVariants)
		c.puppet(id).badSector = true
		c.announce(c.puppet(id))
		c.obey(t, "run 2s")
		if c.state.DirectiveOf(id).GetDecommissioned() != 1 {
			t.Errorf("%s keeps its store: %s", id, c.status())
		}
	}
}

func TestACopyWithABadSectorThatIsNeededStaysWithAnAlarm(t *testing.T) {
	c := cellOf(t, "a1 b1")
	c.puppet("a1").badSector = true
	c.announce(c.puppet("a1"))
	c.obey(t, "run 2s")
	if c.state.DirectiveOf("a1").GetDecommissioned() != 0 || !strings.Contains(strings.Join(c.control.View().Alarms, " "), "a1 has a sector that cannot be read") {
		t.Error(c.status())
	}
}
