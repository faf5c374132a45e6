package state

import (
	"testing"

	"ledgerline/internal/core/wire"
)

// A liar that doubted seats outvote is only terminated, which is no strike.
func TestNoLieThatIsNoStrikePushesAStrikeOut(t *testing.T) {
	s := &State{State: new(wire.State)}
	for i := range 2 * maxEjections {
		s.eject(&wire.Ejection{Executor: "c1", Variant: "c", Reason: wire.Ejection_WRONG, WasSeated: true, Rebuild: i == 0})
	}
	if !s.Ejections[0].Rebuild || len(s.Ejections) != maxEjections {
		t.Errorf("the oldest of %d ejections is %v", len(s.Ejections), s.Ejections[0])
	}
}
