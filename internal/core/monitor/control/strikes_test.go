package control

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// cellWithAReserve has four variants, so that one can be quarantined.
func cellWithAReserve() *cell {
	c := newCell(strings.Fields("a1 b1 c1 a2 b2 c2 d1 d2"))
	c.run(node.Second)
	return c
}

// convict has the judge find that an executor signed a false statement.
func (c *cell) convict(id string, kind wire.Statement_Kind) {
	p := c.puppet(id)
	c.judge.Decommission(id, p.peer().Incarnation, wire.Ejection_WRONG, "as the test says", p.says(kind, 1, digest(1, true)))
	c.run(node.Tenth)
}

func (c *cell) mustDo(t *testing.T, commands ...string) {
	for _, command := range commands {
		err := c.do(command)
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestNoNumberOfLaterEjectionsErasesAStrike(t *testing.T) {
	c := cellWithAReserve()
	confess := func() {
		for range 150 {
			c.convict("c2", wire.Statement_CHECKPOINT)
			c.restart(c.puppet("c2"))
			c.run(node.Tenth)
		}
	}
	c.convict("c1", wire.Statement_VOTE)
	c.mustDo(t, "run 1s")
	confess()
	c.mustDo(t, "run 1s", "d: crash", "run 1s")
	c.convict("c2", wire.Statement_VOTE)
	if c.state.Quarantined != "c" {
		t.Fatalf("the second lie from a seat brought no quarantine: %s", c.status())
	}
	c.restart(c.puppet("c2"))
	confess()
	strikes := slices.DeleteFunc(slices.Clone(c.state.Ejections), func(e *wire.Ejection) bool { return !e.WasSeated || len(e.Evidence) == 0 })
	last := c.state.Ejections[len(c.state.Ejections)-1]
	if len(strikes) != 2 || len(c.state.Ejections) != 100 || last.Serial < 300 {
		t.Errorf("%d strikes are among the %d ejections that are kept of %d", len(strikes), len(c.state.Ejections), last.Serial)
	}
}

func TestALiarThatExitsBeforeTheProofComesStillHasAStrike(t *testing.T) {
	for kind, quarantined := range map[wire.Statement_Kind]string{wire.Statement_REPLY: "c", wire.Statement_AUDIT: ""} {
		c := cellWithAReserve()
		c.mustDo(t, "d: crash", "run 1s")
		for _, id := range []string{"c1", "c2"} {
			if !c.state.Holds(id) {
				t.Fatalf("%s has no seat: %s", id, c.status())
			}
			c.mustDo(t, id+": crash", "run 1s")
			c.convict(id, kind)
		}
		if c.state.Quarantined != quarantined {
			t.Errorf("after two false statements of kind %v: %s", kind, c.status())
		}
	}
}
