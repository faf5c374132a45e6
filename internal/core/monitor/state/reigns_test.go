package state

import (
	"testing"

	"ledgerline/internal/core/wire"
)

func (s *State) roundIn(term uint64, seed byte) {
	s.Apply(&wire.Round{WallTime: s.WallTime + 1}, []byte{seed})
	s.NoteReign(term)
}

func TestHistoriesThatPartShareNoLaterReign(t *testing.T) {
	one, other := Genesis(), Genesis()
	for _, s := range []*State{one, other} {
		s.roundIn(1, 0)
		s.roundIn(1, 0)
	}
	one.roundIn(2, 1)
	other.roundIn(2, 2)
	if first := one.Reigns[0]; first.Id != other.Reigns[0].Id || first.Began != 1 || first.Ended != 2 {
		t.Errorf("the reign that both have: %v and %v", first, other.Reigns[0])
	}
	if one.Reign().Id == other.Reign().Id {
		t.Error("two leaders of one term have one reign")
	}
	for term := range uint64(2 * maxReigns) {
		one.roundIn(3+term, 0)
	}
	if len(one.Reigns) != maxReigns {
		t.Errorf("%d reigns are kept", len(one.Reigns))
	}
	if Recovered(one.State, one.Checkpoints, 0, 1).Reign() != nil {
		t.Error("a recovery claims reigns whose rounds it may have lost")
	}
}
