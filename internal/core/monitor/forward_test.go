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
	cut := &wire.Round{Rules: uint32(meta.Rules8), Control: &wire.Control{Cut: true}}
	certify := &wire.Round{Rules: uint32(meta.Rules8), Control: &wire.Control{Certify: &wire.Certificate{Number: 1, Round: 2}}}
	trim := &wire.Round{Rules: uint32(meta.Rules8), Control: &wire.Control{Trim: 1}}
	for name, c := range map[string]struct {
		rounds []*wire.Round
		want   error
	}{
		"a blank log":              {},
		"rules 8 from the start":   {rounds: []*wire.Round{under(meta.Rules8)}},
		"rules 7":                  {[]*wire.Round{under(meta.Rules7)}, node.ErrForeign},
		"a switch":                 {[]*wire.Round{under(meta.Rules7), cut, certify}, node.ErrJustSwitched},
		"a switch that is trimmed": {rounds: []*wire.Round{under(meta.Rules7), cut, certify, trim}},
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
		const wordOfRelease7 = 1
		for _, cell.ForwardTo = range []meta.Rules{0, wordOfRelease7} {
			_, err = New(env.AfterPowerCut(), cell, nil)
			if !errors.Is(err, c.want) {
				t.Errorf("with %s, and told of rules %d, it started with %v", name, cell.ForwardTo, err)
			}
		}

		cell.ForwardTo = meta.OldestRules
		actor, err := New(env.AfterPowerCut(), cell, nil)
		if err != nil {
			t.Fatalf("as a stale copy with %s it started with %v", name, err)
		}
		m := actor.(*Monitor)
		if (m.forwardTo() == meta.OldestRules) != (c.want == nil && rounds != nil) || !errors.Is(m.checkFitToLead(), c.want) {
			t.Errorf("with %s, it vouches for others: %v, and would lead with %v", name, m.forwardTo(), m.checkFitToLead())
		}
	}
}

func TestNoMonitorBeginsACellThatAnOlderReleaseImported(t *testing.T) {
	m := &Monitor{cell: &node.Cell{Imported: true, MayNeedMigration: true}, state: state.Genesis()}
	if m.checkBroughtForward() != nil || m.checkFitToLead() != node.ErrOlderImport {
		t.Errorf("it starts with %v, and would lead with %v", m.checkBroughtForward(), m.checkFitToLead())
	}
}
