package judge

import (
	"slices"

	"ledgerline/internal/core/wire"
)

// maxHeld is how many checkpoints a rearguard waits for a third vote. That is longer than
// a holder may be late, and short enough for the rearguard to stay current.
const maxHeld = CurrentCheckpoints - 2

// Agreed returns the newest checkpoint, up to a certified one, on whose rounds no third vote is still awaited.
func (j *Judge) Agreed(certified uint64) uint64 {
	round := j.state.Round
	for _, t := range j.tenures {
		if t != nil && !j.isFourth(t) {
			round = min(round, t.agreed())
		}
	}
	return j.agreedThrough(round, certified)
}

// isFourth reports whether a tenure is a challenger's, and three holders vote on every round that it has yet to.
func (j *Judge) isFourth(t *tenure) bool {
	return !slices.ContainsFunc(j.holders(), func(holder *tenure) bool { return holder == nil || holder == t || holder.AfterRound > t.agreed() })
}

// agreedThrough returns the newest certified checkpoint that ends by a round, or State.Agreed if that is newer.
func (j *Judge) agreedThrough(round, certified uint64) uint64 {
	agreed := j.state.Agreed
	for next := max(agreed+1, j.state.Forgotten()); next <= certified && j.state.Checkpoint(next).Round <= round; next++ {
		agreed = next
	}
	return agreed
}

// agreed is the last round that it has matched another variant on, or that was before its time.
func (t *tenure) agreed() uint64 { return max(t.matched, t.AfterRound) }

func (t *tenure) hasMatched(round uint64) bool { return t.AfterRound < round && round <= t.matched }

// HeldAt returns the last checkpoint that an executor may apply, if it is held back.
// A holder or challenger never is.
func (j *Judge) HeldAt(executor string) (checkpoint uint64, held bool) {
	s := j.state
	owed := s.NextReplay(executor)
	switch {
	case !s.HasRearguards() || s.SeatOf(executor) >= 0:
		return 0, false
	case s.Frozen(executor):
		return 0, true
	case owed != nil:
		return owed.Base, true
	}
	holder := j.guardedBy(executor)
	if holder == nil {
		return 0, false
	}
	checkpoint = max(s.Agreed, s.Certified-min(s.Certified, maxHeld))
	if checkpoint < s.Certified && holder.Proved && holder.agreed() < s.Checkpoint(checkpoint+1).GetRound() {
		// Its own variant's vote is the missing one. Its replay would not count, and it may be needed as the successor.
		return s.Certified, true
	}
	return checkpoint, true
}

// guardedBy returns the holder whose rearguard an executor is, or nil. That is the last current
// standby of the holder's variant, since seating prefers the first.
func (j *Judge) guardedBy(executor string) *tenure {
	variant := j.VariantOf(executor)
	seat := slices.IndexFunc(j.holders(), func(t *tenure) bool { return t != nil && t.Variant == variant })
	if seat < 0 {
		return nil
	}
	for _, member := range slices.Backward(j.cell.Executors) {
		switch {
		case member.Variant != variant || j.state.SeatOf(member.ID) >= 0 || j.state.Frozen(member.ID) || !j.Current(member.ID):
		case member.ID == executor:
			return j.tenures[seat]
		default:
			return nil
		}
	}
	return nil
}

// DissentOf returns what the holder or challenger of a finding had signed, if it was outvoted; or nil.
func (j *Judge) DissentOf(finding *wire.Ejection) *wire.Dissent {
	i := slices.IndexFunc(j.dissents, func(d *wire.Dissent) bool {
		return d.Executor == finding.Executor && d.Incarnation == finding.Incarnation
	})
	if i < 0 {
		return nil
	}
	return j.dissents[i]
}

// noteDissent keeps one for each finding, and prefers one about a write.
func (j *Judge) noteDissent(e *wire.Ejection, d *wire.Dissent) {
	place := j.state.SeatOf(e.Executor)
	// An earlier leader may have counted its votes this far.
	agreed := j.state.Checkpoint(j.state.Agreed).GetRound()
	switch {
	case place >= 0 && j.tenures[place].Incarnation == e.Incarnation:
		agreed = max(agreed, j.tenures[place].agreed())
	case d.Question == nil || d.Round <= agreed:
		return // of one that has left its seat, only a reply counts, and only until the rearguards have passed it
	}
	d.Executor, d.Incarnation = e.Executor, e.Incarnation
	d.Base = j.agreedThrough(agreed, j.state.Certified)
	for _, witness := range e.Witnesses {
		// Against a bare certificate all holders are suspects, but only those that are known to have agreed are witnesses.
		signed := slices.ContainsFunc(e.Evidence, func(item *wire.Evidence) bool { return item.Statement.Executor == witness.Executor })
		if signed || j.tenures[j.state.SeatOf(witness.Executor)].hasMatched(d.Round) {
			d.Witnesses = append(d.Witnesses, witness.Executor)
		}
	}
	// One that has voted with the others on that round contradicts itself.
	d.NeedsProof = d.NeedsProof && d.Round > agreed && !j.knownFaulty(e)
	earlier := j.DissentOf(e)
	if earlier == nil || d.NeedsProof && !earlier.NeedsProof {
		j.dissents = slices.Insert(j.dissents, 0, d)
	}
}

// knownFaulty reports whether the liar, or the one rotten copy, is of an outvoted executor's variant. Its witnesses then cannot be both.
func (j *Judge) knownFaulty(e *wire.Ejection) bool {
	return j.state.OutvotedByOthers(e) || j.Refuted(e.Variant)
}

// Refuted reports whether replays, or an operator, have lately found a dissent of a variant false.
func (j *Judge) Refuted(variant string) bool {
	return slices.ContainsFunc(j.state.Sentences, func(s *wire.Sentence) bool { return s.Refuted && j.VariantOf(s.Id) == variant })
}

// WriteBytes is the size of all the writes that this leader has committed.
func (j *Judge) WriteBytes() uint64 { return j.votes.writeBytes }
