package wire

import (
	"strings"
	"testing"
)

func TestNoOneMachineOrVariantMakesACellShortOfSpace(t *testing.T) {
	// Each executor is a machine and a variant, and a mark if its disk is short.
	for executors, want := range map[string]bool{
		"a1! a2! b1 b2 c3":  false,
		"a1! a2 b1! b2 c1!": false,
		"a1! b2! c3":        true,
		"a1! a2! a3":        true,
		"a1! a2 a3":         false,
	} {
		view := new(View)
		for _, e := range strings.Fields(executors) {
			view.Members = append(view.Members, &Member{Id: e, Variant: e[1:2], Process: &Process{Machine: e[:1], ShortOfSpace: len(e) > 2}})
		}
		if short := view.ShortOfSpace(); len(short) > 0 != want {
			t.Errorf("%s: got %v", executors, short)
		}
	}
}
