package certify

import "ledgerline/internal/core/wire"

// noteUnchecked puts on record that a dissent's rounds rest on two seats alone, since nobody could replay them in time.
// If those were a rotten copy and a liar, nothing else would ever show where to look.
func (c *Certifier) noteUnchecked(entry *wire.Control, d *wire.Dissent) {
	if c.corroborated(agreeing(d)) {
		return
	}
	rounds := &wire.Unchecked{FirstRound: d.Round, LastRound: c.state.Round + 1, Ended: c.state.WallTime}
	if base := c.state.Checkpoint(d.Base); base != nil {
		rounds.FirstRound, rounds.Began = base.Round+1, base.WallTime
	}
	if through := c.state.Checkpoint(d.Through); through != nil {
		rounds.LastRound, rounds.Ended = through.Round, through.WallTime
	}
	entry.Unchecked = append(entry.Unchecked, rounds)
}

// maxDisputedLogBytes is a quarter of what stops the cell.
const maxDisputedLogBytes = 256 << 20

// NoteLogBytes takes the present size of the monitors' log.
func (c *Certifier) NoteLogBytes(bytes uint64) { c.logBytes = bytes }

// keepsLogFor reports whether the log still waits for an operator to choose a side, so that a recovery from the dissenter's
// store loses no write. One liar can bring that about, so it lasts only while the log and the kept checkpoints have ample room.
func (c *Certifier) keepsLogFor(d *wire.Dissent) bool {
	return d.NeedsProof && d.Base >= c.state.Trimmed && c.state.Certified < d.Base+c.bound()/2 &&
		c.logBytes < maxDisputedLogBytes && c.keptBytes() < c.room()/2
}
