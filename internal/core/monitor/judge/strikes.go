package judge

import (
	"slices"

	"ledgerline/internal/core/wire"
)

// A liar can have itself decommissioned for something else before the proof of its lie arrives. The proof
// then has nobody left to eject, but it must still count towards the variant's quarantine.

// IsOfExecution reports whether a finding rests on a vote or a reply, which only a holder or a challenger gives.
func IsOfExecution(e *wire.Ejection) bool {
	return slices.ContainsFunc(e.Evidence, func(item *wire.Evidence) bool {
		return item.Statement.Kind == wire.Statement_VOTE || item.Statement.Kind == wire.Statement_REPLY
	})
}

func (j *Judge) isTooLate(e *wire.Ejection) bool {
	return e.Incarnation <= j.state.DirectiveOf(e.Executor).GetDecommissioned()
}

// isConvicted reports whether an incarnation is being decommissioned, or has been, on such proof.
func (j *Judge) isConvicted(executor string, incarnation uint64) bool {
	convicts := func(e *wire.Ejection) bool {
		return e.Executor == executor && e.Incarnation == incarnation && e.Rebuild && IsOfExecution(e)
	}
	return slices.ContainsFunc(j.findings, convicts) || slices.ContainsFunc(j.lateProofs, convicts) ||
		slices.ContainsFunc(j.proposed.GetEjections(), convicts) || slices.ContainsFunc(j.state.Ejections, convicts)
}

func (j *Judge) noteLateProof(e *wire.Ejection) {
	if e.Rebuild && IsOfExecution(e) && !j.isConvicted(e.Executor, e.Incarnation) {
		j.lateProofs = append(j.lateProofs, e)
	}
}

// TakeLateProofs returns those against incarnations that the state has decommissioned, and forgets them.
func (j *Judge) TakeLateProofs() (proofs []*wire.Ejection) {
	for _, e := range slices.Concat(j.lateProofs, j.findings) {
		if j.isTooLate(e) && e.Rebuild && IsOfExecution(e) {
			proofs = append(proofs, e)
		}
	}
	j.lateProofs = slices.DeleteFunc(j.lateProofs, j.isTooLate)
	return proofs
}
