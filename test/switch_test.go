package test

import (
	"slices"
	"testing"

	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

func TestACellOfRules4IsUpgradedAndSwitchedTo5UnderLoad(t *testing.T) {
	r := start(t, setup{machines: 3, release: onlyRules4, others: []release{current}})
	expectNothingLost := r.holdStores()
	w := r.newWitness()
	hold := func(dir string) {
		w.demand(meta.OK, meta.Request{Op: meta.OpMkdir, Path: dir, Mode: 0o755})
		w.demand(meta.OK, meta.Request{Op: meta.OpCreate, Path: dir + "/deed", Mode: 0o644})
		w.demand(meta.OK, meta.Request{Op: meta.OpHold, Path: dir + "/deed", Name: "case"})
	}
	expect := func(rules meta.Rules) {
		t.Helper()
		r.await("the status to show the rules", func(s cell.Status) bool { return s.Rules == rules })
		answer := map[meta.Rules]meta.Code{meta.Rules4: meta.OK, meta.Rules5: meta.NotPermitted}[rules]
		w.demand(answer, meta.Request{Op: meta.OpSetXattr, Path: "/witness/file", Name: "trusted.mark", As: &meta.User{UID: 1001}})
	}
	hold("/witness/before")
	w.demand(meta.OK, meta.Request{Op: meta.OpRename, Path: "/witness/before", ToPath: "/witness/old"})
	expect(meta.Rules4)
	if _, err := r.command("switch-rules", "5"); err == nil {
		t.Fatal("programs without rules 5 switched to them")
	}

	r.install(current)
	r.await("every node to run this release", func(s cell.Status) bool {
		return s.Whole() && !slices.ContainsFunc(s.Nodes, func(n cell.Node) bool { return n.Release == "rules-4" || n.Release == "" })
	})
	r.awaitAttested(meta.NewestRules)
	expect(meta.Rules4)

	r.mustCommand("switch-rules", "5")
	expect(meta.Rules5)
	hold("/witness/new")
	r.mustCommand("retain", "--repeat", "/witness/old")
	for _, dir := range []string{"/witness/new", "/witness/old"} {
		w.demand(meta.Retained, meta.Request{Op: meta.OpRename, Path: dir, ToPath: "/witness/gone"})
	}
	r.serve()
	r.mustCommand("fsck")
	r.expectNoErrors()
	r.expectEjectedOnly()
	expectNothingLost()
}
