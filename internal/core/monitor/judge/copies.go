package judge

import (
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// currentCheckpoints is how far behind a standby may be and still be promoted.
const currentCheckpoints = 12

// present reports whether an executor is running, heard, and not fenced.
func (j *Judge) present(executor string) bool {
	e := j.census.Of(executor)
	return j.census.Hears(executor) && !j.Fenced(e.Peer) && e.Peer.Variant == j.variantOf(executor) &&
		e.Process != nil && e.Process.Life == e.Status.Life && e.Process.Incarnation == e.Peer.Incarnation &&
		e.Process.Life > max(e.Process.Exited, j.state.SentenceOf(executor).GetDismissed())
}

// replayable reports whether an executor holds the whole state, as of a checkpoint that the log reaches.
func (j *Judge) replayable(executor string) bool {
	status := j.census.Of(executor).Status
	return j.present(executor) && status.Phase == wire.Status_WHOLE && status.Applied >= j.state.Trimmed
}

// current reports whether an executor holds the whole state, nearly up to date.
func (j *Judge) current(executor string) bool {
	return j.replayable(executor) && j.census.Of(executor).Status.Applied+currentCheckpoints >= j.state.Certified
}

// durable reports whether a current copy is on this log's chain of rounds, and would
// survive a power cut. One that would not may take a seat, but nothing may rest on it.
func (j *Judge) durable(executor string) bool {
	return j.current(executor) && j.state.Confirms(j.census.Of(executor).Status.Holding)
}

// attestingVariants lists the variants with a durable copy that is staying, one executor aside.
func (j *Judge) attestingVariants(without string) (variants []string) {
	for _, member := range j.cell.Executors {
		if member.ID != without && j.durable(member.ID) && !j.doomed(member.ID) && !slices.Contains(variants, member.Variant) {
			variants = append(variants, member.Variant)
		}
	}
	return variants
}

// canSpare reports whether an executor could be rebuilt from the others.
func (j *Judge) canSpare(executor string) bool {
	trusted := j.state.Trusted
	return len(j.attestingVariants(executor)) >= 2 || trusted != "" && trusted != executor && j.durable(trusted)
}

// keepsOldStore reports whether an executor's warden has no place for another
// store to be set aside. Condemning it now could leave it down.
func (j *Judge) keepsOldStore(executor string) bool {
	return j.census.Of(executor).Process.GetSetAside() != ""
}

// variantIsHeldUp reports whether a warden waits to rebuild a copy of an executor's
// variant. That may last, and giving up one more could leave the variant on one disk.
func (j *Judge) variantIsHeldUp(executor string) bool {
	return slices.ContainsFunc(j.cell.Executors, func(other node.Member) bool {
		return other.Variant == j.variantOf(executor) && j.census.Of(other.ID).Process.GetWaiting() != ""
	})
}
