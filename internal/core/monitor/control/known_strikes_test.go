//go:build known

package control

import (
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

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
