package monitor

import (
	"log/slog"
	"strings"
	"testing"

	"ledgerline/internal/core/monitor/census"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

type unlogged struct{ node.Env }

func (unlogged) Log() *slog.Logger { return slog.New(slog.DiscardHandler) }

func TestASwitchNeedsEveryWardensFreshWord(t *testing.T) {
	cell := &node.Cell{Monitors: []string{"m1"}, Gateways: []string{"g1"}, Executors: []node.Member{{ID: "e1"}}}
	l := &leader{Monitor: &Monitor{env: unlogged{}, cell: cell, census: census.New()}, rules: 1}
	attest := func(rules uint32, ids ...string) {
		for _, id := range ids {
			l.census.Watch(&wire.Processes{Processes: []*wire.Process{{Id: id, NewestRules: rules}}})
		}
	}
	expectRefused := func(because string) {
		t.Helper()
		err := l.switchRules(2)
		if err == nil || !strings.HasSuffix(err.Error(), " of "+because) || l.rules != 1 {
			t.Fatalf("with %s in doubt: %v, and rules %d", because, err, l.rules)
		}
	}
	attest(2, "m1", "e1")
	expectRefused("g1")
	attest(2, "g1")
	attest(1, "e1")
	expectRefused("e1")
	attest(2, "e1")
	for range node.Second {
		l.census.Tick()
	}
	attest(2, "g1", "e1")
	expectRefused("m1")

	attest(3, "m1", "g1", "e1")
	if err := l.switchRules(3); err == nil || l.rules != 1 {
		t.Fatalf("skipping a version: %v, and rules %d", err, l.rules)
	}
	if err := l.switchRules(2); err != nil || l.rules != 2 {
		t.Fatalf("%v, and rules %d", err, l.rules)
	}
	if err := l.switchRules(1); err == nil || l.rules != 2 {
		t.Errorf("going back: %v, and rules %d", err, l.rules)
	}
}

func TestOnlyACellWithoutRoundsStartsOnTheNewestRules(t *testing.T) {
	s := state.Genesis()
	if got := firstRules(s); got != meta.NewestRules {
		t.Errorf("a new cell starts on rules %d", got)
	}
	s.Apply(new(wire.Round), nil)
	if got := firstRules(s); got != 1 {
		t.Errorf("a cell from before rules had versions goes on with rules %d", got)
	}
}
