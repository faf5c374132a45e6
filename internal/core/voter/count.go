package voter

import (
	"bytes"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// ballot is one executor's reply to a bundle. Who sent it comes from the
// sender's certificate; which variant that is, from the committed seats.
type ballot struct {
	from *node.Peer
	// statement came with the message. It is unchecked until the ballot dissents.
	statement *wire.Statement
	*wire.Reply
}

func (b ballot) matches(other ballot) bool {
	return b.Round == other.Round && bytes.Equal(b.RoundHash, other.RoundHash) && bytes.Equal(b.Replies, other.Replies)
}

// cast puts an executor's replies in their boxes. Only its first for a bundle
// counts, unless that one is for no seat: it must not shield a later lie.
func (v *Voter) cast(from *node.Peer, statement *wire.Statement, replies []*wire.Reply) {
	for _, reply := range replies {
		b := v.boxes[reply.Bundle]
		if b == nil || b.sentTo == "" && !b.answered || !reply.Fits(b.count) {
			continue
		}
		if i := slices.IndexFunc(b.ballots, func(old ballot) bool { return old.from.ID == from.ID }); i >= 0 {
			if v.seatOf(b.ballots[i]) != nil {
				continue
			}
			b.ballots = slices.Delete(b.ballots, i, i+1)
		}
		b.ballots = append(b.ballots, ballot{from, statement, reply})
		v.count(b)
	}
}

// seatOf returns the seat that a ballot counts for, or nil if its sender is not
// seated for that round. An ejected executor has none, which fences it.
func (v *Voter) seatOf(b ballot) *wire.Seat {
	for i, seat := range v.view.GetSeats() {
		if i < wire.SeatCount && seat.Executor == b.from.ID && seat.Incarnation == b.from.Incarnation && b.Round > seat.AfterRound {
			return seat
		}
	}
	return nil
}

// count releases the box's reply if it has a majority, and reports dissent.
func (v *Voter) count(b *box) {
	var room [wire.SeatCount]ballot
	seated := room[:0]
	for _, cast := range b.ballots {
		if v.seatOf(cast) != nil {
			seated = append(seated, cast)
		}
	}
	first, second, found := v.majority(seated)
	if !found {
		if len(seated) >= v.seatsFor(seated) && len(seated) > 1 {
			// Every seat has answered and no two agree: blame nobody, and let the client retry.
			b.deadline = min(b.deadline, v.ticks+doubtTicks)
		}
		if len(seated) > 0 && b.class == reads && !b.probe {
			b.deadline = min(b.deadline, v.ticks+secondReadTicks)
		}
		return
	}
	if !b.answered {
		v.release(b, seated[first].Replies)
	}
	heard := len(seated)
	for i, cast := range seated {
		switch {
		case i == first || i == second || cast.matches(seated[first]):
		case cast.provable(b.gateway, seated[first].Round):
			v.dispute(b, cast, seated[first], seated[second])
		default:
			// A dissent that proves nothing is silence, and so leads to a probe.
			b.ballots = slices.DeleteFunc(b.ballots, func(other ballot) bool { return other == cast })
			heard--
		}
	}
	if heard >= v.seatsFor(seated[first:first+1]) {
		v.close(b)
	}
}

// majority finds two matching ballots from different variants.
func (v *Voter) majority(seated []ballot) (first, second int, found bool) {
	for second = range seated {
		for first = range second {
			if v.seatOf(seated[first]).Variant != v.seatOf(seated[second]).Variant && seated[first].matches(seated[second]) {
				return first, second, true
			}
		}
	}
	return 0, 0, false
}

// seatsFor counts the seats that owe a ballot for the round of any of these. A
// liar picks its own round, and must not be able to write a seat off.
func (v *Voter) seatsFor(ballots []ballot) (n int) {
	for i, seat := range v.view.GetSeats() {
		if i < wire.SeatCount && !seat.Empty() && slices.ContainsFunc(ballots, func(b ballot) bool { return b.Round > seat.AfterRound }) {
			n++
		}
	}
	return n
}

func (v *Voter) release(b *box, packed []byte) {
	replies := slices.AppendSeq(make([][]byte, 0, b.count), wire.Items(packed))
	if len(replies) != b.count {
		v.giveUp(b) // two variants are broken alike, which is beyond the promises
		return
	}
	v.traffic.voted(b, v.env.Now())
	v.answer(b, replies)
}

// provable reports whether a ballot is its sender's signed answer for that round.
func (b ballot) provable(gateway string, round uint64) bool {
	relayed := b.from.Key == nil // and so checked by the monitor
	return b.Round == round && b.statement.Covers(gateway, b.Reply) && (relayed || b.from.Signed(b.statement))
}

func (v *Voter) dispute(b *box, ballots ...ballot) {
	v.traffic.Disputes++
	dispute := &wire.Dispute{Round: ballots[0].Round, Bundle: b.id}
	for _, cast := range ballots {
		dispute.Ballots = append(dispute.Ballots, cast.statement)
	}
	v.env.Send(v.view.Leader, &wire.Message{Body: &wire.Message_Dispute{Dispute: dispute}})
}
