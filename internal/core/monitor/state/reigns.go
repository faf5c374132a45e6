package state

import (
	"encoding/binary"

	"ledgerline/internal/core/wire"
)

// maxReigns bounds those that are kept. Each collection of contents copies them into the store.
const maxReigns = 256

// Reign returns that of the last round, or nil. It is replaced and never changed.
func (s *State) Reign() *wire.Reign {
	if len(s.Reigns) == 0 {
		return nil
	}
	return s.Reigns[len(s.Reigns)-1]
}

// NoteReign follows Apply, with the term in which the round was made.
func (s *State) NoteReign(term uint64) {
	last := s.Reign()
	if last != nil && last.Term == term {
		s.Reigns[len(s.Reigns)-1] = &wire.Reign{Term: term, Id: last.Id, Began: last.Began, Ended: s.WallTime}
		return
	}
	// A recovery replays old rounds, which must not give its reign an old name.
	id := binary.BigEndian.Uint64(s.Hash) ^ s.RecoveredAt
	kept := s.Reigns[max(len(s.Reigns)+1-maxReigns, 0):]
	s.Reigns = append(kept, &wire.Reign{Term: term, Id: id, Began: s.WallTime, Ended: s.WallTime})
}
