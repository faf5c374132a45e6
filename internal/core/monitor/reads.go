package monitor

import (
	"slices"

	"ledgerline/internal/core/wire"
)

// maxReadRounds bounds the rounds whose reads are held.
const maxReadRounds = 16384

// reads holds the calls of the read bundles of this leader's latest rounds. If
// the leader falls they are lost, and their clients ask again.
type reads struct {
	rounds []roundReads
	// Of the rounds through settled, only those with probes still have their calls.
	settled uint64
}

type roundReads struct {
	delivery *wire.Delivery
	bytes    int
	probed   bool
}

// add holds a round's reads, and returns their size.
func (r *reads) add(d *wire.Delivery, round *wire.Round, calls [][]byte) (bytes int) {
	held := roundReads{delivery: withContents(d, d.Round, calls), probed: slices.ContainsFunc(round.Reads, (*wire.Bundle).GetProbe)}
	for _, bundle := range calls {
		held.bytes += len(bundle)
	}
	r.rounds = append(r.rounds, held)
	return held.bytes
}

// settle lets go of the reads that two seats have answered. A seat that is behind
// catches up sooner without them, and one that dawdles cannot make the leader hoard them.
func (r *reads) settle(through uint64) {
	if len(r.rounds) == 0 {
		return
	}
	first := r.rounds[0].delivery.Number
	for number := max(r.settled+1, first); number <= through; number++ {
		if held := &r.rounds[number-first]; !held.probed {
			held.delivery, held.bytes = withContents(held.delivery, held.delivery.Round, nil), 0
		}
	}
	r.settled = through
}

// attach returns a round with the reads that are still held, and their size.
func (r *reads) attach(d *wire.Delivery) (*wire.Delivery, int) {
	if len(r.rounds) == 0 || d.Number < r.rounds[0].delivery.Number {
		return d, 0
	}
	held := r.rounds[d.Number-r.rounds[0].delivery.Number]
	return held.delivery, held.bytes
}

func (r *reads) drop(through uint64) {
	for len(r.rounds) > 0 && (r.rounds[0].delivery.Number <= through || len(r.rounds) > maxReadRounds) {
		r.rounds[0] = roundReads{}
		r.rounds = r.rounds[1:]
	}
}

// withContents returns a copy that has other contents, since a message that has been sent must not change.
func withContents(d *wire.Delivery, round []byte, reads [][]byte) *wire.Delivery {
	return &wire.Delivery{
		Number: d.Number, PreviousHash: d.PreviousHash, Hash: d.Hash, Position: d.Position, Cuts: d.Cuts,
		Round: round, Reads: reads,
	}
}
