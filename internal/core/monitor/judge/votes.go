package judge

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// maxOpenRounds bounds the settled rounds kept for a seat that lags.
	maxOpenRounds = 100_000
	// A successor has caught up once it votes within caughtUpTicks of a round's
	// commit, and counts as voting while it stays within freshTicks.
	caughtUpTicks = node.Tenth
	freshTicks    = 5 * node.Tenth
)

// votes holds the ballots on this leader's recent rounds. A vote is the head of
// a chain, so agreement on one round is agreement on all before it.
type votes struct {
	first  uint64 // the number of rounds[0]
	rounds []round
	// settled is the last round on which two variants agreed.
	settled   uint64
	settledAt node.Ticks
	// cost and writeBytes are those of all rounds so far.
	cost, writeBytes uint64
	// longestDecisions is the length of the longest list of decisions in any of them.
	longestDecisions int
}

type round struct {
	committedAt node.Ticks
	costBefore  uint64
	bytesBefore uint64
	ballots     [wire.SeatCount + 1]ballot
}

type ballot struct {
	by        *tenure
	digest    []byte
	statement *wire.Statement
}

func (v *votes) open(r *wire.Round, now node.Ticks) {
	v.rounds = append(v.rounds, round{committedAt: now, costBefore: v.cost, bytesBefore: v.writeBytes})
	v.longestDecisions = max(v.longestDecisions, len(r.Decisions))
	for _, bundles := range [][]*wire.Bundle{r.Reads, r.Writes} {
		for _, bundle := range bundles {
			v.cost += uint64(bundle.Cost)
			v.writeBytes += uint64(len(bundle.Calls)) // a round holds no read's calls
		}
	}
}

func (v *votes) prune(slowest uint64) {
	for len(v.rounds) > 0 && v.first <= v.settled && (v.first <= slowest || len(v.rounds) > maxOpenRounds) {
		v.rounds[0] = round{}
		v.rounds, v.first = v.rounds[1:], v.first+1
	}
}

// Vote counts a seat's vote on one or more rounds.
func (j *Judge) Vote(from *node.Peer, vote *wire.Vote) {
	seat := j.SeatOf(from)
	statement := vote.Statement
	count := uint64(len(statement.Digests) / sha256.Size)
	if seat < 0 || statement.Number > j.state.Round || count > j.state.Round-statement.Number+1 {
		return
	}
	t, fresh := j.tenures[seat], 0
	for i := range count {
		number := statement.Number + i
		if number <= t.voted {
			continue
		}
		t.voted, t.advancedAt, fresh = number, j.now, fresh+1
		if number >= j.votes.first {
			r := &j.votes.rounds[number-j.votes.first]
			r.ballots[seat] = ballot{t, statement.Digests[i*sha256.Size:][:sha256.Size], statement}
			j.count(number, r)
		}
	}
	if seat != wire.Understudy {
		// The list is in the order of the rounds, and only those that this leader closed have debts.
		j.timers.Void(seat, vote.Void[max(len(vote.Void)-fresh*j.votes.longestDecisions, 0):])
	}
}

// count settles a round if two variants agree on it, and judges every ballot by theirs.
func (j *Judge) count(number uint64, r *round) {
	first, second, found := r.majority()
	if !found {
		return
	}
	if number > j.votes.settled {
		j.votes.settled, j.votes.settledAt = number, j.now
	}
	for _, b := range r.ballots {
		switch {
		case b.by == nil:
		case !bytes.Equal(b.digest, first.digest):
			j.condemn(b.by.Executor, b.by.Incarnation, wire.Ejection_WRONG,
				fmt.Sprintf("its vote on round %d contradicts %s and %s", number, first.by.Executor, second.by.Executor),
				b.statement, first.statement, second.statement)
		case number > b.by.matched:
			b.by.matched = number
			b.by.caughtUp = b.by.caughtUp || j.now-r.committedAt <= caughtUpTicks
		}
	}
}

func (r *round) majority() (first, second ballot, found bool) {
	for i, a := range r.ballots[:wire.SeatCount] {
		for _, b := range r.ballots[:i] {
			if a.by != nil && b.by != nil && a.by.Variant != b.by.Variant && bytes.Equal(a.digest, b.digest) {
				return b, a, true
			}
		}
	}
	return ballot{}, ballot{}, false
}

// Dispute weighs the three statements that a gateway shows on one reply. The
// gateway may be lying, so only signatures count.
func (j *Judge) Dispute(gateway string, d *wire.Dispute) {
	if len(d.Ballots) != wire.SeatCount || j.doomed(d.Ballots[0].Executor) {
		return
	}
	admitted := j.admitComplaint(gateway)
	if !admitted {
		return
	}
	question := wire.Question(gateway, d.Bundle, d.Round)
	var variants []string
	var answers [][]byte
	for _, s := range d.Ballots {
		variant := j.variantOf(s.Executor)
		answer := s.AnswerTo(question)
		if variant == "" || slices.Contains(variants, variant) || answer == nil {
			return
		}
		signer := j.census.Of(s.Executor).Peer
		if signer == nil || !signer.Signed(s) {
			return
		}
		variants = append(variants, variant)
		answers = append(answers, answer)
	}
	if bytes.Equal(answers[0], answers[1]) || !bytes.Equal(answers[1], answers[2]) {
		return
	}
	j.condemn(d.Ballots[0].Executor, d.Ballots[0].Incarnation, wire.Ejection_WRONG,
		fmt.Sprintf("%s saw its reply in round %d contradict %s and %s", gateway, d.Round, d.Ballots[1].Executor, d.Ballots[2].Executor),
		d.Ballots...)
}

// Settled is the last round on which two variants agreed.
func (j *Judge) Settled() uint64 { return j.votes.settled }

// Voted is the last round on which a seat has voted.
func (j *Judge) Voted(seat int) uint64 { return j.tenures[seat].voted }

// voting counts the seats whose votes on fresh rounds are arriving and matching.
func (j *Judge) voting() (n uint32) {
	for _, t := range j.seated() {
		if t.caughtUp && j.votes.backlogAfter(t.matched, j.now).Age <= freshTicks {
			n++
		}
	}
	return n
}
