package monitor_test

import (
	"slices"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// writeIn sends the leader a bundle that names a term, and returns the question that a gateway would later ask of it.
func (c *cell) writeIn(term, id uint64) *wire.Unresolved {
	question := &wire.Unresolved{Bundle: id, Term: term, AfterRound: c.view.Round}
	bundle := &wire.Bundle{Gateway: gateway.ID, Id: id, Count: 1, Cost: 1}
	c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Term: term, Bundles: []*wire.Bundle{bundle}}}})
	c.run(node.Tenth)
	return question
}

func (c *cell) calledAbsent(asked ...*wire.Unresolved) (ids []uint64) {
	c.refusals = nil
	c.tellLeader(&wire.Message{Body: &wire.Message_Submission{Submission: &wire.Submission{Term: c.view.Term, Unresolved: asked}}})
	c.run(node.Tenth)
	for _, refusal := range c.refusals {
		if refusal.Absent {
			ids = append(ids, refusal.Bundles...)
		}
	}
	return ids
}

func TestOnlyABundleThatCanNeverBeOrderedIsCalledAbsent(t *testing.T) {
	c := newCell(t)
	old := c.view
	ordered := c.writeIn(old.Term, 1)
	c.cutOff = old.Leader
	lost := c.writeIn(old.Term, 2)
	c.run(2 * node.Second)
	if c.view.Term == old.Term {
		t.Fatal("there was no election")
	}
	beyondTheLog := &wire.Unresolved{Bundle: 3, Term: old.Term, AfterRound: c.view.Round + 1000}
	ofALostHistory := &wire.Unresolved{Bundle: 4, Term: old.Term, AfterRound: c.view.Round}
	ofThisTerm := &wire.Unresolved{Bundle: 5, Term: c.view.Term, AfterRound: c.view.Round}
	absent := c.calledAbsent(ordered, lost, beyondTheLog, ofALostHistory, ofThisTerm)
	if !slices.Equal(absent, []uint64{lost.Bundle}) {
		t.Errorf("bundles %v are called absent", absent)
	}

	c.refusals = nil
	c.writeIn(old.Term, lost.Bundle)
	if len(c.refusals) != 1 || c.refusals[0].Reason != wire.Refusal_NOT_LEADER || len(c.calledAbsent(lost)) != 1 {
		t.Error("a bundle was ordered in a later term than its own")
	}
}

func TestNothingFromBeforeALeapIsCalledAbsent(t *testing.T) {
	c := newCell(t)
	question := &wire.Unresolved{Bundle: 1, Term: c.view.Term, AfterRound: c.view.Round}
	c.cutOff = "m3"
	c.rebootAll()
	c.admit()
	c.run(3 * node.Second)
	if c.view.GetLostBelow() == 0 {
		t.Fatalf("the cell did not leap: %v", c.view)
	}
	if len(c.calledAbsent(question)) > 0 {
		t.Error("a bundle is called absent, though the round that held it may be lost")
	}
}
