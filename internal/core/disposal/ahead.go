package disposal

import (
	"time"

	"ledgerline/internal/core/wire"
)

// The rule in disposal.go believes the monitors' history. If that is empty or forged, the copies
// that it shows may hold nothing, and the stores that it decommissions may be all that is left.

// Ahead words, for an operator, why such a store stays where it is.
const Ahead = "its store holds a certified checkpoint that the monitors' log lacks, so it is kept; " +
	"stop the cell and run `ledgerline recover`, or move its data away if the cell is to go on without it"

// Lack reports whether a store is ahead of the cell's history, and so must be neither set aside nor deleted.
// Newest is the last certificate in it that a monitor has signed, or nil.
func (r Reports) Lack(cell *Cell, executor string, newest *wire.Certificate) bool {
	if newest == nil {
		return false
	}
	having := 0
	for _, monitor := range cell.Monitors {
		if r[monitor] != nil && !lacks(r[monitor], executor, newest) {
			having++
		}
	}
	return having < cell.majority()
}

func lacks(report *wire.DisposalReport, executor string, c *wire.Certificate) bool {
	reach := report.Reach
	if reach == nil {
		return false
	}
	if c.Number > reach.Certified {
		return true
	}
	// A false history may run on past the store, but its directive stays where it was. In a true one
	// an executor is sent checkpoints until it is killed, and those are no older than its directive.
	directive := directiveIn(report, executor)
	sentSince := directive.GetWallTime() != 0 && c.WallTime >= directive.GetWallTime()
	givenUp := time.Unix(0, c.WallTime).Before(time.UnixMilli(int64(reach.RecoveredAt)))
	return c.Round > directive.GetRound() && !sentSince && !givenUp
}
