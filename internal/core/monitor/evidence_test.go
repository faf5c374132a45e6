package monitor

import (
	"testing"

	"ledgerline/internal/core/monitor/census"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

func TestAStoreThatMayBeTheSoundOneStaysUnlessItsMachineIsLost(t *testing.T) {
	placing := func(machine string) *wire.CellLayout {
		if machine == "" {
			return new(wire.CellLayout)
		}
		return &wire.CellLayout{Nodes: []*wire.CellLayout_Node{{Id: "e1", Machine: machine}}}
	}
	for name, c := range map[string]struct {
		to                    string
		tied, lost, refused   bool
		kept, refuted, closed bool
	}{
		"it stays":                                 {to: "a", tied: true},
		"it is drained":                            {to: "b", tied: true, refused: true},
		"it is removed":                            {tied: true, refused: true},
		"its lost machine is replaced":             {to: "b", tied: true, lost: true},
		"it is removed while lost":                 {tied: true, lost: true, refused: true},
		"its old store is kept, and it stays":      {to: "a", kept: true},
		"its old store is kept, and it is drained": {to: "b", kept: true, refused: true},
		"its old store is kept, and it is removed": {kept: true, refused: true},
		"its old store is kept on a lost machine":  {to: "b", kept: true, lost: true},
		"its old store is refuted":                 {kept: true, refuted: true},
		"its old store's dissent has ended":        {kept: true, closed: true},
		"nothing is in doubt":                      {to: "b"},
	} {
		m := &Monitor{
			cell: &node.Cell{Executors: []node.Member{{ID: "e1"}}}, layout: placing("a"),
			census: census.New(), state: &state.State{State: new(wire.State)},
		}
		if c.tied {
			m.state.Ties = []*wire.Tie{{}}
		}
		if c.kept {
			m.state.Directives = []*wire.Directive{{Id: "e1", Decommissioned: 1, Kept: 1, Refuted: c.refuted}}
		}
		if c.kept && !c.closed {
			m.state.Dissents = []*wire.Dissent{{Executor: "e1", Incarnation: 1, Answer: []byte("other"), NeedsProof: true, ByReplay: true}}
		}
		for range lostTicks {
			m.census.Tick()
		}
		if !c.lost {
			m.census.Watch(&wire.Processes{Processes: []*wire.Process{{Id: "e1", Machine: "a"}}})
		}
		l := &leader{Monitor: m}
		if got := l.checkKeepsEvidence(placing(c.to)) != nil; got != c.refused {
			t.Errorf("%s: refused is %t", name, got)
		}
	}
}
