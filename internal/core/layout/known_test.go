//go:build known

package layout

import (
	"testing"

	"ledgerline/internal/core/wire"
)

func TestTwoCopiesOfTheFolderThatAddOneCellMakeNoTwins(t *testing.T) {
	begins := func(machine string) bool {
		first := &wire.CellLayout{Cell: "cell-1", Serial: 2, Signature: []byte(machine), Nodes: []*wire.CellLayout_Node{{Id: "m1", Machine: machine}}}
		c := Choice{Folder: first}
		return c.InForce().Node("m1").Machine == machine && c.MayBegin("m1")
	}
	if begins("a") && begins("b") {
		t.Error("two machines start the same monitor")
	}
}
