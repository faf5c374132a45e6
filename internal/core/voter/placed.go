package voter

import (
	"bytes"
	"os"
	"slices"

	"ledgerline/internal/core/wire"
)

// A leader that has been replaced may still place reads, and seats that have not heard of its
// successor answer them from an old round. So matching ballots are not enough (journal/reads-outside-the-log.md).

// With this, seats are sent no read until the lead is confirmed.
var confirmFirst = os.Getenv("LEDGERLINE_TRIAL_CONFIRM_FIRST") != ""

// askThird sends reads again, for all three seats, if two were asked and have not agreed within two ticks.
// The third cannot be asked about the same placement, since it no longer has that view.
func (v *Voter) askThird() {
	for _, b := range slices.Clone(v.byAge) {
		if !b.answered && b.confirmation != nil && len(b.spared) > 0 && v.ticks-b.openedAt >= 2 && !b.relay {
			v.sendAgain(b)
			v.boxes[v.nextID].relay = true
		}
	}
}

// confirm takes a leader's word on the reads that it was sent.
func (v *Voter) confirm(by string, confirmation *wire.Confirmation) {
	for i, id := range confirmation.Bundles {
		b := v.boxes[id]
		if b != nil && b.sentTo == by {
			b.confirmation = confirmation
			if i < len(confirmation.Skips) && confirmation.Skips[i] != "" {
				b.spared = append(b.spared, confirmation.Skips[i])
			}
			v.count(b)
		}
	}
}

// mayRelease reports whether a reply that two variants have sent is fresh. One of them is honest, so
// a reply without a digest is to a bundle in the log, whose commit has shown that.
func (b *box) mayRelease(reply *wire.Reply) bool {
	if len(reply.CallsDigest) == 0 || confirmFirst {
		return true
	}
	c := b.confirmation
	return c != nil && c.Round == reply.Round && bytes.Equal(c.RoundHash, reply.RoundHash) && bytes.Equal(b.digest, reply.CallsDigest)
}
