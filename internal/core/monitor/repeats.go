package monitor

import "ledgerline/internal/core/node"

const (
	// Rounds are sent again at repeatBytesPerTick, after a first window's worth.
	repeatBytesPerTick = 256 << 10
	// roundOverheadBytes is charged for each, so that empty ones are not free.
	roundOverheadBytes = 256
)

// repeats paces the rounds that an executor has had before. The window cannot:
// it bounds only what lies beyond a seat's last vote, and opens anew with each
// subscription. Unlike a feed, this outlasts the executor's link.
type repeats struct {
	// had is the last round that it has been sent or has voted on.
	had         uint64
	owedBytes   int
	deliveredAt node.Ticks
}

// allow reports whether a round may be sent now, and if so notes that it was.
func (r *repeats) allow(round *pastRound, voted uint64, now node.Ticks) bool {
	if r.had = max(r.had, voted); round.Number > r.had {
		r.had = round.Number
		return true
	}
	r.owedBytes, r.deliveredAt = max(r.owedBytes-int(now-r.deliveredAt)*repeatBytesPerTick, 0), now
	if r.owedBytes >= windowBytes {
		return false
	}
	r.owedBytes += len(round.Round) + roundOverheadBytes
	return true
}
