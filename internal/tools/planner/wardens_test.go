package planner

import (
	"testing"

	"ledgerline/internal/daemon/cluster"
)

func TestANewMachineNeverGetsTheWardenOfARemovedOne(t *testing.T) {
	planOf := func(names ...string) *Plan {
		p := DefaultPlan()
		for _, name := range names {
			p.Hosts = append(p.Hosts, Host{Name: name, Address: name + ".example.org", Cores: 8, Drain: name > "c"})
		}
		return p
	}
	var layout *cluster.Layout
	owners := map[string]string{}
	for _, p := range []*Plan{planOf("a", "b", "c", "d"), planOf("a", "b", "c"), planOf("a", "b", "c", "e"), planOf("a", "b", "c"), planOf("a", "b", "c", "f")} {
		var err error
		layout, _, err = p.Place(layout)
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range layout.Machines {
			if owner, taken := owners[m.Warden]; taken && owner != m.Name {
				t.Errorf("%s has %s, which was the warden of %s", m.Name, m.Warden, owner)
			}
			owners[m.Warden] = m.Name
		}
	}
}
