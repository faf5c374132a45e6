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
