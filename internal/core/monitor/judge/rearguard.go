package judge

import (
	"cmp"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// maxHeld is how many checkpoints a rearguard waits for a third vote before it is asked to replay
// them. That is longer than a holder may be late, and short enough for the rearguard to stay current.
const maxHeld = CurrentCheckpoints - 2

// Agreed returns the newest checkpoint, up to a certified one, on whose rounds no third vote is still awaited.
func (j *Judge) Agreed(certified uint64) uint64 {
	if j.lacksThirdVariant() {
		return j.state.Agreed
	}
	round := j.state.Round
	for _, t := range j.tenures {
		if t != nil && !j.isFourth(t) {
			round = min(round, t.agreed())
		}
	}
	return j.agreedThrough(round, certified)
}

// lacksThirdVariant reports whether the holders and challengers are of fewer than three variants.
func (j *Judge) lacksThirdVariant() bool {
	_, found := thirdVariantsBase(j.state.Seats)
	return !found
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
// A holder or challenger never is, nor the trusted copy: the others are rebuilt from it, and no third vote comes before that.
func (j *Judge) HeldAt(executor string) (checkpoint uint64, held bool) {
	s := j.state
	bases := j.replayBases(executor)
	switch {
	case s.SeatOf(executor) >= 0:
		return 0, false
	case s.Frozen(executor):
		return 0, true
	case executor == s.Trusted:
		return 0, false
	case len(bases) > 0:
		return slices.Min(bases), true
	}
	copies := j.spareCopies(executor)
	if !j.isRearguard(executor, copies) {
		return 0, false
	}
	checkpoint = max(s.Agreed, j.OldestHeld())
	if len(copies) > 1 {
		return checkpoint, true
	}
	// A variant's only spare copy must be ready to succeed, if its variant is in reserve or its vote is the missing one.
	seat := slices.IndexFunc(j.holders(), func(t *tenure) bool { return t != nil && t.Variant == j.VariantOf(executor) })
	if seat < 0 {
		return 0, false
	}
	holder := j.tenures[seat]
	if checkpoint < s.Certified && holder.Proved && holder.agreed() < s.Checkpoint(checkpoint+1).GetRound() {
		return s.Certified, true
	}
	return checkpoint, true
}

// OldestHeld is the oldest checkpoint at which a rearguard still waits for a vote. At an older one it waits only to replay.
func (j *Judge) OldestHeld() uint64 {
	oldest := j.state.Certified - min(j.state.Certified, maxHeld)
	if j.cell.Imported {
		return max(oldest, node.ImportedCheckpoint) // it has none before that
	}
	return oldest
}

// spareCopies lists the current standbys and challengers of an executor's variant. The executor
// itself need not be current, or it would run past the next rounds as it catches up after a replay.
func (j *Judge) spareCopies(executor string) (copies []string) {
	variant := j.VariantOf(executor)
	for _, member := range j.cell.Executors {
		if member.Variant == variant && !j.state.Holds(member.ID) && !j.state.Frozen(member.ID) &&
			(j.Current(member.ID) || member.ID == executor && j.Replayable(executor)) {
			copies = append(copies, member.ID)
		}
	}
	return copies
}

// isRearguard reports whether an executor is the last standby among its variant's spare copies. Seating prefers the first.
func (j *Judge) isRearguard(executor string, copies []string) bool {
	for _, spare := range slices.Backward(copies) {
		if j.state.SeatOf(spare) < 0 {
			return spare == executor
		}
	}
	return false
}

// Unvoted returns a dissent without an answer for each holder or challenger that an entry removes or passes over,
// if that leaves rounds after the covered checkpoint on which no three variants have voted. One that was
// outvoted has a dissent for them already, unless that begins where the rearguards no longer wait.
// Those that stay become witnesses only once they have matched (Voters), since one of them may yet be outvoted.
func (j *Judge) Unvoted(entry *wire.Control, covered uint64) (dissents []*wire.Dissent) {
	var leaving []*tenure
	var staying []*wire.Seat
	for place, t := range j.tenures {
		if t == nil {
			continue
		}
		ejection := slices.IndexFunc(entry.Ejections, func(e *wire.Ejection) bool { return e.Executor == t.Executor })
		replaced := slices.ContainsFunc(entry.Seatings, func(s *wire.Seating) bool { return int(s.Index) == place })
		passedOver := place >= wire.SeatCount && slices.ContainsFunc(entry.Promotions, func(p *wire.Promotion) bool { return p.Seat == t.Challenges }) &&
			!slices.ContainsFunc(entry.Promotions, func(p *wire.Promotion) bool { return p.Executor == t.Executor })
		switch {
		case ejection < 0 && !replaced && !passedOver && entry.Retire != t.Executor:
			staying = append(staying, t.Seat)
		case ejection < 0 || j.DissentOf(entry.Ejections[ejection]) == nil || j.DissentOf(entry.Ejections[ejection]).Base < j.OldestHeld():
			leaving = append(leaving, t)
		}
	}
	for _, t := range leaving {
		agreed := max(t.agreed(), j.state.Checkpoint(j.state.Agreed).GetRound())
		d := &wire.Dissent{
			Executor: t.Executor, Incarnation: t.Incarnation, Round: agreed + 1,
			Base: max(j.agreedThrough(agreed, j.state.Certified), covered), Through: j.threeVoteAfter(staying, entry),
		}
		if d.Through <= d.Base || d.Through <= j.state.LastCut() && j.state.Checkpoint(d.Through).GetRound() <= agreed {
			continue
		}
		dissents = append(dissents, d)
	}
	return dissents
}

// WaitEnds returns the last checkpoint to be replayed, if an entry ends the rearguards' wait for a third vote on those
// after the covered one: it certifies one too many, or names a third variant that begins later. Otherwise it returns 0.
func (j *Judge) WaitEnds(entry *wire.Control, covered uint64) (through uint64) {
	base, found := thirdVariantsBase(withNamed(j.state.Seats, entry))
	switch {
	case found && base > covered && j.lacksThirdVariant():
		return base
	case entry.Certify.GetNumber() > covered+maxHeld:
		return j.state.Certified
	}
	return 0
}

// Voters lists the holders and challengers that have matched another variant on all of a dissent's rounds.
func (j *Judge) Voters(d *wire.Dissent) (executors []string) {
	if d.Through > j.state.Certified || d.Through < j.state.Forgotten() {
		return nil
	}
	for _, t := range j.tenures {
		if t != nil && t.Base <= d.Base && t.hasMatched(j.state.Checkpoint(d.Through).Round) && !j.Accused(t.Executor) {
			executors = append(executors, t.Executor)
		}
	}
	return executors
}

// threeVoteAfter returns the checkpoint after which three variants execute every round, of
// those that stay and those that an entry names. If there are fewer, it is the next to be cut.
func (j *Judge) threeVoteAfter(staying []*wire.Seat, entry *wire.Control) uint64 {
	base, found := thirdVariantsBase(withNamed(staying, entry))
	if !found {
		return j.state.LastCut() + 1
	}
	return base
}

func withNamed(seats []*wire.Seat, entry *wire.Control) []*wire.Seat {
	seats = slices.Clone(seats)
	for _, seating := range entry.Seatings {
		seats = append(seats, seating.Seat)
	}
	return seats
}

// thirdVariantsBase returns the first checkpoint after which some seats are of three variants.
func thirdVariantsBase(seats []*wire.Seat) (base uint64, found bool) {
	seats = slices.DeleteFunc(slices.Clone(seats), (*wire.Seat).Empty)
	slices.SortStableFunc(seats, func(a, b *wire.Seat) int { return cmp.Compare(a.Base, b.Base) })
	variants := map[string]bool{}
	for _, seat := range seats {
		variants[seat.Variant] = true
		if len(variants) == wire.SeatCount {
			return seat.Base, true
		}
	}
	return 0, false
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
	return slices.ContainsFunc(j.state.Directives, func(s *wire.Directive) bool { return s.Refuted && j.VariantOf(s.Id) == variant })
}

// WriteBytes is the size of all the writes that this leader has committed.
func (j *Judge) WriteBytes() uint64 { return j.votes.writeBytes }
