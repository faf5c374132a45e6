package control

import (
	"strings"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

func runningCell(t *testing.T, commands ...string) *cell {
	c := newCell(strings.Fields("a1 b1 c1 a2 b2 c2 a3 b3 c3"))
	c.run(node.Second)
	for _, command := range commands {
		err := c.do(command)
		if err != nil {
			t.Fatalf("%s: %v", command, err)
		}
	}
	return c
}

func TestARotationDecommissionsOnlyWhatCanBeSparedAndSetAside(t *testing.T) {
	for trouble, wantDecommissioned := range map[string]uint64{"a1: durable": 1, "a1: set-aside": 0, "a3: crash": 0, "b c: flushing": 0} {
		c := runningCell(t, "a1: rotate", "round", trouble, "run 1s")
		if got := c.state.DirectiveOf("a1").GetDecommissioned(); c.state.Counters.Rotations != 1 || got != wantDecommissioned {
			t.Errorf("with %q there were %d rotations, and incarnation %d is decommissioned", trouble, c.state.Counters.Rotations, got)
		}
	}
}

func TestACellIsWholeOnlyWhenEveryCopyIsDurable(t *testing.T) {
	for id, wantRole := range map[string]wire.Member_Role{"a1": wire.Member_ACTIVE, "a2": wire.Member_REBUILDING} {
		view := runningCell(t, id+": flushing").control.View()
		for _, m := range view.Members {
			m.Process.Pid = 1
			if m.Id == id && m.Role != wantRole {
				t.Errorf("%s is %v", id, m.Role)
			}
		}
		if view.Whole() {
			t.Errorf("the cell is whole while %s is not durable", id)
		}
	}
}
