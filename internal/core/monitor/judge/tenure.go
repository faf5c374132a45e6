package judge

import (
	"iter"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// tenure is what this leader has seen of a seat's present holder.
type tenure struct {
	*wire.Seat
	seatedAt node.Ticks
	// advancedAt is when it last voted, or could not be expected to.
	advancedAt node.Ticks
	voted      uint64
	matched    uint64
	attested   uint64
	caughtUp   bool
	pace       pace
	// probes are the bundles that it must answer through the monitor, by round. Those
	// through the round excused are not owed, but an answer still counts until it has voted.
	probes  []probe
	excused uint64
	evasion streak

	owesVote, owesDigest, owesReport, owesReply, owesStore debt
}

// seated yields the index and tenure of each occupied seat whose votes count.
func (j *Judge) seated() iter.Seq2[int, *tenure] {
	return func(yield func(int, *tenure) bool) {
		for i, t := range j.tenures[:wire.SeatCount] {
			if t != nil && !yield(i, t) {
				return
			}
		}
	}
}

// Seated counts the seats that are not empty.
func (j *Judge) Seated() (n int) {
	for range j.seated() {
		n++
	}
	return n
}

// followSeats makes the tenures match the committed seats.
func (j *Judge) followSeats() {
	old := j.tenures
	for i, seat := range j.state.Seats {
		was := slices.IndexFunc(old[:], func(t *tenure) bool { return t != nil && t.Seat == seat })
		switch {
		case seat.Empty():
			j.tenures[i] = nil
		case was >= 0:
			j.tenures[i] = old[was]
		default:
			j.tenures[i] = &tenure{Seat: seat, seatedAt: j.now, advancedAt: j.now, voted: seat.AfterRound, attested: seat.Base}
		}
	}
	if j.tenures != old {
		j.timers.Reseat(j.state.LeaseTime)
	}
}
