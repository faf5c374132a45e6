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
