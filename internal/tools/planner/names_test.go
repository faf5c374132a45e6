package planner

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/daemon/cluster"
)

var (
	formerNames  = []string{"pebble", "bolt", "sqlite", "badger"}
	currentNames = []string{"lsm", "btree", "isam", "pagelog"}
	mixedNames   = []string{"pebble", "btree", "isam", "badger"}
)

func expectNames(t *testing.T, l *cluster.Layout, want []string) {
	t.Helper()
	for _, c := range l.Cells {
		for i, e := range c.Describe().Executors {
			if e.Variant != want[i%len(want)] {
				t.Errorf("%s of %s is called %s, want %s", e.ID, c.Name, e.Variant, want[i%len(want)])
			}
		}
	}
}

func TestANewClusterGetsTheCurrentNames(t *testing.T) {
	for _, given := range [][]string{formerNames, currentNames, mixedNames} {
		p := planOf(3, 0, 1)
		p.Variants = given
		placed, _ := arrive(t, p, nil)
		expectNames(t, placed, currentNames)
		local, err := Local(p.Shape)
		if err != nil {
			t.Fatal(err)
		}
		expectNames(t, local, currentNames)
	}
}

func TestAnOlderClusterKeepsItsNamesAsItGrows(t *testing.T) {
	for _, given := range [][]string{formerNames, currentNames, mixedNames} {
		running, _ := arrive(t, planOf(3, 0, 1), nil)
		for i, n := range running.Cells[0].Nodes {
			if at := slices.Index(currentNames, n.Variant); at >= 0 {
				running.Cells[0].Nodes[i].Variant = formerNames[at]
			}
		}
		p := planOf(5, 0, 2)
		p.Variants = given
		grown, _ := arrive(t, p, running)
		expectNames(t, grown, formerNames)
	}
}

func TestARoleMayHaveEitherName(t *testing.T) {
	for _, variants := range [][]string{formerNames, currentNames} {
		for _, role := range []string{"pebble", "lsm"} {
			p := planOf(4, 0, 1)
			p.Variants, p.Hosts[3].Roles = variants, []string{role}
			if err := p.complete(new(cluster.Layout)); err != nil {
				t.Fatal(err)
			}
			l, _ := arrive(t, p, nil)
			nodes := l.NodesOn("host3")
			if len(nodes) == 0 || slices.ContainsFunc(nodes, func(n *cluster.Node) bool { return n.Variant != "lsm" }) {
				t.Errorf("with the variants %v, the role %s got the nodes %v", variants, role, nodes)
			}
		}
	}
}

func TestTwoNamesOfOneVariantAreNotTwoVariants(t *testing.T) {
	p := planOf(3, 0, 1)
	p.Variants = []string{"pebble", "lsm", "btree"}
	_, _, err := p.Place(nil)
	if err == nil || !strings.Contains(err.Error(), "3 different variants") {
		t.Errorf("a plan of %v gave %v", p.Variants, err)
	}
	for i, former := range formerNames {
		l, _ := arrive(t, planOf(3, 0, 1), nil)
		nodes := l.Cells[0].Nodes
		nodes[slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.Variant == currentNames[i] })].Variant = former
		err := l.Check()
		if err == nil || !strings.Contains(err.Error(), former+" and "+currentNames[i]+" are one variant") {
			t.Errorf("a layout with %s gave %v", former, err)
		}
	}
}
