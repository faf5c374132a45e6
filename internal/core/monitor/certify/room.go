package certify

import (
	"slices"

	"ledgerline/internal/core/wire"
)

// A dissent that needs proof keeps the log, so that a copy which returns can settle it, and a recovery from
// the dissenter's store loses no write. One liar can cause such a dissent, so it gets only room that the cell can spare.

// spareLogBytes is half of what a log may hold.
const spareLogBytes = 512 << 20

// MeasureLog takes the size of the leader's log, which an election does not change.
func (c *Certifier) MeasureLog(bytes uint64) { c.logBytes = bytes }

// provableFrom returns the newest checkpoint at which the log may be trimmed, for the sake of such dissents.
func (c *Certifier) provableFrom(added ...*wire.Dissent) uint64 {
	from := c.state.Certified
	for _, d := range slices.Concat(c.state.Dissents, added) {
		if d.NeedsProof && d.Base >= c.state.Trimmed && c.hasRoomToSpare() {
			from = min(from, d.Base)
		}
	}
	return from
}

// hasRoomToSpare looks at all that grows with the log: the monitors' memory, their disks and the journals', and the kept checkpoints.
func (c *Certifier) hasRoomToSpare() bool {
	ids := slices.Clone(c.cell.Monitors)
	for _, member := range c.cell.Executors {
		ids = append(ids, member.ID)
	}
	short := slices.ContainsFunc(ids, func(id string) bool { return c.census.HearsWardenOf(id) && c.census.Of(id).Process.GetShortOfSpace() })
	return !short && c.logBytes <= spareLogBytes && c.untrimmed() < c.bound()/2 && c.keptBytes() <= c.room()
}
