//go:build known

package deploy

import (
	"strings"
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/tools/planner"
)

// If a or b lies, nothing can be rebuilt until the store of c comes back, and one that has moved counts no more.
func TestAVariantsOnlyStoreCountsUntilAnotherIsFilled(t *testing.T) {
	cell := new(cluster.Cell)
	for id := range strings.FieldsSeq("a1 b1 c1") {
		cell.Nodes = append(cell.Nodes, cluster.Node{ID: id, Kind: node.Executor, Variant: id[:1]})
	}
	move := planner.Move{Node: "c1", Kind: node.Executor, From: "lost", To: "spare"}
	now, _ := Health{"a1": Ready, "b1": Ready}.affordable(cell, []planner.Move{move})
	if len(now) > 0 && now[0] == move {
		t.Error("the third variant's only store is given up at once")
	}
}
