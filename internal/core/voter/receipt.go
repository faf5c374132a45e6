package voter

import (
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Once two variants agree on a reply, every other holder and challenger owes it.
// The gateway's receipts tell the leader of those omissions, and are sent only while
// there are any. They are only the gateway's word, so they can cost a seat but never a store.
const (
	// receiptTicks is the time between receipts, and how old an omission must be to appear in one.
	receiptTicks = node.Tenth / 2
	// omissionTicks is how long a reply stays owed. That outlasts a liar's attempt to hide
	// behind a late vote, but one reply that is lost for good does not cost a seat.
	omissionTicks = 15 * node.Tenth
	// staleViewTicks is how long the leader may be silent before no omission is certain.
	// Its word that an executor was spared a read may be held up too.
	staleViewTicks = 2 * node.Tenth
	// sampleTicks is the time between checks of an executor's signature on replies that nobody disputes.
	sampleTicks = node.Tenth
)

// sendReceipt tells the leader what is owed, or that nothing is any more.
func (v *Voter) sendReceipt() {
	if v.leader == "" || v.ticks%receiptTicks != 0 {
		return
	}
	receipt := v.receipt()
	if len(receipt.Omissions) == 0 && !v.toldOfOmissions {
		return
	}
	v.toldOfOmissions = len(receipt.Omissions) > 0
	v.submit(&wire.Submission{Receipt: receipt})
}

func (v *Voter) receipt() *wire.Receipt {
	receipt := new(wire.Receipt)
	if v.ticks-v.viewAt >= staleViewTicks {
		return receipt
	}
	overdue := slices.DeleteFunc(slices.Clone(v.byAge), func(b *box) bool {
		return !b.accountable || b.agreed == nil || v.ticks-b.agreedAt < receiptTicks
	})
	for _, seat := range v.view.Seats {
		omission := v.omissionOf(seat, overdue)
		if omission != nil {
			receipt.Omissions = append(receipt.Omissions, omission)
		}
	}
	return receipt
}

// omissionOf returns nil if a seat owes none of these boxes anything.
func (v *Voter) omissionOf(seat *wire.Seat, boxes []*box) (omission *wire.Omission) {
	l := v.linkTo(seat.Executor)
	large, unbroken := v.ticks < l.largeUntil, l.up
	for _, b := range boxes {
		if !v.owes(seat, b) {
			continue
		}
		round := b.agreed.Round
		if omission == nil {
			omission = &wire.Omission{Executor: seat.Executor, Epoch: seat.Epoch, Delivered: round - 1}
		}
		omission.Delivered = min(omission.Delivered, round-1)
		omission.Due = max(omission.Due, round)
		large = large || b.agreed.IsLarge()
		unbroken = unbroken && l.changedAt < b.openedAt
		omission.Queued = large && unbroken
	}
	return omission
}

// owes reports whether a seat has yet to second the reply that was agreed.
func (v *Voter) owes(seat *wire.Seat, b *box) bool {
	if seat.Empty() || b.agreed.Round <= seat.AfterRound {
		return false
	}
	if slices.Contains(b.cheats, seat.Executor) {
		return true
	}
	delivered := slices.ContainsFunc(b.ballots, func(cast ballot) bool {
		return cast.verdict == seconds && cast.isFrom(seat) && !(cast.bypasses && v.cameDirectly(b))
	})
	return !delivered && !slices.Contains(b.spared, seat.Executor)
}

// spare notes the reads that the leader did not send to an executor.
func (v *Voter) spare(spared *wire.Spared) {
	for _, id := range spared.Bundles {
		b := v.boxes[id]
		if b != nil {
			b.spared = append(b.spared, spared.Executor)
			v.count(b)
		}
	}
}

// excuseOmissions is for when the leader's word on the bundles so far may be lost.
func (v *Voter) excuseOmissions() {
	for _, b := range v.byAge {
		b.accountable = false
	}
}

// seemsSigned checks a message's signature now and then, and every one after a failure.
// A true reply needs none, but a holder that never signs could bear no witness against another.
func (v *Voter) seemsSigned(from *node.Peer, statement *wire.Statement, replies []*wire.Reply) bool {
	l := v.linkTo(from.ID)
	if from.Key == nil || len(replies) == 0 || v.ticks < l.nextSampleAt {
		return true
	}
	if !statement.Covers(v.env.Self().ID, replies[0]) || !from.Signed(statement) {
		return false
	}
	l.nextSampleAt = v.ticks + sampleTicks
	return true
}
