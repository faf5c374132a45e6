package monitor

import (
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// This file is only for the upgrade from 95de1ea. Until the cell is switched to rules 6, reads
// go into the log. Afterwards they are placed between rounds (placed.go).

// maxReadRounds bounds the rounds whose reads are held.
const maxReadRounds = 16384

// reads holds the read bundles of this leader's latest rounds, whose calls are not in
// the log. If the leader falls they are lost, and their clients ask again.
// A seat that is sent a round late is spared them as it is spared placements.
type reads struct {
	// rounds are consecutive. Those through freed have only the calls that are never spared.
	rounds []roundReads
	freed  uint64
	// settled is the last round on which two holders have agreed.
	settled uint64
	// answeredBelow is each gateway's word on its bundles, or 0 if it has given none on its present link.
	answeredBelow map[string]uint64
}

type roundReads struct {
	number      uint64
	committedAt node.Ticks
	// checked is drawn from the round's hash.
	checked bool
	// calls goes with bundles. It is replaced and never changed, since it may have been sent.
	bundles []*wire.Bundle
	calls   [][]byte
}

// add holds a round's reads, and returns their size.
func (r *reads) add(d *wire.Delivery, bundles []*wire.Bundle, calls [][]byte, now node.Ticks) (bytes int) {
	r.rounds = append(r.rounds, roundReads{number: d.Number, committedAt: now, checked: d.Hash[0]%checkedOneIn == 0, bundles: bundles, calls: calls})
	return sizeOfCalls(calls)
}

func sizeOfCalls(calls [][]byte) (bytes int) {
	for _, bundle := range calls {
		bytes += len(bundle)
	}
	return bytes
}

// of returns nil for a round whose reads are not held.
func (r *reads) of(number uint64) *roundReads {
	if len(r.rounds) == 0 || number < r.rounds[0].number || number-r.rounds[0].number >= uint64(len(r.rounds)) {
		return nil
	}
	return &r.rounds[number-r.rounds[0].number]
}

// answered reports whether a gateway needs no more ballots on a bundle of a settled round.
// Votes do not show that, since a liar may vote and withhold its replies.
func (r *reads) answered(b *wire.Bundle) bool {
	below := r.answeredBelow[b.Gateway]
	if below == 0 {
		// If the gateway lacks a ballot, it asks for a relay when it tries again.
		return !b.Relay
	}
	return b.Id < below
}

// awaited reports whether a round has reads that cannot be spared yet, but soon may be.
func (r *reads) awaited(held *roundReads) bool {
	return !held.checked && slices.ContainsFunc(held.bundles, func(b *wire.Bundle) bool { return !r.answered(b) })
}

// needed returns the calls of each of a round's read bundles, or nil for one that is spared.
func (r *reads) needed(held *roundReads) [][]byte {
	if held.checked || held.number > r.settled {
		return held.calls
	}
	calls := slices.Clone(held.calls)
	for i, b := range held.bundles {
		if r.answered(b) {
			calls[i] = nil
		}
	}
	return calls
}

// pick returns the calls to send with a round, and appends the bundles that are left out.
func (r *reads) pick(held *roundReads, spared []*wire.Bundle) ([][]byte, []*wire.Bundle) {
	if held == nil {
		return nil, spared
	}
	calls := r.needed(held)
	for i, b := range held.bundles {
		if calls[i] == nil {
			spared = append(spared, b)
		}
	}
	return calls, spared
}

// tick lets go of the calls that nobody will be sent, and of rounds that no gateway remembers.
func (r *reads) tick(now node.Ticks) {
	for len(r.rounds) > maxReadRounds || len(r.rounds) > 0 && r.rounds[0].number <= r.settled && now-r.rounds[0].committedAt > keepReadsTicks {
		r.rounds[0] = roundReads{}
		r.rounds = r.rounds[1:]
	}
	if len(r.rounds) == 0 {
		return
	}
	for number := max(r.freed+1, r.rounds[0].number); number <= r.settled; number++ {
		held := r.of(number)
		if held == nil || r.awaited(held) {
			return
		}
		held.calls = r.needed(held)
		r.freed = number
	}
}
