package sim

import (
	"time"

	"ledgerline/internal/core/wire"
)

// leadChecks is what the oracle has seen of the leaders' checks of their lead.
type leadChecks struct {
	sentAt map[uint64]time.Duration
	// answered has, for each follower in each term, when the last check that it has answered was sent.
	answered map[followerIn]time.Duration
}

type followerIn struct {
	monitor string
	term    uint64
}

// placed works out the replies to a bundle of reads. A liar may be sent it before anybody is sent its round.
func (o *oracle) placed(p *wire.Placement) {
	b := o.bundles[bundleID{p.Bundle.Gateway, p.Bundle.Id}]
	switch {
	case b.round != 0 && b.round != p.Round:
		o.w.violate(Once, "a bundle of %s is placed after rounds %d and %d", p.Bundle.Gateway, b.round, p.Round)
	case b.round == 0 && p.Round <= uint64(len(o.rounds)):
		b.round = p.Round
		b.placed = true
		for i, call := range b.calls {
			// Its gateway may have sent the call again by now.
			if a := o.attempts[call.Cursor]; a.bundle == b {
				a.expected, _ = o.rounds[p.Round-1].view.Read(&b.calls[i], nil, 0, nil)
			}
		}
	}
}

// wasConfirmed reports whether a majority has answered a check that a bundle's leader sent after it.
func (o *oracle) wasConfirmed(b *bundle) bool {
	monitors := 1
	for _, id := range o.w.cell.Monitors {
		if o.checks.answered[followerIn{id, b.term}] > b.submittedAt {
			monitors++
		}
	}
	return monitors > len(o.w.cell.Monitors)/2
}
