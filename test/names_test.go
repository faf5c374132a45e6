package test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// The last release takes pebble and lsm for two variants, so its "up" can make a cell that seats both.
// This release never makes one.
func TestAnOldAndANewProgramOfOneVariantWinNoVote(t *testing.T) {
	r := prepare(t)
	dir := t.TempDir()
	r.installFirst(setup{release: current})
	r.install(release4, "ledgerline", executorOf("pebble"))
	r.boot(cell.Options{Dir: dir, Programs: r.installed, Args: []string{"--standbys", "0", "--variants", "pebble,lsm,btree"}})
	former := r.awaitWhole().Node("m1").Release
	r.install(current, "ledgerline")
	r.await("the monitors and gateways to be upgraded", func(s cell.Status) bool {
		stays := func(n cell.Node) bool { return n.Kind != "executor" && (n.Release == former || n.Release == "") }
		return s.Whole() && !slices.ContainsFunc(s.Nodes, stays)
	})
	root := meta.Request{Op: meta.OpStat, Path: "/"}
	r.do(root)

	away := r.inject(cell.On(cell.Kill, r.copiesOf("btree")[0]).Lasting(untilHealed))
	ctx, cancel := context.WithTimeout(context.Background(), 2*lateness)
	defer cancel()
	_, err := r.client.Do(ctx, &root)
	if err == nil {
		t.Error("pebble and lsm alone won a vote")
	}
	r.heal(away)
	r.awaitWhole()
	r.do(root)
	r.halt()

	printed, err := exec.CommandContext(r.patiently(), filepath.Join(programs, "ledgerline"), "up", "--dir", filepath.Join(dir, "cell")).CombinedOutput()
	if err == nil || !strings.Contains(string(printed), "pebble and lsm are one variant") {
		t.Errorf("up gave %v: %s", err, printed)
	}
}

// expectFormerNames is for a cell that the last release made.
func (r *rig) expectFormerNames(s cell.Status) {
	r.Helper()
	for _, variant := range s.Variants() {
		if !slices.Contains([]string{"pebble", "bolt", "sqlite", "badger"}, variant) {
			r.Fatalf("the cell has gained a variant called %s", variant)
		}
	}
}

// expectDeployKeepsFormerNames gives the current names in the cluster file of a cell that the last release made.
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
