package cell

import (
	"reflect"
	"testing"
	"time"

	"ledgerline/internal/fault"
)

func TestRandomFaultsRepeatOverlapAndStayCovered(t *testing.T) {
	variants := []string{"a", "b", "c"}
	schedule := drawFaults(7, time.Hour, variants, true)
	if !reflect.DeepEqual(schedule, drawFaults(7, time.Hour, variants, true)) || reflect.DeepEqual(schedule, drawFaults(8, time.Hour, variants, true)) {
		t.Error("the seed does not fix the schedule")
	}
	drawn, liars, overlaps := map[fault.Kind]bool{}, map[string]bool{}, 0
	for i, f := range schedule {
		drawn[f.Kind] = true
		if f.dishonest() {
			liars[f.Variant] = true
		}
		if i > 0 && f.At < schedule[i-1].At+schedule[i-1].For {
			overlaps++
		}
	}
	if len(liars) != 1 || liars[""] {
		t.Errorf("the variants that lie are %v", liars)
	}
	if overlaps < len(schedule)/4 {
		t.Errorf("only %d of %d faults overlap the one before", overlaps, len(schedule))
	}
	for _, group := range repertoire {
		for _, kind := range group.kinds {
			if !drawn[kind] {
				t.Errorf("%s is never drawn", kind)
			}
		}
	}
}

func TestRandomMachineFaultsRepeatAndStayCovered(t *testing.T) {
	var cell Status
	for _, machine := range []string{"a", "b", "c"} {
		monitor := Node{ID: "monitor-" + machine, Kind: "monitor", Machine: machine}
		executor := Node{ID: "executor-" + machine, Kind: "executor", Machine: machine, Variant: "variant-" + machine}
		cell.Nodes = append(cell.Nodes, monitor, executor)
	}
	schedule := drawMachineFaults(7, time.Hour, cell, true)
	if !reflect.DeepEqual(schedule, drawMachineFaults(7, time.Hour, cell, true)) || reflect.DeepEqual(schedule, drawMachineFaults(8, time.Hour, cell, true)) {
		t.Error("the seed does not fix the schedule")
	}
	drawn := map[fault.Kind]bool{}
	victims := map[string]map[string]bool{"lie": {}, "clock": {}, "disk": {}}
	for _, f := range schedule {
		drawn[f.Kind] = true
		switch {
		case f.Variant != "" || f.dishonest():
			victims["lie"][f.Variant] = true
		case f.Kind == fault.ClockStep || f.Kind == fault.ClockRate:
			victims["clock"][f.Machine] = true
		case f.Kind == WipeDisk || f.Kind == RollBack:
			victims["disk"][f.Machine] = true
		}
	}
	for what, names := range victims {
		if len(names) != 1 || names[""] {
			t.Errorf("the victims of a %s are %v", what, names)
		}
	}
	for _, group := range machineRepertoire {
		for _, kind := range group.kinds {
			if !drawn[kind] && kind != betrayal {
				t.Errorf("%s is never drawn", kind)
			}
		}
	}
}
