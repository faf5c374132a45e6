package executor

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// maxUnvotedBytes keeps the void decisions of one vote within a small message.
const maxUnvotedBytes = 256 << 10

func (s *seat) startJournaling() {
	batch := s.toJournal.takeAll()
	if len(batch) == 0 {
		return
	}
	var replies []signedReplies
	bytes := 0
	for _, step := range batch {
		bytes += step.resultBytes()
	}
	if s.replay != nil {
		s.sealReplayed(batch, bytes)
		return
	}
	s.journaling.Do(func() error {
		err := s.record(batch)
		replies = s.signReplies(answersOf(batch))
		return err
	}, func() {
		s.toJournal.busy = false
		s.unjournaledBytes -= bytes
		if s.next != 0 {
			s.sendReplies(replies)
			s.answered = append(s.answered, batch...)
		}
	})
}

// record extends the vote chain over a batch, and makes it durable.
func (s *seat) record(batch []*step) error {
	answersWrites := false
	for _, step := range batch {
		s.votes = step.seal(s.votes)
		answersWrites = answersWrites || step.revokes || len(step.round.Writes) > 0 || len(step.results.Changes) > 0
		if err := s.journal.append(step.entry); err != nil {
			return err
		}
	}
	return s.journal.flush(answersWrites)
}

func (s *seat) sendReplies(replies []signedReplies) {
	for _, r := range replies {
		to := r.Gateway
		if r.toLeader {
			to = s.view.Leader
		} else {
			s.sent.add(r.Replies, s.ticks)
		}
		s.env.Send(to, &wire.Message{Body: &wire.Message_Replies{Replies: r.Replies}})
	}
}

// conclude queues rounds for the vote, and hands the store manager each checkpoint that was cut. A vote follows the replies
// to its round and to the reads before it, so that the monitor can hold a vote without its replies against the seat.
func (s *seat) conclude() {
	for len(s.answered) > 0 && !s.placed.holdsBefore(s.answered[0].round.Number) {
		step := s.answered[0]
		s.answered[0] = nil
		s.answered = s.answered[1:]
		s.unvoted = append(s.unvoted, step)
		if len(s.unvoted) >= batchRounds || sizeOf(s.unvoted) >= maxUnvotedBytes {
			s.vote()
		}
		s.notify(step)
		s.changes = append(s.changes, step.results.Changes)
		switch {
		case step.leaps():
			s.manager.MakeAltered(step.cuts, s.changes, step.entry.Chain)
			s.leapt = step.cuts
			s.vote()
		case step.cuts != 0:
			s.manager.Make(step.cuts, s.changes, step.entry.Chain)
			s.changes = nil
		}
	}
}

func answersOf(batch []*step) (answers []answer) {
	for _, step := range batch {
		for _, b := range step.bundles {
			answers = append(answers, answer{b.Bundle, step.replyTo(b)})
		}
	}
	return answers
}

func (s *step) replyTo(b *bundle) *wire.Reply {
	return &wire.Reply{Bundle: b.Id, Round: s.entry.Number, RoundHash: s.entry.Hash, Replies: b.replies}
}

// vote signs for the rounds answered since the last vote. No client waits for it,
// so once a tick will do, and spares the leader most of its signature checks.
func (s *seat) vote() {
	if len(s.unvoted) == 0 || s.next == 0 {
		return
	}
	var digests []byte
	vote := new(wire.Vote)
	for _, step := range s.unvoted {
		digests = append(digests, step.entry.Chain...)
		vote.Void = append(vote.Void, step.void...)
	}
	vote.Statement = node.State(s.env, wire.Statement_VOTE, s.unvoted[0].entry.Number, nil, digests)
	s.unvoted, s.lastVote = nil, &wire.Message{Body: &wire.Message_Vote{Vote: vote}}
	s.tellLeader(s.lastVote)
}
