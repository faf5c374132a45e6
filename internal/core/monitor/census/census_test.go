package census

import (
	"testing"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

func TestTheLinkOfAFormerCopyDoesNotCountForANodeThatHasMoved(t *testing.T) {
	const moved = incarnation.Generation + 1
	c := New()
	expect := func(when string, want bool) {
		if c.Of("g").IsLinkedInPlace() != want {
			t.Errorf("%s it counts as linked: %v", when, !want)
		}
	}
	c.Link(&node.Peer{ID: "g", Incarnation: 1}, true)
	expect("before any warden's report", true)
	c.Watch(&wire.Processes{Processes: []*wire.Process{{Id: "g", Machine: "new"}}})
	expect("before its new key is made", false)
	c.Watch(&wire.Processes{Processes: []*wire.Process{{Id: "g", Machine: "new", Incarnation: moved}}})
	expect("while its new copy starts", false)
	c.Link(&node.Peer{ID: "g", Incarnation: moved}, true)
	expect("with the new copy's link", true)
}
