package state

import (
	"slices"

	"ledgerline/internal/core/wire"
)

// Two seats that outvote a third may be a rotten one and a liar. So both are suspects
// until audits have covered all that they hold, and meanwhile the third's store is kept.

// doubtedOutvotes is how often a suspect outvotes others before it has to leave its seat.
// After the first time that would cost two changes of seat for every plain lie.
const doubtedOutvotes = 2

// Doubts reports whether an executor has outvoted so many, since it was last audited, that it may be the one that is wrong.
func (s *State) Doubts(executor string) bool {
	return s.suspect(executor).GetOutvotes() >= doubtedOutvotes
}

// Suspected reports whether an executor has outvoted another since it was last audited.
func (s *State) Suspected(executor string) bool { return s.suspect(executor) != nil }

func (s *State) suspect(executor string) *wire.Suspect {
	i := slices.IndexFunc(s.Suspects, func(suspect *wire.Suspect) bool { return suspect.Executor == executor })
	if i < 0 {
		return nil
	}
	return s.Suspects[i]
}

// AwaitingAudit names the suspects, and the executors whose store is kept for nothing but their audit.
func (s *State) AwaitingAudit() (suspects, undisputed []string) {
	for _, suspect := range s.Suspects {
		suspects = append(suspects, suspect.Executor)
	}
	for _, directive := range s.Directives {
		if directive.Kept != 0 && !s.HasDissent(directive.Id, directive.Kept) {
			undisputed = append(undisputed, directive.Id)
		}
	}
	return suspects, undisputed
}

// noteSuspects follows an entry whose directives have been recorded.
func (s *State) noteSuspects(c *wire.Control) {
	s.dropSuspects(func(suspect *wire.Suspect) bool { return slices.Contains(c.Cleared, suspect.Executor) })
	for _, suspect := range s.Suspects {
		if slices.Contains(c.Eased, suspect.Executor) {
			suspect.Outvotes = 1
			suspect.Covered, suspect.Overtaken = nil, false
		}
		for _, audited := range c.Audited {
			if audited.Executor == suspect.Executor {
				suspect.Covered, suspect.Overtaken = audited.Covered, audited.Overtaken
			}
		}
	}
	for _, e := range c.Ejections {
		if e.Reason != wire.Ejection_WRONG {
			continue
		}
		if e.Rebuild {
			s.unproveLies(e)
		}
		for _, witness := range e.Witnesses {
			outvotes := min(s.suspect(witness.Executor).GetOutvotes()+1, doubtedOutvotes)
			s.dropSuspects(func(suspect *wire.Suspect) bool { return suspect.Executor == witness.Executor })
			s.Suspects = append(s.Suspects, &wire.Suspect{Executor: witness.Executor, Incarnation: witness.Incarnation, Outvotes: outvotes})
		}
		// A warden has room for one store aside. So the judge decommissions a second only once it is known to be a liar's.
		directive := s.DirectiveOf(e.Executor)
		outvoted := len(e.Witnesses) > 0 || s.HasDissent(e.Executor, e.Incarnation)
		if e.Rebuild && outvoted && directive.Kept == 0 {
			directive.Kept = e.Incarnation
		}
	}
	s.dropSuspects(func(suspect *wire.Suspect) bool {
		return suspect.Incarnation <= s.DirectiveOf(suspect.Executor).GetDecommissioned()
	})
	for _, directive := range s.Directives {
		if len(s.Suspects) == 0 && !s.HasDissent(directive.Id, directive.Kept) {
			directive.Kept = 0
			directive.Refuted = false
		}
		directive.Audited = len(s.Suspects) == 0 && directive.Kept != 0
	}
}

func (s *State) dropSuspects(drop func(*wire.Suspect) bool) {
	s.Suspects = slices.DeleteFunc(s.Suspects, drop)
}

// unproveLies is for a witness that is found wrong itself. The other variants that it outvoted
// may be honest, so their stores are deleted only as honest ones are.
func (s *State) unproveLies(wrong *wire.Ejection) {
	isIt := func(witness *wire.Suspect) bool {
		return witness.Executor == wrong.Executor && witness.Incarnation == wrong.Incarnation
	}
	for _, earlier := range s.Ejections {
		directive := s.DirectiveOf(earlier.Executor)
		if directive.GetKept() != 0 && earlier.Variant != wrong.Variant && slices.ContainsFunc(earlier.Witnesses, isIt) {
			directive.Wrong = false
		}
	}
}

// Upheld reports whether audits have borne out all who outvoted an ejected executor, and no replay has contradicted them or still may.
// A witness that has been decommissioned can never be borne out. That is no obstacle if a dissent will keep the store anyway.
func (s *State) Upheld(e *wire.Ejection) bool {
	kept := s.HasDissent(e.Executor, e.Incarnation)
	unproven := func(witness *wire.Suspect) bool {
		return s.Suspected(witness.Executor) || !kept && witness.Incarnation <= s.DirectiveOf(witness.Executor).GetDecommissioned()
	}
	disputed := slices.ContainsFunc(s.Dissents, func(d *wire.Dissent) bool { return d.Outvoted() && d.Executor == e.Executor && !d.Lapsed() })
	return len(e.Witnesses) > 0 && !s.HasTie() && !disputed && !slices.ContainsFunc(e.Witnesses, unproven)
}

// OutvotedByOthers reports whether an ejected executor's variant has lately been outvoted by two copies that
// are not among this ejection's witnesses. One rotten copy cannot explain both, so that variant lies.
func (s *State) OutvotedByOthers(e *wire.Ejection) bool {
	unfit := func(witness *wire.Suspect) bool {
		again := slices.ContainsFunc(e.Witnesses, func(other *wire.Suspect) bool { return other.Executor == witness.Executor })
		return again || s.suspect(witness.Executor).GetIncarnation() != witness.Incarnation
	}
	return slices.ContainsFunc(s.Ejections, func(earlier *wire.Ejection) bool {
		return earlier.Variant == e.Variant && len(earlier.Witnesses) >= wire.SeatCount-1 && !slices.ContainsFunc(earlier.Witnesses, unfit)
	})
}
