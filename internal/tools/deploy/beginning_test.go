package deploy

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/tools/planner"
)

var expired = time.Unix(1_000_000_000, 0)

func folderOfTwoCells(t *testing.T) (Folder, *cluster.Layout) {
	layout, err := planner.Local(planner.Shape{Cells: 2, Gateways: 1, Variants: planner.DefaultPlan().Variants})
	if err != nil {
		t.Fatal(err)
	}
	for i := range layout.Cells {
		layout.Cells[i].RatedLoad = 1000
	}
	f := Folder(t.TempDir())
	if err := errors.Join(planner.ChoosePorts(layout), warden.Permit(string(f), "cell-0", expired), layout.Write(f.path(LocalLayoutName))); err != nil {
		t.Fatal(err)
	}
	return f, layout
}

// It alone is sure to have every revocation, and leads to the other cells' volumes.
func TestAClustersFirstCellDoesNotBeginASecondTime(t *testing.T) {
	for cell, mayBeginAgain := range map[string]bool{"cell-0": false, "cell-1": true} {
		f, layout := folderOfTwoCells(t)
		_, firstTime := f.Begin(cell)
		if err := errors.Join(firstTime, f.NoteFounding(cell)); err != nil {
			t.Fatal(err)
		}
		advice := warden.CheckData(string(f), layout)
		if advice == nil || strings.Contains(advice.Error(), "ledgerline begin") != mayBeginAgain {
			t.Errorf("without the data of %s, the advice is: %v", cell, advice)
		}
		_, err := f.Begin(cell)
		if (err == nil) != mayBeginAgain || warden.BeginningIn(string(f), cell).Founded == mayBeginAgain {
			t.Errorf("beginning %s again gave %v, and left %+v", cell, err, warden.BeginningIn(string(f), cell))
		}
	}
}

func TestAFolderThatHasNotedARevocationDoesNotBeginItsFirstCell(t *testing.T) {
	f, _ := folderOfTwoCells(t)
	if err := f.NoteRevoked([]string{"0123"}); err != nil {
		t.Fatal(err)
	}
	_, err := f.Begin("cell-0")
	if left := warden.BeginningIn(string(f), "cell-0"); err == nil || !left.PermittedUntil.Equal(expired) {
		t.Errorf("beginning the first cell gave %v, and left %+v", err, left)
	}
	if _, err := f.Begin("cell-1"); err != nil {
		t.Error(err)
	}
}

func TestTheFirstCellBeginsOnlyInAFolderThatHasAPermit(t *testing.T) {
	f, _ := folderOfTwoCells(t)
	if err := os.RemoveAll(f.path(warden.PermitsDir)); err != nil {
		t.Fatal(err)
	}
	if _, err := f.Begin("cell-0"); err == nil || !warden.PermittedUntil(string(f), "cell-0").IsZero() {
		t.Errorf("beginning the first cell gave %v", err)
	}
	if _, err := f.Begin("cell-1"); err != nil {
		t.Error(err)
	}
}

func TestANoteInAMachinesFolderKeepsTheFirstCellFromBeginningAgain(t *testing.T) {
	f, layout := folderOfTwoCells(t)
	machine := f.Machine("local")
	if err := errors.Join(layout.Write(Folder(machine).path(layoutName)), warden.NoteFounding(machine, "cell-0")); err != nil {
		t.Fatal(err)
	}
	if _, err := f.Begin("cell-0"); err == nil || !warden.BeginningIn(machine, "cell-0").Founded {
		t.Errorf("beginning the first cell gave %v", err)
	}
}
