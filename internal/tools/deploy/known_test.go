//go:build known

package deploy

import (
	"strings"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
)

// If a or b lies, nothing can be rebuilt until a copy of c comes back, and one that has moved counts no more.
func TestOneCopyOfAThirdVariantStaysWhileOnlyTwoAreReady(t *testing.T) {
	cell := new(cluster.Cell)
	for id := range strings.FieldsSeq("a1 b1 c1 c2") {
		cell.Nodes = append(cell.Nodes, cluster.Node{ID: id, Kind: node.Executor, Variant: id[:1]})
	}
	var moves []cluster.Move
	for _, id := range []string{"c1", "c2"} {
		moves = append(moves, cluster.Move{Node: id, Kind: node.Executor, From: "lost", To: "spare"})
	}
	now, _ := Health{"a1": Ready, "b1": Ready}.affordable(cell, moves)
	if len(now) == len(moves) {
		t.Error("every copy of the third variant is given up at once")
	}
}
