package voter

import (
	"bytes"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/quorum"
	"ledgerline/internal/core/wire"
)

// ballot is one executor's reply to a bundle. Who sent it comes from the
// sender's certificate; which variant that is, from the committed seats.
type ballot struct {
	from *node.Peer
	// statement came with the message. It is checked if the ballot dissents.
	statement *wire.Statement
	*wire.Reply
	// relayed says that it came through the leader.
	relayed bool
	// bypasses says that it should also have come on its sender's own link, and has not yet.
	bypasses bool
	verdict  verdict
}

// verdict is how a ballot compares with the reply that two variants agree on.
type verdict int

const (
	unweighed verdict = iota
	seconds
	// A ballot that dissents is signed, and becomes disputed when two other variants can bear witness.
	dissents
	disputed
)

func (b ballot) matches(other *wire.Reply) bool {
	return b.Round == other.Round && bytes.Equal(b.RoundHash, other.RoundHash) && bytes.Equal(b.Replies, other.Replies) &&
		bytes.Equal(b.CallsDigest, other.CallsDigest)
}

func (b ballot) isFrom(seat *wire.Seat) bool {
	return seat.Executor == b.from.ID && seat.Incarnation == b.from.Incarnation && b.Round > seat.AfterRound
}

// cast puts an executor's replies in their boxes. Only its first for a bundle
// counts, unless that one is for no seat: it must not shield a later lie.
func (v *Voter) cast(from *node.Peer, statement *wire.Statement, replies []*wire.Reply, relayed bool) {
	signed := v.seemsSigned(from, statement, replies)
	for _, reply := range replies {
		b := v.boxes[reply.Bundle]
		if b == nil || b.sentTo == "" && !b.answered || !reply.Fits(b.count) {
			continue
		}
		if !signed {
			b.noteCheat(from.ID)
		}
		if i := slices.IndexFunc(b.ballots, func(old ballot) bool { return old.from.ID == from.ID }); i >= 0 {
			old := &b.ballots[i]
			if old.bypasses && !relayed && old.matches(reply) {
				old.bypasses = false
				v.count(b)
				continue
			}
			if v.placeOf(*old) >= 0 {
				continue
			}
			b.ballots = slices.Delete(b.ballots, i, i+1)
		}
		if relayed && !b.relay {
			v.linkTo(from.ID).bypassed = true
		}
		bypasses := relayed && v.ticks >= v.linkTo(from.ID).mendingUntil
		if b.ballots == nil {
			b.ballots = make([]ballot, 0, wire.SeatCount)
		}
		b.ballots = append(b.ballots, ballot{from: from, statement: statement, Reply: reply, relayed: relayed, bypasses: bypasses})
		v.count(b)
	}
}

func (b *box) noteCheat(executor string) {
	if !slices.Contains(b.cheats, executor) {
		b.cheats = append(b.cheats, executor)
	}
}

// placeOf returns the index of the seat that a ballot counts for, or -1 if its sender
// has none for that round. An ejected executor has none, which fences it.
func (v *Voter) placeOf(b ballot) int { return slices.IndexFunc(v.view.GetSeats(), b.isFrom) }

// variantOf is for a ballot that has a place.
func (v *Voter) variantOf(b ballot) string {
	return quorum.CurrentName(v.view.Seats[v.placeOf(b)].Variant)
}

// placed appends the ballots from the seats before a place.
func (v *Voter) placed(ballots []ballot, b *box, before int) []ballot {
	for _, cast := range b.ballots {
		place := v.placeOf(cast)
		if place >= 0 && place < before {
			ballots = append(ballots, cast)
		}
	}
	return ballots
}

// count releases the box's reply if two holders agree on it, and checks every ballot
// once any two variants do. A challenger's ballot is checked, but releases nothing.
func (v *Voter) count(b *box) {
	if !b.answered {
		v.countHolders(b)
	}
	if b.agreed == nil {
		v.countAll(b)
	}
	if b.agreed == nil {
		return
	}
	v.weigh(b)
	if b.answered && !slices.ContainsFunc(v.view.Seats, func(seat *wire.Seat) bool { return v.owes(seat, b) }) {
		v.close(b)
	}
}

