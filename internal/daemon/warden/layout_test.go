package warden

import (
	"fmt"
	"testing"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/tools/planner"
)

func TestAWardenRefusesAFolderThatLacksWhatACellHasCommitted(t *testing.T) {
	w, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	place := func(running *cluster.Layout, machines ...int) *cluster.Layout {
		plan := planner.DefaultPlan()
		plan.Cells = 2
		for _, i := range machines {
			plan.Hosts = append(plan.Hosts, planner.Host{Name: fmt.Sprint("n", i), Address: fmt.Sprint("127.0.0.", i), Cores: 8})
		}
		l, _, err := plan.Place(running)
		if err != nil {
			t.Fatal(err)
		}
		l.Sign(w.Authority())
		return l
	}
	present := place(nil, 1, 2, 3)
	err = NoteLayout(w.dir, present.Of(&present.Cells[1]), 1)
	if err != nil {
		t.Fatal(err)
	}
	stale := present.Clone()
	stale.Cells = stale.Cells[:1]
	if w.CheckHasEveryCell(stale) == nil || w.CheckHasEveryCell(present) != nil {
		t.Error("it does not refuse just the folder without the second cell")
	}
	stale = present.Clone()
	stale.Machines = stale.Machines[:2]
	if w.CheckKeepsEveryMachine(present, stale) == nil || w.CheckKeepsEveryMachine(present, place(present, 1, 2, 4)) != nil {
		t.Error("it does not refuse just the folder that drops a machine and leaves its nodes")
	}
}
