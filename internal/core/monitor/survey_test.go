package monitor

import (
	"testing"

	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A write may have been confirmed by a liar, which now denies it, and by one honest
// executor that the forgotten rounds had seated. So one claim is believed, though it may be the liar's.
func TestOneExecutorsHeadHoldsUpAnElectionUntilBothPeersAnswer(t *testing.T) {
	cell := &node.Cell{Monitors: []string{"m1", "m2", "m3"}, Executors: []node.Member{{ID: "a1"}, {ID: "b1"}, {ID: "c1"}, {ID: "a2"}}}
	m := &Monitor{env: new(desk), cell: cell, census: judge.NewCensus(), state: state.Genesis()}
	claim := func(executor string, head *wire.Position) {
		m.census.Link(&node.Peer{ID: executor}, true)
		m.census.Hear(&node.Peer{ID: executor}, &wire.Status{Head: head, Leaderless: true})
	}
	last := &wire.Position{Term: 2, Index: 10}
	for i, executor := range []string{"a1", "b1", "c1"} {
		m.state.Seats[i] = &wire.Seat{Executor: executor}
		claim(executor, last)
	}
	s := &survey{m: m, ticks: onePeerTicks, answers: map[string]*wire.Standing{"m2": {Last: last}}}
	if s.fitToLead(last) {
		t.Error("a log was fit to lead although a standby had not been heard")
	}
	if claim("a2", nil); !s.fitToLead(last) {
		t.Fatal("a log that reaches every executor's head was not fit to lead")
	}
	if claim("a2", &wire.Position{Term: 2, Index: 11}); s.fitToLead(last) {
		t.Error("a log was fit to lead without a round that a standby has had")
	}
	if s.answers["m3"] = (&wire.Standing{Last: last}); !s.fitToLead(last) {
		t.Error("the claim outweighed both peers")
	}
}
