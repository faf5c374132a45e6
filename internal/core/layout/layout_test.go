package layout

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/wire"
)

func TestWhatACellSurvives(t *testing.T) {
	for _, test := range []struct {
		down, moving string
		survives     bool
	}{
		{"", "m1 g1 a1 a2", true},
		{"m1 g1 a1 a2", "m1 g1 a1 a2", true},
		{"a1 b1 c1", "m1", true},
		{"g1 g2", "g1", true},
		{"b1", "a1", true},
		{"", "m1 m2", false},
		{"m2", "m1", false},
		{"g2", "g1", false},
		{"b1", "c1", false},
		{"b1 c1", "b1 c1", false},
	} {
		committed, next := new(wire.CellLayout), new(wire.CellLayout)
		var members []*wire.Member
		for kind, ids := range map[string]string{"monitor": "m1 m2 m3", "gateway": "g1 g2", "executor": "a1 a2 b1 c1"} {
			for id := range strings.FieldsSeq(ids) {
				n := &wire.CellLayout_Node{Id: id, Kind: kind, Variant: id[:1], Machine: "old"}
				committed.Nodes = append(committed.Nodes, n)
				if strings.Contains(test.moving, id) {
					n = &wire.CellLayout_Node{Id: id, Kind: kind, Variant: id[:1], Machine: "new", Moves: 1}
				}
				next.Nodes = append(next.Nodes, n)
				if !strings.Contains(test.down, id) {
					members = append(members, &wire.Member{Id: id, Role: wire.Member_SERVING, Process: &wire.Process{Pid: 1, Incarnation: 1}})
				}
			}
		}
		err := CheckSurvives(committed, next, members)
		if (err == nil) != test.survives {
			t.Errorf("with %q down and %q moving: %v", test.down, test.moving, err)
		}
	}
}

func TestACellThatIsAddedAnewDoesNotSucceedTheRunningOne(t *testing.T) {
	first := func(serial uint64, machine string) *wire.CellLayout {
		return &wire.CellLayout{Serial: serial + 1, Base: serial, Nodes: []*wire.CellLayout_Node{{Id: "m1", Machine: machine}}}
	}
	if Succeeds(first(9, "b"), first(2, "a")) {
		t.Error("a monitor gets another machine, and keeps its generation")
	}
}

// The operator's folder was stale, so the recovery's layout is an ancestor of one that an absent warden knows.
func TestAWardenThatMissedARecoveryBringsNoLayoutBack(t *testing.T) {
	const recoveredAt = 1000
	recovered := &wire.CellLayout{Serial: 3, Signature: []byte("recovered")}
	later := recovered.Child(5, nil)
	later.Signature = []byte("later")
	absent := Choice{Folder: later, Committed: later}
	present := Choice{Folder: recovered, Committed: recovered, RecoveredAt: recoveredAt, FolderRecoveredAt: recoveredAt}
	reports := map[string]*wire.DisposalReport{
		"old": {KeepsLayouts: true, Layout: later, LayoutSerial: later.Serial},
		"new": {KeepsLayouts: true, Reach: &wire.Reach{RecoveredAt: recoveredAt}},
	}
	told := new(wire.Processes)
	absent.Tell(told, reports["new"], nil)
	present.Tell(told, reports["new"], nil)
	if !slices.Equal(slices.Compact(told.Offers), []*wire.CellLayout{recovered}) {
		t.Errorf("the recovered log is offered %v", told.Offers)
	}
	reports["new"].Layout = recovered
	for _, c := range []Choice{absent, present} {
		for _, from := range []string{"old", "new", "old"} {
			c.Hear(reports, from, 3)
		}
		if c.InForce() != recovered {
			t.Errorf("a warden whose folder has %v runs %v", c.Folder, c.InForce())
		}
	}
}
