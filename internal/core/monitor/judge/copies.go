package judge

import (
	"fmt"
	"slices"

	"ledgerline/internal/core/disposal"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// CurrentCheckpoints is how far behind a standby may be and still count as a copy.
const CurrentCheckpoints = 12

// Present reports whether an executor is running, heard, and not fenced.
func (j *Judge) Present(executor string) bool {
	e := j.census.Of(executor)
	return j.census.Hears(executor) && !j.Fenced(e.Peer) && e.Peer.Variant == j.VariantOf(executor) &&
		e.Process != nil && e.Process.Instance == e.Status.Instance && e.Process.Incarnation == e.Peer.Incarnation &&
		e.Process.Instance > max(e.Process.Exited, j.state.DirectiveOf(executor).GetTerminated())
}

// Replayable reports whether an executor holds the whole state, as of a checkpoint that the log reaches.
func (j *Judge) Replayable(executor string) bool {
	status := j.census.Of(executor).Status
	return j.Present(executor) && status.Phase == wire.Status_WHOLE && status.Applied >= j.state.Trimmed
}

// Current reports whether an executor holds the whole state, nearly up to date.
func (j *Judge) Current(executor string) bool {
	return j.Replayable(executor) && j.census.Of(executor).Status.Applied+CurrentCheckpoints >= j.state.Certified
}

// Durable reports whether a current copy is on this log's chain of rounds, and would
// survive a power cut. One that would not may take a seat, but nothing may rest on it.
func (j *Judge) Durable(executor string) bool {
	return j.Current(executor) && j.state.Confirms(j.census.Of(executor).Status.Durability)
}

// AttestingVariants lists the variants with a durable copy that is staying, one executor aside.
func (j *Judge) AttestingVariants(without string) (variants []string) {
	for _, member := range j.cell.Executors {
		if member.ID != without && j.Durable(member.ID) && !j.doomed(member.ID) && !slices.Contains(variants, member.Variant) {
			variants = append(variants, member.Variant)
		}
	}
	return variants
}

// CanSpare reports whether an executor could be rebuilt from the others.
func (j *Judge) CanSpare(executor string) bool {
	trusted := j.state.Trusted
	return len(j.AttestingVariants(executor)) >= 2 || trusted != "" && trusted != executor && j.Durable(trusted)
}

// KeepsOldStore reports whether an executor's warden has no place for another
// store to be set aside. Decommissioning it now could leave it down.
//
// A store that is kept for its suspects is not waited for, since that takes a sweep. The
// warden deletes the present one in place, if three variants are durable without it.
func (j *Judge) KeepsOldStore(executor string) bool {
	replaceable := j.state.DirectiveOf(executor).GetKept() != 0 && len(j.AttestingVariants(executor)) >= wire.SeatCount
	return j.census.Of(executor).Process.GetSetAside() != "" && !replaceable
}

// CheckGivingUp says why an order or a rotation may not decommission an executor now.
// Distrusted is the operator's word that its variant is the one that lies.
func (j *Judge) CheckGivingUp(executor string, distrusted bool) error {
	switch {
	case !j.CanSpare(executor):
		return fmt.Errorf("without %s, fewer than two variants hold the state to rebuild it from", executor)
	case j.KeepsOldStore(executor):
		return fmt.Errorf("%s still has a store set aside from its last rebuild; try again when that is deleted", executor)
	case j.holdsNothing(executor):
		return nil
	case j.census.Of(executor).Process.GetShortOfSpace() && len(j.AttestingVariants(executor)) < wire.SeatCount:
		return fmt.Errorf("the disk of %s is short of space, and with so few other copies its store must stay beside the new one; enlarge that disk first", executor)
	case distrusted:
		return j.pool().CheckDistrusted(executor)
	}
	return j.pool().CheckSpare(executor)
}

// holdsNothing reports whether a store is known to be of no use to this log. Silence does not show that.
func (j *Judge) holdsNothing(executor string) bool {
	e := j.census.Of(executor)
	switch {
	case j.Durable(executor):
		return false
	case j.state.Trusted != "" || e.Process.GetDamaged():
		return true
	}
	return j.Present(executor) && (e.Status.Phase == wire.Status_REBUILDING || e.Status.Stranded || e.Status.OffChain)
}

func (j *Judge) pool() (pool disposal.Pool) {
	for _, member := range j.cell.Executors {
		pool = append(pool, disposal.Copy{
			ID: member.ID, Variant: member.Variant, Machine: j.MachineOf(member.ID),
			Durable: j.Durable(member.ID) && !j.doomed(member.ID),
		})
	}
	return pool
}

// MachineOf returns the machine that an executor's or a monitor's warden says it is on, or the layout's until that warden is heard.
func (j *Judge) MachineOf(id string) string {
	process := j.census.Of(id).Process
	if process != nil {
		return process.Machine
	}
	i := slices.IndexFunc(j.cell.Executors, func(m node.Member) bool { return m.ID == id })
	if i < 0 {
		return j.cell.MonitorMachines[id]
	}
	return j.cell.Executors[i].Machine
}
