package judge

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/quorum"
	"ledgerline/internal/core/wire"
)

// rewipeAfter is the least time between two wipes of an executor that cannot start.
const rewipeAfter = 10 * time.Second

// Statements is a poll of signed statements on one question.
type Statements = quorum.Poll[*wire.Statement]

// Enter adds a statement to a poll.
func Enter(poll *Statements, from *node.Peer, s *wire.Statement) {
	answer := wire.Hash(s.Digests, s.Subject)
	poll.Add(quorum.Claim[*wire.Statement]{Executor: from.ID, Variant: from.Variant, Answer: answer[:], Evidence: s})
}

// Weigh adds a statement on a checkpoint to a poll, and finds wrong every one there that two other variants contradict.
func (j *Judge) Weigh(poll *Statements, from *node.Peer, s *wire.Statement, what string) {
	Enter(poll, from, s)
	first, second, found := poll.Majority()
	if found {
		for _, claim := range poll.Dissent(first) {
			j.outvote(contradiction(claim, first, second, what), dissentAt(j.state.Checkpoint(s.Number), claim.Evidence, first.Evidence.Digests[:sha256.Size]),
				claim.Evidence, first.Evidence, second.Evidence)
		}
	}
}

// dissentAt returns the vote with which a statement on a checkpoint begins. If that is the
// agreed vote, which covers every change, the statement contradicts itself and needs no proof.
func dissentAt(checkpoint *wire.Certificate, s *wire.Statement, agreed []byte) *wire.Dissent {
	vote := s.Digests[:sha256.Size]
	return &wire.Dissent{Round: checkpoint.Round, Answer: vote, NeedsProof: !bytes.Equal(vote, agreed)}
}

// WeighStores finds wrong every copy that dissents from the verdict on what the stores
// hold, and reports whether there is one. Awaited has the variants of the copies that have not answered.
func (j *Judge) WeighStores(poll *Statements, awaited []string, what string) bool {
	first, second, found := poll.Verdict(awaited)
	if found {
		for _, claim := range poll.Dissent(first) {
			j.Decommission(claim.Executor, claim.Evidence.Incarnation, wire.Ejection_WRONG,
				contradiction(claim, first, second, what), claim.Evidence, first.Evidence, second.Evidence)
		}
	}
	return found
}

func contradiction(claim, first, second quorum.Claim[*wire.Statement], what string) string {
	return fmt.Sprintf("its %s at checkpoint %d contradicts %s and %s", what, claim.Evidence.Number, first.Executor, second.Executor)
}

// outvote finds wrong the signer of a statement on what the seats have executed. Its witnesses become suspects.
// If one of them is doubted already, the signer loses its place and keeps its data: each successor would meet the same fate.
// So does one whose warden has its one place aside taken by a kept store. Neither is spared once the fault is known to lie with its variant.
func (j *Judge) outvote(detail string, said *wire.Dissent, dissent *wire.Statement, witnesses ...*wire.Statement) {
	e := j.decommissioning(dissent.Executor, dissent.Incarnation, wire.Ejection_WRONG, detail, append([]*wire.Statement{dissent}, witnesses...))
	for _, s := range witnesses {
		e.Witnesses = append(e.Witnesses, &wire.Suspect{Executor: s.Executor, Incarnation: s.Incarnation})
	}
	if len(witnesses) == 0 && j.state.SeatOf(e.Executor) >= 0 {
		// A certificate does not say who agreed on it.
		for _, t := range j.holders() {
			if t != nil && t.Executor != e.Executor {
				e.Witnesses = append(e.Witnesses, &wire.Suspect{Executor: t.Executor, Incarnation: t.Incarnation})
			}
		}
	}
	doubted := slices.ContainsFunc(e.Witnesses, func(witness *wire.Suspect) bool { return j.state.Doubts(witness.Executor) })
	noPlace := len(e.Witnesses) > 0 && j.state.DirectiveOf(e.Executor).GetKept() != 0
	e.Rebuild = !doubted && !noPlace || j.knownFaulty(e)
	if j.isTooLate(e) {
		j.noteLateProof(e)
		return
	}
	j.noteDissent(e, said)
	j.Find(e)
}

