package layout

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
)

// A cell that is added has no log to commit its first layout, and two copies of the deployment's folder may each lay it out.
// So the first cell commits a claim, which holds that layout. A claim stands among the hashes of a
// layout's ancestors, since every release signs those, keeps them, and passes them on to the next layouts.

const claimMark = "ledgerline first layout\n"

// Claiming returns an unsigned layout that follows l, moves nothing, and claims some cells' first layouts.
func Claiming(l *wire.CellLayout, leastSerial uint64, firsts []*wire.CellLayout) *wire.CellLayout {
	next := l.Child(leastSerial, l.Nodes)
	for _, first := range firsts {
		encoded, _ := proto.Marshal(first) // it holds nothing that could fail
		next.Ancestors = slices.Insert(next.Ancestors, 1, append([]byte(claimMark), encoded...))
	}
	return next
}

// Claim returns the first layout that l claims for a cell, or nil. Old claims drop out with old ancestors.
func Claim(l *wire.CellLayout, cell string) *wire.CellLayout {
	for _, ancestor := range l.GetAncestors() {
		first := new(wire.CellLayout)
		encoded, isClaim := bytes.CutPrefix(ancestor, []byte(claimMark))
		if isClaim && proto.Unmarshal(encoded, first) == nil && first.Cell == cell {
			return first
		}
	}
	return nil
}

// AwaitsClaim reports whether a machine's folder adds a cell in a way that the first cell is not known to have committed.
// It takes the first cell's layouts, and whether the added one is known to have begun.
func AwaitsClaim(cell string, folder, committed *wire.CellLayout, founded bool) bool {
	own, granted := Claim(folder, cell), Claim(committed, cell)
	if own == nil || granted == nil {
		return own != nil && !founded
	}
	return !proto.Equal(own, granted)
}
