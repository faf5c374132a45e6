package certify

import "ledgerline/internal/core/wire"

// noteUnchecked puts on record that a dissent's rounds rest on two seats alone, since nobody could replay them in time.
// If those were a rotten copy and a liar, nothing else would ever show where to look.
func (c *Certifier) noteUnchecked(entry *wire.Control, d *wire.Dissent) {
	if c.corroborated(agreeing(d)) {
		return
	}
	if d.Through > c.state.LastCut() {
		c.uncut = append(c.uncut, d)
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

// completeUnchecked adds the rounds that have followed the end of a dissent, until its last checkpoint was cut.
func (c *Certifier) completeUnchecked(entry *wire.Control) {
	uncut := c.uncut
	c.uncut = nil
	for _, d := range uncut {
		if d.Through > c.state.LastCut() {
			c.uncut = append(c.uncut, d)
		} else {
			c.noteUnchecked(entry, d)
		}
	}
}
