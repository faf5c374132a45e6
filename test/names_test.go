package test

import (
	"slices"

	"ledgerline/internal/lab/cell"
)

var formerNames = []string{"pebble", "bolt", "sqlite", "badger"}

// expectFormerNames is for a cell that release 0.4.0 made.
func (r *rig) expectFormerNames(s cell.Status) {
	r.Helper()
	for _, variant := range s.Variants() {
		if !slices.Contains(formerNames, variant) {
			r.Fatalf("the cell has gained a variant called %s", variant)
		}
	}
}