// FindUpheld decommissions those that were outvoted and only terminated, once their witnesses have been borne out.
func (j *Judge) FindUpheld() {
	for _, e := range j.state.Ejections {
		if e.Reason != wire.Ejection_WRONG || e.Rebuild || e.Incarnation <= j.state.DirectiveOf(e.Executor).GetDecommissioned() || !j.state.Upheld(e) {
			continue
		}
		if j.state.HasDissent(e.Executor, e.Incarnation) && !j.hasPlaceAside(e.Executor) {
			continue // its store is to be kept aside
		}
		upheld := j.decommissioning(e.Executor, e.Incarnation, e.Reason, e.Detail, nil)
		upheld.Evidence = e.Evidence
		j.Find(upheld)
	}
}

// FindRefuted decommissions a replayer that has contradicted a history which is now known to be right.
func (j *Judge) FindRefuted(d *wire.Dissent, check *wire.Dissent_Check) {
	detail := fmt.Sprintf("its replay from round %d on contradicts the seats, and other copies have borne those out", d.Round)
	e := j.decommissioning(check.Executor, check.Incarnation, wire.Ejection_WRONG, detail, nil)
	e.Refuted = true
	if !j.isTooLate(e) {
		j.Find(e)
	}
}

// FindFrozen decommissions the replayers whose dissent nobody can settle. That dissent keeps each one's store aside.
func (j *Judge) FindFrozen() {
	for _, d := range j.state.Dissents {
		if d.ByReplay && j.hasPlaceAside(d.Executor) && !j.state.HasTie() && j.CanSpare(d.Executor) {
			j.Decommission(d.Executor, d.Incarnation, wire.Ejection_WRONG,
				fmt.Sprintf("its replay from round %d on contradicts the seats, and no other copy can tell who is right", d.Round))
		}
	}
}

func (j *Judge) hasPlaceAside(executor string) bool {
	return j.state.DirectiveOf(executor).GetKept() == 0 && !j.KeepsOldStore(executor)
}

// Decommission finds that an executor is to be ejected, re-keyed and rebuilt.
func (j *Judge) Decommission(executor string, incarnation uint64, reason wire.Ejection_Reason, detail string, evidence ...*wire.Statement) {
	e := j.decommissioning(executor, incarnation, reason, detail, evidence)
	if j.isTooLate(e) {
		j.noteLateProof(e)
		return
	}
	j.Find(e)
}

func (j *Judge) decommissioning(executor string, incarnation uint64, reason wire.Ejection_Reason, detail string, evidence []*wire.Statement) *wire.Ejection {
	e := j.Ejection(executor, reason, detail)
	e.Incarnation = incarnation
	e.Rebuild = true
	for _, statement := range evidence {
		item := &wire.Evidence{Statement: statement}
		// After a rotation of keys, the incarnation alone does not say which of them signed.
		peer := j.census.SignerOf(statement)
		if peer != nil {
			item.Certificate = peer.Certificate
		}
		e.Evidence = append(e.Evidence, item)
	}
	return e
}

// Ejection returns one that has an executor restarted with its data.
func (j *Judge) Ejection(executor string, reason wire.Ejection_Reason, detail string) *wire.Ejection {
	process := j.census.Of(executor).Process
	e := &wire.Ejection{
		Executor: executor, Variant: j.VariantOf(executor), Reason: reason, Detail: detail,
		Incarnation: process.GetIncarnation(), Instance: process.GetInstance(),
	}
	place := j.state.SeatOf(executor)
	if place < 0 {
		return e
	}
	t := j.tenures[place]
	e.Incarnation = t.Incarnation
	e.Instance = max(e.Instance, t.Instance)
	if t.Behind {
		e.OwedMs = uint32((j.now - t.OwingSince).Duration().Milliseconds())
	}
	return e
}

// Find keeps the gravest finding against each executor.
func (j *Judge) Find(e *wire.Ejection) {
	i := slices.IndexFunc(j.findings, func(old *wire.Ejection) bool { return old.Executor == e.Executor })
	switch {
	case i < 0:
		j.findings = append(j.findings, e)
	case e.Rebuild && !j.findings[i].Rebuild:
		j.findings[i] = e
	default:
		j.noteLateProof(e)
	}
}

