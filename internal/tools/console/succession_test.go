package console

import (
	"maps"
	"strings"
	"testing"

	"ledgerline/client"
)

func TestASuccessorIsNamedOnlyIfNoOtherCanBe(t *testing.T) {
	var s succession
	var status client.CellStatus
	var got map[uint64]string
	look := func(actives string, rotations uint64, ejected ...string) {
		status.Nodes, status.Counters.Rotations = nil, rotations
		for id := range strings.FieldsSeq(actives) {
			status.Nodes = append(status.Nodes, client.Node{ID: id, Role: "active"})
		}
		for _, id := range ejected {
			status.Ejections = append(status.Ejections, client.Ejection{Serial: uint64(len(status.Ejections) + 1), Node: id, WasSeated: true})
		}
		got = s.add(status)
	}
	look("e1 e2 e3", 0, "e9") // before the console began
	look("e1 e3", 0, "e2")
	look("e1 e4 e3", 0)
	look("e1 e6 e3", 0, "e4", "e5") // e5 came and went unseen
	look("e1 e8 e3", 1, "e6")       // so may have another, by a rotation
	look("e1 e8 e3", 1, "e1")       // it got its seat back
	look("e1 e8 e2", 1, "e3")
	if want := map[uint64]string{2: "e4", 7: "e2"}; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
