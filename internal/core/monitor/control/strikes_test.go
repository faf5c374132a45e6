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

// With its false reply the liar says that it is stranded, which reaches the leader before the gateway's proof.
func TestALiarThatGivesUpItsStoreBeforeTheProofComesStillHasAStrike(t *testing.T) {
	c := cellWithAReserve()
	liar := c.puppet("c1")
	lie := liar.says(wire.Statement_REPLY, 1, digest(1, true))
	liar.feigns = true
	c.mustDo(t, "c1: stranded", "round")
	c.judge.Decommission(liar.id, lie.Incarnation, wire.Ejection_WRONG, "as the test says", lie)
	c.run(node.Second)
	if !slices.ContainsFunc(c.state.Ejections, func(e *wire.Ejection) bool { return e.IsForALie() && e.WasSeated }) {
		t.Errorf("the lie from a seat has left no strike: %v", c.state.Ejections)
	}
}

func TestNoWayOfBeingDecommissionedFirstEscapesTheQuarantine(t *testing.T) {
	for name, escape := range map[string]func(c *cell, liar *puppet){
		"it is stranded in the same entry": func(c *cell, liar *puppet) {
			c.judge.Decommission(liar.id, 1, wire.Ejection_STRANDED, "as the test says")
		},
		"it is stranded in the entry in flight": func(c *cell, liar *puppet) {
			c.judge.Decommission(liar.id, 1, wire.Ejection_STRANDED, "as the test says")
			c.propose()
		},
		"it exits as damaged": func(c *cell, liar *puppet) {
			c.mustDo(t, liar.id+": crash", "round", liar.id+": damaged", "round")
		},
		"it fails an audit as a standby": func(c *cell, liar *puppet) {
			c.mustDo(t, liar.id+": crash", "round")
			c.convict(liar.id, wire.Statement_AUDIT)
		},
	} {
		c := cellWithAReserve()
		c.mustDo(t, "d: crash", "run 1s")
		for _, id := range []string{"c1", "c2"} {
			if !c.state.Holds(id) || c.state.Quarantined != "" {
				t.Fatalf("%s: before the lie of %s: %s", name, id, c.status())
			}
			escape(c, c.puppet(id))
			c.mustDo(t, id+": dissent a1 b1", "run 1s", id+": dissent a1 b1", "run 2s")
		}
		if c.state.Quarantined != "c" {
			t.Errorf("%s, and the ejections are %v", name, c.state.Ejections)
		}
	}
}
