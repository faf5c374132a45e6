package judge

import (
	"maps"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// The log is kept for a seat that lags, up to so many checkpoints and bytes.
	// A full log stops the cell, and a dawdler must not be able to fill it.
	maxSeatLag      = 240
	maxSeatLagBytes = 512 << 20
	// Checkpoints are kept for a straggler up to both bounds, and for anyone at
	// least minKept.
	minKept      = 40
	maxKept      = 2400
	maxKeptBytes = 512 << 20
)

// trim lets the log and the kept checkpoints go as far as is safe.
func (j *Judge) trim(c *wire.Control) {
	behind := func(n uint64) uint64 { return j.state.Certified - min(n, j.state.Certified) }
	trim := min(j.survivingCheckpoint(), behind(currentCheckpoints))
	for _, t := range j.tenures {
		if t == nil || j.votes.backlogAfter(t.voted, j.now).WriteBytes > maxSeatLagBytes {
			continue
		}
		for trim > max(j.state.Trimmed, behind(maxSeatLag)) && j.state.Checkpoint(trim).Round > t.voted {
			trim--
		}
	}
	c.Trim = max(trim, j.state.Trimmed)

	limit := min(c.Trim, behind(minKept))
	needed, straggler := j.oldestNeeded()
	c.Forget = min(needed, limit)
	if needed < limit && (needed < behind(maxKept) || j.keptBytes() > maxKeptBytes) {
		c.Forget = needed + 1
		j.alarms.straggler, j.alarms.stragglerUntil = straggler, j.now+slowTicks
	}
}

// survivingCheckpoint is the newest that is still on some disk if any one
// variant is lying about holding it, and one more disk is lost. Executors on one
// machine are taken to share a disk, unless the cell has no other machine for them.
func (j *Judge) survivingCheckpoint() uint64 {
	surviving := j.state.Certified
	for _, liar := range j.cell.Executors {
		honest := slices.DeleteFunc(slices.Clone(j.cell.Executors), func(m node.Member) bool { return m.Variant == liar.Variant })
		spread := slices.ContainsFunc(honest, func(m node.Member) bool { return j.machineOf(m.ID) != j.machineOf(honest[0].ID) })
		newestOn := map[string]uint64{}
		for _, member := range honest {
			holding := j.census.Of(member.ID).Status.GetHolding()
			if !j.present(member.ID) || j.accused(member.ID) || !j.state.Confirms(holding) {
				continue
			}
			disk := member.ID
			if spread {
				disk = j.machineOf(member.ID)
			}
			newestOn[disk] = max(newestOn[disk], holding.Number)
		}
		held := slices.Sorted(maps.Values(newestOn))
		if len(held) < 2 {
			return 0
		}
		surviving = min(surviving, held[len(held)-2])
	}
	return surviving
}

func (j *Judge) machineOf(executor string) string { return j.census.Of(executor).Process.GetMachine() }

// oldestNeeded returns the lowest checkpoint that an executor may yet want to
// catch up from. One that is already beyond help holds nothing back.
func (j *Judge) oldestNeeded() (oldest uint64, by string) {
	oldest = j.state.Certified
	for _, member := range j.cell.Executors {
		applied := j.state.Forgotten()
		if status := j.census.Of(member.ID).Status; status != nil && (status.Phase != wire.Status_RECOVERING || status.Applied > 0) {
			applied = status.Applied
		}
		if applied >= j.state.Forgotten() && applied < oldest {
			oldest, by = applied, member.ID
		}
	}
	return oldest, by
}

// keptBytes is the second-highest of the seats' figures, which a liar cannot inflate.
func (j *Judge) keptBytes() uint64 {
	sizes := []uint64{0, 0}
	for _, t := range j.seated() {
		sizes = append(sizes, j.census.Of(t.Executor).Status.GetKeptBytes())
	}
	slices.Sort(sizes)
	return sizes[len(sizes)-2]
}
