//go:build known

package client_test

import "testing"

func TestACursorGivesNoChangesOfAnotherCellThatHasLeapt(t *testing.T) {
	cells, _ := threeCells(t)
	cells[1].Recover(cells[1].CopyWithLeap(1 << 38))
	expectNoChangesOfAnotherCell(t, cells)
}
