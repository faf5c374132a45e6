package executor

import (
	"bytes"

	"ledgerline/internal/core/wire"
)

// A seat executes and journals a preview while Raft commits it (journal/overlapped-sync.md). Nothing of it
// leaves, and neither the chain nor a recovery sees it, until a delivery bears its hash. A machine cannot
// undo a round, so if another is committed in its place, the seat starts a new one from its store.

// tentativeMark leads the journal's record of a round that was not yet committed. No entry begins with it.
const tentativeMark = 0

// journaled is a batch that is durable, and whose replies wait for its commit.
type journaled struct {
	batch   []*step
	replies []signedReplies
	// tentative holds those of its rounds that have only a tentative record.
	tentative []*step
}

func (s *seat) takePreview(p *wire.Preview) {
	previous := s.hash
	if len(s.previews) > 0 {
		previous = s.previews[len(s.previews)-1].entry.Hash
	}
	step := s.queue(p.Number, p.Round, p.Reads)
	step.entry = &wire.JournalEntry{Number: p.Number, Hash: wire.RoundHash(previous, p.Number, p.Round), Round: p.Round}
	s.previews = append(s.previews, step)
}

func (s *seat) previewed(d *wire.Delivery) bool {
	return len(s.previews) > 0 && bytes.Equal(d.Hash, s.previews[0].entry.Hash)
}

// ranAhead reports whether the machine has been given a round that is not known to be committed.
func (s *seat) ranAhead() bool { return len(s.previews) > 0 && s.previews[0].passed }

// releaseCommitted answers the batches that are both durable and committed. Their true entries reach the disk with the next sync.
func (s *seat) releaseCommitted() {
	for len(s.held) > 0 && !s.held[0].batch[len(s.held[0].batch)-1].tentative() {
		first := s.held[0]
		s.held[0] = journaled{}
		s.held = s.held[1:]
		s.sendReplies(first.replies)
		s.answered = append(s.answered, first.batch...)
		for _, step := range first.tentative {
			s.unrecorded = append(s.unrecorded, step.committedEntry(step.delivery))
		}
	}
}

func (s *step) committedEntry(d *wire.Delivery) *wire.JournalEntry {
	e := s.entry
	return &wire.JournalEntry{Number: e.Number, Position: d.Position, Hash: e.Hash, Chain: e.Chain, Round: e.Round, Replies: e.Replies, Signature: d.Signature}
}
