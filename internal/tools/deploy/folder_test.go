package deploy

import (
	"bytes"
	"testing"

	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/tools/planner"
)

func TestARunningUpTakesUpANewSecret(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	f := Folder(t.TempDir())
	authority, err := pki.OpenAuthority(f.path("keys", authorityName))
	must(err)
	plan := planner.DefaultPlan()
	layout, err := planner.Local(planner.Shape{Cells: 1, Gateways: 1, Variants: plan.Variants})
	must(err)
	layout.Cells[0].RatedLoad = 1000
	must(planner.ChoosePorts(layout))
	must(layout.Write(f.path(LocalLayoutName)))
	orders := f.LocalOrders(layout, authority)
	must(f.Rotate(false))
	next, err := orders.Reread()
	must(err)
	if next.Layout.Secret == layout.Secret {
		t.Error("the nodes keep the old passes")
	}
}

// systemd stops units in the opposite order, and every mount with _netdev comes after that target.
func TestTheUnitOutlastsTheMachinesMountsAtAShutdown(t *testing.T) {
	for _, line := range []string{"Wants=remote-fs-pre.target", "Before=remote-fs-pre.target"} {
		if !bytes.Contains(unit, []byte("\n"+line+"\n")) {
			t.Errorf("the unit lacks %s", line)
		}
	}
}
