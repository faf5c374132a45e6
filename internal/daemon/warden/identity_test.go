package warden

import (
	"strings"
	"testing"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/pki"
)

func TestADataFolderServesOneMachineOfOneCluster(t *testing.T) {
	m := &machine{t: t}
	ours, err := pki.NewAuthority()
	m.check(err)
	theirs, err := pki.NewAuthority()
	m.check(err)
	layout := &cluster.Layout{FirstPort: 7000, Machines: []cluster.Machine{
		{Name: "a", Host: "127.0.0.2"}, {Name: "b", Host: "127.0.0.3"}, {Name: "renamed", Host: "127.0.0.2"},
	}}
	monitor := pki.Node{Cell: "cell-0", ID: "m1", Kind: "monitor", Incarnation: 1}
	dir := t.TempDir()
	open := func(authority *pki.Authority, machine string) *Warden {
		deputy, err := authority.IssueDeputy(machine, []pki.Node{monitor})
		m.check(err)
		w, err := OpenWith(dir, deputy.AsAuthority())
		m.check(err)
		return w
	}
	first := open(ours, "a")
	_, _, err = first.keyOf(monitor)
	m.check(err)
	m.check(first.Close())
	for _, c := range []struct {
		authority        *pki.Authority
		machine, refusal string
	}{
		{ours, "a", ""},
		{ours, "renamed", ""},
		{ours, "b", "has the data of machine a"},
		{theirs, "a", "belongs to another cluster"},
	} {
		w := open(c.authority, c.machine)
		machine, _ := layout.Machine(c.machine)
		err := w.checkOwner(layout, machine)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("as machine %s: got %v, want %q", c.machine, err, c.refusal)
		}
		m.check(w.Close())
	}
}
