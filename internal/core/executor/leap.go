package executor

import (
	"time"

	"ledgerline/internal/core/numbering"
	"ledgerline/internal/core/record"
)

// After a recovery or an admission comes a leap: a round that raises the base past all that lost rounds may have drawn.
// The rules have no such step, so the host takes it in the round's changes. The machine knows nothing of
// that, and so executes no later round. The leap cuts a checkpoint, and a new machine starts from there.

func (s *step) leaps() bool { return s.leapAt != 0 }

// raiseBase rewrites the globals among a leap's changes.
func (s *step) raiseBase() {
	var changes record.Batch
	for c := range s.results.Changes.All() {
		if string(c.Key) == numbering.GlobalsKey {
			c.Value = numbering.MarkLeap(numbering.Leap(c.Value, time.Unix(0, s.round.WallTime), time.UnixMilli(s.leapAt)))
		}
		changes.Add(c)
	}
	s.results.Changes = changes
}

// isSpent reports whether the machine has made the checkpoint of a leap, and the store could now take it.
func (s *seat) isSpent() bool { return s.leapt != 0 && s.manager.HoldsCertified(s.leapt) }
