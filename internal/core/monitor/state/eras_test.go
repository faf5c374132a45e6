package state

import (
	"testing"
	"time"

	"ledgerline/internal/core/wire"
)

func (s *State) roundIn(term uint64, seed byte) {
	s.Apply(&wire.Round{WallTime: s.WallTime + 1}, []byte{seed})
	s.NoteEra(term)
}

func TestHistoriesThatPartShareNoLaterEra(t *testing.T) {
	one, other := Genesis(), Genesis()
	for _, s := range []*State{one, other} {
		s.roundIn(1, 0)
		s.roundIn(1, 0)
	}
	one.roundIn(2, 1)
	other.roundIn(2, 2)
	if first := one.Eras[0]; first.Id != other.Eras[0].Id || first.Began != 1 || first.Ended != 2 {
		t.Errorf("the era that both have: %v and %v", first, other.Eras[0])
	}
	if one.Era().Id == other.Era().Id {
		t.Error("two leaders of one term have one era")
	}
	for term := range uint64(2 * maxEras) {
		one.roundIn(3+term, 0)
	}
	if len(one.Eras) != maxEras {
		t.Errorf("%d eras are kept", len(one.Eras))
	}
	if Recovered(one.State, one.Checkpoints, 0, 1).Era() != nil {
		t.Error("a recovery claims eras whose rounds it may have lost")
	}
}

func TestADayAffordsOnlySoManyEras(t *testing.T) {
	s := Genesis()
	for term := range uint64(dailyEras + 1) {
		if s.SpendsErasTooFast() {
			t.Fatalf("%d eras are too many", term)
		}
		s.roundIn(1+term, 0)
	}
	if !s.SpendsErasTooFast() {
		t.Errorf("%d eras at once are not too many", len(s.Eras))
	}
	s.WallTime += int64(24 * time.Hour)
	if s.SpendsErasTooFast() {
		t.Error("they still count a day later")
	}
}

func TestALogThatMissedALeapIsOfNoFormerLife(t *testing.T) {
	s := Genesis()
	s.roundIn(4, 0)
	behind := s.Era()
	s.Apply(&wire.Round{WallTime: s.WallTime + 1, LeapAt: 1}, nil)
	s.NoteEra(4) // as for a leap in term 5
	s.roundIn(5, 0)
	if s.Postdates(behind) {
		t.Error("a monitor that is only behind would be shut out")
	}
	if !s.Postdates(&wire.Era{Term: 5, Ended: behind.Ended}) {
		t.Error("a former life that got as far as the leap's term would be let in")
	}
}
