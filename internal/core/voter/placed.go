package voter

import (
	"bytes"

	"ledgerline/internal/core/wire"
)

// A leader that has been replaced may still place reads, and seats that have not heard of its
// successor answer them from an old round. So matching ballots are not enough (journal/reads-outside-the-log.md).

// confirm takes a leader's word on the reads that it was sent.
func (v *Voter) confirm(by string, confirmation *wire.Confirmation) {
	for _, id := range confirmation.Bundles {
		b := v.boxes[id]
		if b != nil && b.sentTo == by {
			b.confirmation = confirmation
			v.count(b)
		}
	}
}

// mayRelease reports whether a reply that two variants have sent is fresh. One of them is honest, so
// a reply without a digest is to a bundle in the log, whose commit has shown that.
func (b *box) mayRelease(reply *wire.Reply) bool {
	if len(reply.CallsDigest) == 0 {
		return true
	}
	c := b.confirmation
	return c != nil && c.Round == reply.Round && bytes.Equal(c.RoundHash, reply.RoundHash) && bytes.Equal(b.digest, reply.CallsDigest)
}
