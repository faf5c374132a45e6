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

func TestTwoMonitorsMakeACellShortOfSpace(t *testing.T) {
	view := new(View)
	for i, machine := range []string{"a", "b"} {
		view.Members = append(view.Members, &Member{Id: "m" + machine, Process: &Process{Machine: machine, ShortOfSpace: true}})
		if short := view.ShortOfSpace(); len(short) != 2*i {
			t.Errorf("with %d monitors short, the cell is short for %q", i+1, short)
		}
	}
}

func TestKeptCheckpointsCountAsRoom(t *testing.T) {
	process := &Process{Machine: "a", RoomBytes: new(uint64(100)), KeepBytes: new(uint64(50))}
	view := &View{Members: []*Member{
		{Variant: "honest", Process: process, Status: &Status{KeptBytes: 20}},
		{Variant: "lying", Process: process, Status: &Status{KeptBytes: 1 << 60}},
	}}
	if room, _ := view.RoomBytes(); room != 170 {
		t.Errorf("the room is %d", room)
	}
}

func TestRemovalsStopOnlyIfUnderTwoVariantsHaveRoom(t *testing.T) {
	for executors, want := range map[string]bool{
		"a1! a2! a3!":           true,
		"a1! a2! b3! c1":        true,
		"a1! a2! b3! b1! c2 c3": false,
		"a1! a2":                false,
	} {
		view := new(View)
		for _, e := range strings.Fields(executors) {
			view.Members = append(view.Members, &Member{Id: e, Variant: e[1:2], Process: &Process{Machine: e[:1], AllButFull: len(e) > 2}})
		}
		if view.IsAllButFull() != want {
			t.Errorf("%s: want %v", executors, want)
		}
	}
}
