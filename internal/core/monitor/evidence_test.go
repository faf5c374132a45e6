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
		to                  string
		tied, lost, refused bool
	}{
		"it stays":                     {to: "a", tied: true},
		"it is drained":                {to: "b", tied: true, refused: true},
		"it is removed":                {tied: true, refused: true},
		"its lost machine is replaced": {to: "b", tied: true, lost: true},
		"it is removed while lost":     {tied: true, lost: true, refused: true},
		"nothing is in doubt":          {to: "b"},
	} {
		m := &Monitor{
			cell: &node.Cell{Executors: []node.Member{{ID: "e1"}}}, layout: placing("a"),
			census: census.New(), state: &state.State{State: new(wire.State)},
		}
		if c.tied {
			m.state.Ties = []*wire.Tie{{}}
		}
		for range lostTicks {
			m.census.Tick()
		}
		if !c.lost {
			m.census.Watch(&wire.Processes{Processes: []*wire.Process{{Id: "e1", Machine: "a"}}})
		}
		l := &leader{Monitor: m}
		if got := l.givesUpEvidence(placing(c.to)); got != c.refused {
			t.Errorf("%s: refused is %t", name, got)
		}
	}
}
