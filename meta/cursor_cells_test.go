package meta

import "testing"

func TestCellsShareNoCursorThatTellsItsCell(t *testing.T) {
	cells := []int{0, 1, 2, farCells - 1, farCells, MaxCells - 1}
	for _, cell := range cells {
		for _, slot := range []uint64{1, 2, farSlots, farSlots + 1, MaxWatches} {
			var last uint64
			for _, position := range []uint64{8, cellCursors - 1, cellCursors, cellCursors + 8, 60 * cellCursors, SlotCursors - 1} {
				own := slot*SlotCursors + position
				seen := CursorInCell(cell, own)
				if seen <= last || LocalCursor(cell, seen) != own || LocalCursor(cell, NearCursor(cell, own)) != own {
					t.Fatalf("cell %d turns %#x into %#x, after %#x", cell, own, seen, last)
				}
				last = seen
				hasRoom := position < cellCursors || cell < farCells && slot <= farSlots
				for _, reader := range cells {
					isTaken := !MayBeOfAnotherCell(reader, seen) && LocalCursor(reader, seen) != NoCursor
					if isTaken != (hasRoom && reader == cell) {
						t.Errorf("cell %d takes cell %d's %#x with a path: %v", reader, cell, own, isTaken)
					}
				}
			}
		}
	}
}
