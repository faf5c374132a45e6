package judge

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/quorum"
	"ledgerline/internal/core/wire"
)

const (
	// maxOpenRounds bounds the served rounds kept for an executor that lags.
	maxOpenRounds = 100_000
	// maxPolls bounds those that keep their signed votes, which are nearly all of their size.
	// One that lags by more is checked when it gets nearer, since a vote covers all before it.
	maxPolls = 10_000
)

// votes holds the polls on this leader's recent rounds. A vote is the head of
// a chain, so agreement on one round is agreement on all before it.
type votes struct {
	first  uint64 // the number of rounds[0]
	rounds []round
	// firstPoll is the first round that still has its poll. It is never before first.
	firstPoll uint64
	// settled is the last round on which two variants agreed, and served the last on which
	// two holders did, so that clients can have been answered. Each has the time of its last rise.
	settled, served mark
	// afterLeap is the round that follows this leader's leap, or 0. Every machine stops at a leap, so no earlier vote proves one.
	afterLeap uint64
	// due is the last round that the others owe a vote on. It is never past settled.
	due uint64
	// allowances has the settled rounds after due, each with the time at which it falls due.
	allowances []mark
	// cost and writeBytes are those of all rounds so far.
	cost, writeBytes uint64
}

type round struct {
	committedAt node.Ticks
	costBefore  uint64
	bytesBefore uint64
	poll        quorum.Poll[ballot]
}

type ballot struct {
	by        *tenure
	statement *wire.Statement
}

// newVotes starts after the last round of the earlier leaders. Any vote on a later one covers those too.
func newVotes(last uint64) votes {
	return votes{first: last + 1, firstPoll: last + 1, settled: mark{number: last}, served: mark{number: last}}
}

func (v *votes) open(r *wire.Round, now node.Ticks) {
	v.rounds = append(v.rounds, round{committedAt: now, costBefore: v.cost, bytesBefore: v.writeBytes})
	for _, bundle := range r.Writes {
		v.cost += uint64(bundle.Cost)
		v.writeBytes += uint64(len(bundle.Calls))
	}
}

func (v *votes) prune(slowest uint64) {
	for len(v.rounds) > 0 && (v.first <= min(slowest, v.served.number) || v.first <= v.settled.number && len(v.rounds) > maxOpenRounds) {
		v.rounds[0] = round{}
		v.rounds = v.rounds[1:]
		v.first++
	}
	v.firstPoll = max(v.firstPoll, v.first)
	for v.firstPoll+maxPolls <= v.settled.number {
		v.rounds[v.firstPoll-v.first].poll = quorum.Poll[ballot]{}
		v.firstPoll++
	}
}

// fallDue ends the allowances that have run out, or that no holder needs any more.
func (v *votes) fallDue(slowestHolder uint64, now node.Ticks) {
	for len(v.allowances) > 0 && (v.allowances[0].at <= now || v.allowances[0].number <= slowestHolder) {
		v.due = v.allowances[0].number
		v.allowances = v.allowances[1:]
	}
}

// voteDueFrom returns the last round that an executor owes a vote on. After two variants have settled
// a round, a holder has as long again as they took from its commit, since the round, or the queue before it,
// may be slow for all. That is time to work, so one that is not even heard has none. Nor has a challenger,
// which was spared the queue that it found.
func (j *Judge) voteDueFrom(t *tenure) uint64 {
	allowed := j.census.Hears(t.Executor) && slices.Contains(j.holders(), t)
	if len(j.votes.allowances) > 0 && !allowed {
		return j.votes.settled.number
	}
	return j.votes.due
}

// Vote counts a holder's or a challenger's vote on one or more rounds.
func (j *Judge) Vote(from *node.Peer, statement *wire.Statement) {
	place := j.SeatOf(from)
	count := uint64(len(statement.Digests) / sha256.Size)
	if place < 0 || statement.Number > j.state.Round || count > j.state.Round-statement.Number+1 {
		return
	}
	t := j.tenures[place]
	for i := range count {
		number := statement.Number + i
		if number <= t.voted {
			continue
		}
		t.voted = number
		t.Started = true
		t.Voter = j.census.Of(t.Executor).Process.GetInstance()
		t.Silence = 0
		if number < j.votes.firstPoll {
			continue
		}
		r := &j.votes.rounds[number-j.votes.first]
		r.poll.Add(quorum.Claim[ballot]{
			Executor: t.Executor, Variant: t.Variant, Answer: statement.Digests[i*sha256.Size:][:sha256.Size],
			Evidence: ballot{by: t, statement: statement},
		})
		j.count(number, r)
	}
	j.followServed()
}

// count settles a round if two variants agree on it, and judges every vote by theirs.
func (j *Judge) count(number uint64, r *round) {
	first, second, found := r.poll.Majority()
	if !found {
		return
	}
	if number > j.votes.settled.number {
		j.votes.settled = mark{number, j.now}
		took := j.now - max(r.committedAt, first.Evidence.by.Since, second.Evidence.by.Since)
		j.votes.allowances = append(j.votes.allowances, mark{number, j.now + took})
	}
	for _, claim := range r.poll.Claims() {
		t := claim.Evidence.by
		if !claim.Agrees(first) {
			j.outvote(fmt.Sprintf("its vote on round %d contradicts %s and %s", number, first.Executor, second.Executor),
				&wire.Dissent{Round: number, Answer: claim.Answer, NeedsProof: true},
				claim.Evidence.statement, first.Evidence.statement, second.Evidence.statement)
			continue
		}
		if number > t.matched {
			t.matched = number
			t.matchedAt = j.now
		}
		if !t.Proved && number >= t.provesAt {
			j.prove(t)
		}
	}
}

func (j *Judge) followServed() {
	var matched [wire.SeatCount]uint64
	for i, t := range j.holders() {
		if t != nil {
			matched[i] = t.matched
		}
	}
	slices.Sort(matched[:])
	second := matched[wire.SeatCount-2]
	if second > j.votes.served.number {
		j.votes.served = mark{second, j.now}
	}
}
