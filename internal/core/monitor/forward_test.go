package monitor

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/nodetest"
	"ledgerline/meta"
)

func TestAMonitorRefusesAnOlderLogUnlessAnotherShowsThatItIsStale(t *testing.T) {
	under := func(rules meta.Rules) *wire.Round { return &wire.Round{Rules: uint32(rules)} }
	cut := &wire.Round{Rules: uint32(meta.Rules7), Control: &wire.Control{Cut: true}}
	certify := &wire.Round{Rules: uint32(meta.Rules7), Control: &wire.Control{Certify: &wire.Certificate{Number: 1, Round: 2}}}
	trim := &wire.Round{Rules: uint32(meta.Rules7), Control: &wire.Control{Trim: 1}}
	for name, c := range map[string]struct {
		rounds []*wire.Round
		want   error
	}{
		"a blank log":              {},
		"rules 7 from the start":   {rounds: []*wire.Round{under(meta.Rules7)}},
		"rules 6":                  {[]*wire.Round{under(meta.Rules6)}, node.ErrForeign},
		"a migration":              {[]*wire.Round{under(meta.Rules5), under(meta.Rules6), under(meta.Rules7)}, node.ErrMigrating},
		"a switch":                 {[]*wire.Round{under(meta.Rules6), cut, certify}, node.ErrJustSwitched},
		"a switch that is trimmed": {rounds: []*wire.Round{under(meta.Rules6), cut, certify, trim}},
	} {
		cell := &node.Cell{Monitors: []string{"m1", "m2", "m3"}}
		env := nodetest.New(t, nodetest.Peer("m1", node.Monitor))
		first := state.First(cell).State
		first.RecoveredAt = 1
		var rounds [][]byte
		for _, round := range c.rounds {
			encoded, _ := proto.Marshal(round)
			rounds = append(rounds, encoded)
		}
		err := WriteRecovered(env.Disk(), cell, first, rounds)
		if err != nil {
			t.Fatal(err)
		}
		_, err = New(env.AfterPowerCut(), cell, nil)
		if !errors.Is(err, c.want) {
			t.Errorf("with %s it started with %v", name, err)
		}

		cell.BroughtForward = true
		actor, err := New(env.AfterPowerCut(), cell, nil)
		if err != nil {
			t.Fatalf("as a stale copy with %s it started with %v", name, err)
		}
		m := actor.(*Monitor)
		if m.showsBroughtForward() != (c.want == nil && rounds != nil) || !errors.Is(m.checkFitToLead(), c.want) {
			t.Errorf("with %s, it vouches for others: %v, and would lead with %v", name, m.showsBroughtForward(), m.checkFitToLead())
		}
	}
}

func TestNoMonitorBeginsACellThatAnOlderReleaseImported(t *testing.T) {
	m := &Monitor{cell: &node.Cell{Imported: true, MayNeedMigration: true}, state: state.Genesis()}
	if m.checkBroughtForward() != nil || m.checkFitToLead() != node.ErrOlderImport {
		t.Errorf("it starts with %v, and would lead with %v", m.checkBroughtForward(), m.checkFitToLead())
	}
}
