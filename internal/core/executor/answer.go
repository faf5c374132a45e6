package executor

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// maxUnvotedBytes keeps the void decisions of one vote within a small message.
	maxUnvotedBytes = 256 << 10
	// maxRepliesBytes is where one message of replies ends.
	maxRepliesBytes = 2 << 20
)

func (s *seat) startJournaling() {
	batch := s.toJournal.take()
	if len(batch) == 0 {
		return
	}
	s.journaling.Do(func() error { return s.record(batch) }, func() {
		s.toJournal.busy = false
		if s.next != 0 {
			s.release(batch)
		}
	})
}

// record extends the vote chain over a batch, and makes it durable.
func (s *seat) record(batch []*step) error {
	answersWrites := false
	for _, step := range batch {
		s.votes = step.seal(s.votes)
		answersWrites = answersWrites || len(step.round.Writes) > 0 || len(step.results.Changes) > 0
		if err := s.journal.append(step.entry); err != nil {
			return err
		}
	}
	return s.journal.flush(answersWrites)
}

// release sends the replies, and hands the keeper each checkpoint that was cut. The
// vote comes later, so that the monitor can hold a vote without its replies to
// probes against the seat.
func (s *seat) release(batch []*step) {
	for _, gateway := range s.cell.Gateways {
		s.sendReplies(gateway, gateway, batch, false)
		s.sendReplies(s.view.Leader, gateway, batch, true)
	}
	if s.unvoted = append(s.unvoted, batch...); len(s.unvoted) >= batchRounds || sizeOf(s.unvoted) >= maxUnvotedBytes {
		s.vote()
	}
	for _, step := range batch {
		s.changes = append(s.changes, step.results.Changes)
		if step.cuts != 0 {
			s.keeper.Make(step.cuts, s.changes, step.entry.Chain)
			s.changes = nil
		}
	}
}

func (s *seat) sendReplies(to, gateway string, batch []*step, onlyProbes bool) {
	var replies []*wire.Reply
	size := 0
	send := func() {
		s.env.Send(to, &wire.Message{Body: &wire.Message_Replies{Replies: &wire.Replies{Gateway: gateway, Replies: replies}}})
		replies, size = nil, 0
	}
	for _, step := range batch {
		for i := range step.bundles {
			if b := &step.bundles[i]; b.Gateway == gateway && (b.Probe || !onlyProbes) {
				replies = append(replies, &wire.Reply{Bundle: b.Id, Round: step.entry.Number, RoundHash: step.entry.Hash, Replies: b.replies})
				if size += len(b.replies); size >= maxRepliesBytes || len(replies) == wire.MaxReplies {
					send()
				}
			}
		}
	}
	if replies != nil {
		send()
	}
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
