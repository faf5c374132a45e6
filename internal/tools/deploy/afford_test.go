package deploy

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/tools/planner"
)

func TestWhatACellCanAfford(t *testing.T) {
	for _, test := range []struct {
		down, moving string
		accepted     bool
	}{
		{"", "b1 m1 g1", true},
		{"a1 a2", "m1", true},
		{"a1 b1", "m1", true}, // a monitor catches up from the other monitors alone
		{"a1 a2 b1 m1", "b1 m1", true},
		{"a1 b1 c1 g1 g2 m1 m2", "c1 g1 m1", true},
		{"g1 g2 m1 m2", "g1 g2 m1 m2", true},
		{"a1", "b1", false},
		{"a1", "a2", false},
		{"a1 a2 b1 c1", "c1", false},
		{"a1 a2 b1 b2", "a1 a2 b1 b2", false},
		{"m2", "m1", false},
		{"m1 m2 m3", "m1", false},
		{"g2", "g1", false},
	} {
		cell, health := new(cluster.Cell), Health{}
		for kind, ids := range map[node.Kind]string{node.Monitor: "m1 m2 m3 m4 m5", node.Gateway: "g1 g2", node.Executor: "a1 a2 b1 b2 c1 c2"} {
			for id := range strings.FieldsSeq(ids) {
				cell.Nodes = append(cell.Nodes, cluster.Node{ID: id, Kind: kind, Variant: strings.Trim(id[:1], "mg")})
				if !slices.Contains(strings.Fields(test.down), id) {
					health[id] = Ready
				}
			}
		}
		var moves []planner.Move
		for id := range strings.FieldsSeq(test.moving) {
			moves = append(moves, planner.Move{Node: id})
		}
		err := health.CheckAffordable(cell, moves)
		if (err == nil) != test.accepted {
			t.Errorf("with %q down and %q moving: %v", test.down, test.moving, err)
		}
	}
}

// If a or b lies, nothing can be rebuilt until a copy of c comes back, and one that has moved counts no more.
func TestOneCopyOfAThirdVariantStaysWhileOnlyTwoAreReady(t *testing.T) {
	cell := new(cluster.Cell)
	for id := range strings.FieldsSeq("a1 b1 c1 c2") {
		cell.Nodes = append(cell.Nodes, cluster.Node{ID: id, Kind: node.Executor, Variant: id[:1]})
	}
	var moves []planner.Move
	for _, id := range []string{"c1", "c2"} {
		moves = append(moves, planner.Move{Node: id, Kind: node.Executor, From: "lost", To: "spare"})
	}
	now, _ := Health{"a1": Ready, "b1": Ready}.affordable(cell, moves)
	if !slices.Equal(now, moves[:1]) {
		t.Fatalf("of the third variant's copies, these are given up at once: %v", now)
	}
	cell.Node("c1").Moves++
	for _, condition := range []Condition{Starting, CatchingUp, Ready} {
		now, _ = Health{"a1": Ready, "b1": Ready, "c1": condition}.affordable(cell, moves[1:])
		if (len(now) > 0) != (condition == Ready) {
			t.Errorf("with the first in condition %d, the moves are %v", condition, now)
		}
	}
}
