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

// Postdates reports whether another log, by its last era, is of a life that ended before this one began, although neither has a number.
// That is so if an earlier release began the cell again, or an old copy of a permit did. In one history, no era precedes one of a lower term.
func (s *State) Postdates(last *wire.Era) bool {
	if last == nil || len(s.Eras) == 0 || last.Term >= wire.LeastLife {
		return false
	}
	term := s.Eras[0].Term
	if s.LeaptAt != 0 {
		term++ // a leap's era has the term before its own, whose earlier rounds another log may end with
	}
	return term <= last.Term && s.Eras[0].Began > last.Ended
}
