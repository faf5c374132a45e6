package deploy

import (
	"errors"
	"strings"
	"testing"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/warden"
)

// It alone is sure to have every revocation, and leads to the other cells' volumes.
func TestAClustersFirstCellDoesNotBeginASecondTime(t *testing.T) {
	layout, err := cluster.Local(cluster.Shape{Cells: 2, Gateways: 1, Variants: cluster.DefaultPlan().Variants})
	if err != nil {
		t.Fatal(err)
	}
	for i := range layout.Cells {
		layout.Cells[i].RatedLoad = 1000
	}
	for cell, mayBeginAgain := range map[string]bool{"cell-0": false, "cell-1": true} {
		f := Folder(t.TempDir())
		err := errors.Join(layout.ChoosePorts(), layout.Write(f.path(LocalLayoutName)))
		_, firstTime := f.Begin(cell)
		if err := errors.Join(err, firstTime, f.NoteFounding(cell)); err != nil {
			t.Fatal(err)
		}
		advice := warden.CheckData(string(f), layout)
		if advice == nil || strings.Contains(advice.Error(), "ledgerline begin") != mayBeginAgain {
			t.Errorf("without the data of %s, the advice is: %v", cell, advice)
		}
		_, err = f.Begin(cell)
		if (err == nil) != mayBeginAgain || warden.BeginningIn(string(f), cell).Founded == mayBeginAgain {
			t.Errorf("beginning %s again gave %v, and left %+v", cell, err, warden.BeginningIn(string(f), cell))
		}
	}
}
