package monitor

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"ledgerline/internal/core/flow"
	"ledgerline/internal/core/monitor/census"
	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

func TestAWardenIsShownOnlyLiveCopiesOfThisLog(t *testing.T) {
	m := &Monitor{cell: new(node.Cell), census: census.New(), state: state.Genesis()}
	for range 2 * recentCheckpoints {
		m.state.Apply(&wire.Round{Control: &wire.Control{Cut: true}}, nil)
	}
	m.state.Certified = m.state.LastCut()
	newest := m.state.Checkpoint(m.state.Certified)
	old := m.state.Checkpoint(newest.Number - recentCheckpoints - 1)
	hear := func(id string, number, round uint64, hash []byte) {
		peer := &node.Peer{ID: id}
		m.cell.Executors = append(m.cell.Executors, node.Member{ID: id})
		m.census.Link(peer, true)
		durability := &wire.Statement{Kind: wire.Statement_DURABILITY, Executor: id, Number: number, Subject: wire.Number(round), Digests: hash}
		m.census.Hear(peer, &wire.Status{Durability: durability})
	}
	hear("current", newest.Number, newest.Round, newest.Hash)
	hear("behind", old.Number, old.Round, old.Hash)
	hear("ahead", newest.Number+1, newest.Round, newest.Hash)
	hear("forked", newest.Number, newest.Round, bytes.Repeat([]byte{1}, sha256.Size))
	hear("boasting", newest.Number, newest.Round+1, newest.Hash)
	hear("gone", newest.Number, newest.Round, newest.Hash)
	m.census.Link(&node.Peer{ID: "gone"}, false)

	var shown []string
	for _, durability := range m.proofs() {
		shown = append(shown, durability.Statement.Executor)
	}
	if !slices.Equal(shown, []string{"current"}) {
		t.Errorf("the warden is shown %v", shown)
	}

	m.state.Apply(&wire.Round{Control: &wire.Control{Tie: &wire.Tie{Checkpoint: 1}}}, nil)
	if len(m.proofs()) > 0 {
		t.Error("during a tie, the warden is shown copies for which it could delete a store")
	}
}

func TestADirectiveRecordsItsRoundAndWhetherALieWasProven(t *testing.T) {
	s := state.Genesis()
	for _, step := range []struct {
		incarnation uint64
		reason      wire.Ejection_Reason
		round       uint64
		wrong       bool
	}{
		{1, wire.Ejection_WRONG, 1, true},
		{2, wire.Ejection_DAMAGED, 2, false},
		{1, wire.Ejection_WRONG, 2, false}, // against a key that is already dead
		{3, wire.Ejection_EARLY, 4, true},
		{4, wire.Ejection_OPERATOR, 5, false},
		{5, wire.Ejection_STRANDED, 6, false},
	} {
		ejection := &wire.Ejection{Executor: "e1", Incarnation: step.incarnation, Reason: step.reason, Rebuild: true}
		s.Apply(&wire.Round{Control: &wire.Control{Ejections: []*wire.Ejection{ejection}}}, nil)
		if got := s.DirectiveOf("e1"); got.Round != step.round || got.Wrong != step.wrong {
			t.Errorf("after round %d the directive is %v", s.Round, got)
		}
	}
}

// Otherwise a gateway could have honest seats sign two answers to one question, and show one against the other.
func TestNoRoundHoldsTwoBundlesOfOneName(t *testing.T) {
	l := &leader{Monitor: &Monitor{state: state.Genesis()}, gate: flow.NewGate(1000), judge: judge.New(new(node.Cell), state.Genesis(), nil)}
	for _, bundle := range []*wire.Bundle{{Gateway: "g1", Id: 7}, {Gateway: "g2", Id: 7}, {Gateway: "g1", Id: 7, Reads: true}} {
		l.gate.Admit(bundle)
	}
	round := new(wire.Round)
	l.fill(round)
	if len(round.Writes) != 2 || len(round.Reads) != 0 {
		t.Errorf("the round is %v", round)
	}
}