func (v *Voter) countHolders(b *box) {
	var room [wire.SeatCount]ballot
	seated := v.placed(room[:0], b, wire.SeatCount)
	first, second, found := v.majority(seated)
	if found {
		v.agree(b, first, second)
		if b.mayRelease(first.Reply) {
			if !b.class.reads() {
				v.highWater.raise(Confirmed{Term: v.view.Term, Round: first.Round})
			}
			v.release(b, b.repliesOf(first, second))
		}
		return
	}
	if len(seated) >= v.seatsFor(seated) && len(seated) > 1 {
		// Every seat has answered and no two agree: blame nobody, and let the client retry.
		b.deadline = min(b.deadline, v.ticks+doubtTicks)
	}
}

func (v *Voter) countAll(b *box) {
	var room [wire.SeatCount]ballot
	first, second, found := v.majority(v.placed(room[:0], b, len(v.view.GetSeats())))
	if found {
		v.agree(b, first, second)
	}
}

// majority finds two matching ballots from different variants.
func (v *Voter) majority(seated []ballot) (first, second ballot, found bool) {
	for i, second := range seated {
		for _, first := range seated[:i] {
			if v.variantOf(first) != v.variantOf(second) && first.matches(second.Reply) {
				return first, second, true
			}
		}
	}
	return ballot{}, ballot{}, false
}

// agree fixes the reply by which a box's ballots are judged.
func (v *Voter) agree(b *box, first, second ballot) {
	if b.agreed != nil {
		return
	}
	b.agreed = first.Reply
	b.agreedAt = v.ticks
	b.closesAt = v.ticks + omissionTicks
	for i := range b.ballots {
		cast := &b.ballots[i]
		if cast.from == first.from || cast.from == second.from {
			cast.verdict = seconds
		}
	}
}

// seatsFor counts the holders that owe a ballot for the round of any of these. A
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
	replies := slices.AppendSeq(v.spareReplies.take(), wire.Items(packed))
	if len(replies) != b.count {
		v.giveUp(b) // two variants are broken alike, which is beyond the promises
		return
	}
	now := v.env.Now()
	v.traffic.voted(b, now)
	v.pace.turnaround.Note(now - b.arrivedAt)
	v.answer(b, replies)
	clear(replies)
	v.spareReplies.give(replies, mostSpareWaiters)
}

// weigh compares each ballot that has a place with the agreed reply, once, and reports dissent.
func (v *Voter) weigh(b *box) {
	for i := len(b.ballots) - 1; i >= 0; i-- {
		cast := &b.ballots[i]
		switch {
		case cast.verdict != unweighed || v.placeOf(*cast) < 0:
		case cast.matches(b.agreed):
			cast.verdict = seconds
		case cast.provable(b.gateway, b.agreed):
			cast.verdict = dissents
		default:
			// It proves nothing, and so makes way for one that may. The omission stands.
			b.noteCheat(cast.from.ID)
			b.ballots = slices.Delete(b.ballots, i, i+1)
		}
	}
	for i := range b.ballots {
		if b.ballots[i].verdict == dissents {
			v.dispute(b, &b.ballots[i])
		}
	}
}

// provable reports whether a ballot is its sender's signed answer to the same question as another.
func (b ballot) provable(gateway string, other *wire.Reply) bool {
	// The leader has checked the signature on one that it relayed.
	return b.Question(gateway) == other.Question(gateway) && b.statement.Covers(gateway, b.Reply) && (b.relayed || b.from.Signed(b.statement))
}

// dispute shows the leader a dissent, if two variants other than the dissenter's contradict it.
func (v *Voter) dispute(b *box, dissent *ballot) {
	if v.placeOf(*dissent) < 0 {
		return
	}
	witnesses := slices.DeleteFunc(v.placed(nil, b, len(v.view.Seats)), func(cast ballot) bool {
		return cast.verdict != seconds || v.variantOf(cast) == v.variantOf(*dissent)
	})
	first, second, found := v.majority(witnesses)
	if !found {
		return
	}
	dissent.verdict = disputed
	v.traffic.Disputes++
	dispute := &wire.Dispute{Round: dissent.Round, Bundle: b.id, Ballots: []*wire.Statement{dissent.statement, first.statement, second.statement}}
	if len(dissent.CallsDigest) > 0 {
		dispute.RoundHash = dissent.RoundHash
		dispute.CallsDigest = dissent.CallsDigest
	}
	v.env.Send(v.view.Leader, &wire.Message{Body: &wire.Message_Dispute{Dispute: dispute}})
}
