package state

import (
	"slices"

	"ledgerline/internal/core/wire"
)

// A write that a rotten seat and a liar agree on replaces the record in every store, so no audit finds it.
// So rounds that the third seat disputed, or never voted on, stay in the state as a dissent until
// standbys have replayed those rounds (journal/rearguard.md).

// HistoryIsTied reports whether two variants contradict a history that two have certified.
func (s *State) HistoryIsTied() bool { return slices.ContainsFunc(s.Dissents, (*wire.Dissent).GetTied) }

// HasTie reports whether nobody knows which stores are the sound ones, after an audit or a replay.
func (s *State) HasTie() bool { return len(s.Ties) > 0 || s.HistoryIsTied() }

// HasDissent reports whether an incarnation was outvoted, and that dissent is open.
func (s *State) HasDissent(executor string, incarnation uint64) bool {
	return slices.ContainsFunc(s.Dissents, func(d *wire.Dissent) bool {
		return d.Outvoted() && d.Executor == executor && d.Incarnation == incarnation
	})
}

// KeepsForDissent reports whether a store of an executor is set aside for a dissent that is open, and has not been refuted.
func (s *State) KeepsForDissent(executor string) bool {
	directive := s.DirectiveOf(executor)
	return directive.GetKept() != 0 && !directive.GetRefuted() && s.HasDissent(executor, directive.GetKept())
}

// Redundant reports whether a dissent has lapsed while an earlier store of its executor is kept for the operator. If both
// stores are sound, the witness had rotted before the first was outvoted, so the first has every record that it lost.
func (s *State) Redundant(d *wire.Dissent) bool {
	kept := s.DirectiveOf(d.Executor).GetKept()
	return d.Outvoted() && d.Lapsed() && kept < d.Incarnation && slices.ContainsFunc(s.Dissents, func(first *wire.Dissent) bool {
		return first.Executor == d.Executor && first.Incarnation == kept && first.NeedsProof && first.Lapsed()
	})
}

// Frozen reports whether an executor's present store may hold records that the certified history has lost:
// it was outvoted on a write, or its replay differed. It then applies nothing more, and gets no seat.
func (s *State) Frozen(executor string) bool {
	if len(s.Dissents) == 0 {
		return false
	}
	decommissioned := s.DirectiveOf(executor).GetDecommissioned()
	return slices.ContainsFunc(s.Dissents, func(d *wire.Dissent) bool {
		check := d.CheckOf(executor)
		return d.Outvoted() && d.Executor == executor && d.Incarnation > decommissioned && d.NeedsProof || check.Contradicts() && check.Incarnation > decommissioned
	})
}

// NextReplay returns the dissent with the lowest base among those that an executor has yet to replay, or nil.
func (s *State) NextReplay(executor string) (next *wire.Dissent) {
	for _, d := range s.Dissents {
		if d.CheckOf(executor).Pending() && (next == nil || d.BaseOf(executor) < next.BaseOf(executor)) {
			next = d
		}
	}
	return next
}

// StoreWaitsFor reports whether an outvoted store is being kept for an executor's replay. Each executor
// has at most two such stores, so a seat that goes on outvoting cannot keep its successor busy for ever.
func (s *State) StoreWaitsFor(executor string) bool {
	return slices.ContainsFunc(s.Dissents, func(d *wire.Dissent) bool {
		return d.CheckOf(executor).Pending() && (d.NeedsProof || d.Outvoted() && s.DirectiveOf(d.Executor).GetKept() == d.Incarnation)
	})
}

func (s *State) noteDissents(c *wire.Control) {
	s.noteUnchecked(c.Unchecked)
	s.Agreed = max(s.Agreed, c.Agreed)
	for _, seating := range c.Seatings {
		if !seating.Seat.Empty() {
			s.Agreed = min(s.Agreed, seating.Seat.Base) // it may dissent from any round that it replays
		}
	}
	for _, d := range c.Dissents {
		i := slices.IndexFunc(s.Dissents, func(old *wire.Dissent) bool { return old.Serial == d.Serial })
		if i < 0 {
			s.Dissents = append(s.Dissents, d)
		} else {
			s.Dissents[i] = d
		}
	}
	for _, d := range s.Dissents {
		if slices.Contains(c.Closed, d.Serial) && d.Outvoted() && d.NeedsProof && !d.MayBeRead && !s.Redundant(d) {
			s.remember(d.Executor).Refuted = true
		}
	}
	s.Dissents = slices.DeleteFunc(s.Dissents, func(d *wire.Dissent) bool { return slices.Contains(c.Closed, d.Serial) })
}
