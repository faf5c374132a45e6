package test

import (
	"os"
	"slices"
	"strings"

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

// expectDeployKeepsFormerNames gives the current names in the cluster file of a cell that release 0.4.0 made.
func (r *rig) expectDeployKeepsFormerNames() {
	r.Helper()
	plan, err := os.ReadFile(r.ClusterFile())
	r.must(err)
	r.must(os.WriteFile(r.ClusterFile(), append([]byte(`variants = ["lsm", "btree", "isam", "pagelog"]`+"\n"), plan...), 0o600))
	printed, err := r.command("deploy", "--dry-run", r.ClusterFile(), "--dir", r.Deployment())
	if err != nil || !strings.Contains(printed, "e1:pebble") || strings.Contains(printed, ":lsm") {
		r.Errorf("deploy gave %v: %s", err, printed)
	}
}
