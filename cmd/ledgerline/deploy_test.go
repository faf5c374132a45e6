package main

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/client"
	"ledgerline/internal/daemon/cluster"
)

func TestDeployGoesOnWithoutOneVariantUnlessAGoodCopyMoves(t *testing.T) {
	for _, test := range []struct {
		down, moving string
		accepted     bool
	}{
		{"", "b1 m1", true},
		{"a1 a2", "m1", true},
		{"a1 a2 b1 m1", "b1 m1", true},
		{"a1", "b1", false},
		{"a1", "a2", false},
		{"a1 b1", "m1", false},
		{"m2", "m1", false},
	} {
		var cell client.CellStatus
		var nodes []cluster.Node
		var moves []cluster.Move
		for _, id := range strings.Fields("m1 m2 a1 a2 b1 b2") {
			nodes = append(nodes, cluster.Node{ID: id, Variant: strings.TrimPrefix(id[:1], "m")})
			if !slices.Contains(strings.Fields(test.down), id) {
				cell.Nodes = append(cell.Nodes, client.Node{ID: id, Incarnation: 1})
			}
		}
		for _, id := range strings.Fields(test.moving) {
			moves = append(moves, cluster.Move{Node: id})
		}
		err := checkReady(cell, nodes, moves)
		if (err == nil) != test.accepted {
			t.Errorf("with %q down and %q moving: %v", test.down, test.moving, err)
		}
	}
}