// Findings returns those that no control entry has taken up yet.
func (j *Judge) Findings() []*wire.Ejection { return j.findings }

// Decided says that the findings have been dealt with, by an entry that now awaits its commit, or by none.
func (j *Judge) Decided(c *wire.Control) {
	j.findings = nil
	j.dissents = nil
	j.proposed = c
}

// Proposed returns the control entry that awaits its commit, or nil.
func (j *Judge) Proposed() *wire.Control { return j.proposed }

// Accused reports whether there is a finding against an executor.
func (j *Judge) Accused(executor string) bool {
	return slices.ContainsFunc(j.findings, func(e *wire.Ejection) bool { return e.Executor == executor })
}

// doomed reports whether an executor is about to be wiped.
func (j *Judge) doomed(executor string) bool {
	wipes := func(e *wire.Ejection) bool { return e.Executor == executor && e.Rebuild }
	return j.proposed.GetRetire() == executor || slices.ContainsFunc(j.proposed.GetEjections(), wipes) || slices.ContainsFunc(j.findings, wipes)
}

// Ended reports whether a warden has seen the process that began a tenure exit, or has replaced it,
// or a layout has removed it.
func (j *Judge) Ended(seat *wire.Seat) bool {
	process := j.census.Of(seat.Executor).Process
	removed := j.state.Layout != nil && !seat.Empty() && j.state.Layout.Node(seat.Executor) == nil
	return removed || process.GetExited() >= seat.Instance || process.GetIncarnation() > seat.Incarnation
}

// FindDead takes the wardens' word on processes that exited or cannot start, and
// an executor's own that it cannot catch up.
func (j *Judge) FindDead() {
	for _, t := range j.holders() {
		if t == nil || !j.Ended(t.Seat) {
			continue
		}
		exited := j.census.Of(t.Executor).Process.GetExited()
		e := j.Ejection(t.Executor, wire.Ejection_DEAD, "its warden saw it exit")
		if exited < t.Instance {
			e.Detail = "its warden has replaced it"
		}
		e.Instance = max(exited, t.Instance) // a later instance may run on
		j.Find(e)
	}
	for _, member := range j.cell.Executors {
		heard := j.census.Of(member.ID)
		// The warden's flag outlasts the trouble, so a node that has since started keeps its data.
		if heard.Process.GetDamaged() && j.worthRebuilding(member.ID) {
			j.Decommission(member.ID, heard.Process.Incarnation, wire.Ejection_DAMAGED, "it cannot start on its data")
		}
		// Such a copy may seem current for as long as it does not read that sector.
		if heard.Process.GetBadSector() && j.mayRebuild(member.ID) && (!j.Current(member.ID) || j.CheckGivingUp(member.ID, false) == nil) {
			j.Decommission(member.ID, heard.Process.Incarnation, wire.Ejection_DAMAGED, "its folder has a sector that cannot be read")
		}
		if heard.Status.GetStranded() && j.Present(member.ID) && j.worthRebuilding(member.ID) {
			j.Decommission(member.ID, heard.Process.Incarnation, wire.Ejection_STRANDED, "the checkpoints that it needs are no longer kept")
		}
	}
}

// worthRebuilding reports whether an executor that cannot use its data should give it up.
func (j *Judge) worthRebuilding(executor string) bool {
	return !j.Current(executor) && j.mayRebuild(executor)
}

// mayRebuild is false while an executor's warden has no place for its data. It then keeps trying, since the
// trouble may pass. If it was wiped for the same a moment ago, its data is not the reason.
func (j *Judge) mayRebuild(executor string) bool {
	justWiped := slices.ContainsFunc(j.state.Ejections, func(e *wire.Ejection) bool {
		useless := e.Reason == wire.Ejection_DAMAGED || e.Reason == wire.Ejection_STRANDED
		return e.Executor == executor && useless && j.state.WallTime-e.WallTime < int64(rewipeAfter)
	})
	return j.CanSpare(executor) && !j.KeepsOldStore(executor) && !justWiped && !j.state.Frozen(executor)
}
