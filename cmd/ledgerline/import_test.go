package main

import (
	"testing"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/tools/backup"
)

func TestACellThatTheBackupLacksInheritsAsAnAddedOneDoes(t *testing.T) {
	layout := &cluster.Layout{Cells: make([]cluster.Cell, 2)}
	markImported(layout, "digest", make([]backup.Report, 1))
	if first, second := layout.Cells[0].Describe(), layout.Cells[1].Describe(); first.Added || !second.Added {
		t.Errorf("the first counts as added: %v, and the second: %v", first.Added, second.Added)
	}
}
