package state

import (
	"encoding/binary"
	"time"

	"ledgerline/internal/core/wire"
)

const (
	// maxEras bounds those that are kept. Each collection of contents copies them into the store.
	maxEras = 4096
	// dailyEras is the most that quick elections may begin in a day, so that they use those up in no less than a month.
	dailyEras = maxEras / 32
)

// SpendsErasTooFast reports whether the last day has had all the eras that it can afford.
func (s *State) SpendsErasTooFast() bool {
	return len(s.Eras) > dailyEras && time.Duration(s.WallTime-s.Eras[len(s.Eras)-dailyEras].Began) < 24*time.Hour
}

// Era returns that of the last round, or nil. It is replaced and never changed.
func (s *State) Era() *wire.Era {
	if len(s.Eras) == 0 {
		return nil
	}
	return s.Eras[len(s.Eras)-1]
}

// NoteEra follows Apply, with the term in which the round was made.
func (s *State) NoteEra(term uint64) {
	last := s.Era()
	if last != nil && last.Term == term {
		s.Eras[len(s.Eras)-1] = &wire.Era{Term: term, Id: last.Id, Began: last.Began, Ended: s.WallTime}
		return
	}
	// A recovery replays old rounds, which must not give its era an old name.
	id := binary.BigEndian.Uint64(s.Hash) ^ s.RecoveredAt
	kept := s.Eras[max(len(s.Eras)+1-maxEras, 0):]
	s.Eras = append(kept, &wire.Era{Term: term, Id: id, Began: s.WallTime, Ended: s.WallTime})
}
