package state

import "ledgerline/internal/core/wire"

// BeginsIn reports whether the next round, if it is made in a term, is the first of a life that `begin` started.
func (s *State) BeginsIn(term uint64) bool {
	return s.Round == 0 && s.RecoveredAt == 0 && term >= wire.LeastLife
}

// NoteBeginning follows Apply, with the term in which the round was made.
func (s *State) NoteBeginning(term uint64) {
	if s.Round == 1 && s.RecoveredAt == 0 && term >= wire.LeastLife {
		s.BeganAt = term
	}
}

// CommittedLife returns nil until the log has a round of its own life. Until then the life may be a rehearsal, or be given up.
func (s *State) CommittedLife() *wire.Life {
	if s.Round <= s.RecoveredThrough {
		return nil
	}
	return s.Life()
}
