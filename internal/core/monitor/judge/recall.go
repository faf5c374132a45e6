package judge

import (
	"slices"

	"ledgerline/internal/core/wire"
)

// A copy that was away has not passed the rounds that were disputed meanwhile, so it can settle what
// the others could not. It is held back from its first view on, and is then recalled to replay them.

// Recalls reports whether a dissent that needs proof awaits an executor's return.
func (j *Judge) Recalls(d *wire.Dissent, executor string) bool {
	s, check := j.state, d.CheckOf(executor)
	switch {
	case !d.NeedsProof || d.Base < s.Trimmed || s.SeatOf(executor) >= 0 || s.Frozen(executor):
		return false
	case check != nil:
		return check.Outcome == wire.Dissent_Check_AWAY
	case slices.Contains(d.Witnesses, executor) || d.Outvoted() && j.VariantOf(executor) == j.VariantOf(d.Executor):
		return false
	}
	// A copy that is still current may be needed as a successor, and is left alone while others replay.
	wanted := d.Base+CurrentCheckpoints < s.Certified || !slices.ContainsFunc(d.Checks, (*wire.Dissent_Check).Pending)
	return wanted && j.census.Of(executor).Status.GetApplied() <= d.Base
}

// IsRecalled reports whether an executor has yet to make a replay for which it was awaited.
func (j *Judge) IsRecalled(executor string) bool {
	return slices.ContainsFunc(j.state.Dissents, func(d *wire.Dissent) bool {
		check := d.CheckOf(executor)
		return check.Pending() && check.Recalls > 0 || j.Recalls(d, executor)
	})
}

// replayBases lists the checkpoints from which an executor is to replay.
func (j *Judge) replayBases(executor string) (bases []uint64) {
	for _, d := range j.state.Dissents {
		if d.CheckOf(executor).Pending() || j.Recalls(d, executor) {
			bases = append(bases, d.BaseOf(executor))
		}
	}
	return bases
}
