package executor

import (
	"bytes"

	"ledgerline/internal/wire"
)

// tentative lets a seat execute, journal and sync a round while the monitors are
// still committing it. Nothing of a round leaves the seat, and none of its changes
// reach a checkpoint, until the leader has confirmed its hash.
type tentative struct {
	// confirmed is the last round known to be committed, and unconfirmed are those accepted since.
	confirmed   uint64
	unconfirmed []*wire.Delivery
	// tip is the hash of the last round accepted.
	tip []byte
	// durable are the batches that wait for their confirmation.
	durable []durableBatch
	// overruled is set once the machine has been given a round that was not committed.
	// It cannot undo one, so it is dropped, and another replays from the last checkpoint.
	overruled bool
}

type durableBatch struct {
	steps []*step
	vote  *wire.Vote
}

// accept queues the rounds that come next. The leader bounds how many it sends.
func (s *seat) accept(deliveries []*wire.Delivery) {
	for _, d := range deliveries {
		switch {
		case s.next == 0 || s.overruled:
		case d.Tentative:
			if d.Number == s.next && bytes.Equal(d.PreviousHash, s.tip) {
				s.unconfirmed = append(s.unconfirmed, d)
				s.queue(d)
			}
		case d.Number != s.confirmed+1:
		case len(s.unconfirmed) == 0 && d.Round != nil:
			s.confirmed++
			s.queue(d)
		case len(s.unconfirmed) > 0 && bytes.Equal(d.Hash, s.unconfirmed[0].Hash):
			s.confirmed, s.unconfirmed = d.Number, s.unconfirmed[1:]
		default:
			s.env.Log().Info("a tentative round was overruled", "round", d.Number)
			s.overruled = true
		}
	}
}

func (s *seat) queue(d *wire.Delivery) {
	s.toPrepare.waiting = append(s.toPrepare.waiting, newStep(d))
	s.next, s.tip = d.Number+1, d.Hash
	if s.reached.Before(d.Position) {
		s.reached = d.Position
	}
}

// inDoubt reports whether the machine's lease time may be that of a fallen
// leader's round. Its timers could then look early to the new one.
func (s *seat) inDoubt() bool {
	return s.overruled || len(s.unconfirmed) > 0 && s.unconfirmed[0].Position.Term != s.view.Term
}

// releaseConfirmed answers the rounds that are both durable and committed.
func (s *seat) releaseConfirmed() {
	for ; len(s.durable) > 0; s.durable = s.durable[1:] {
		b, n := &s.durable[0], 0
		for n < len(b.steps) && b.steps[n].entry.Number <= s.confirmed {
			n++
		}
		if n < len(b.steps) {
			s.release(b.steps[:n], nil)
			b.steps = b.steps[n:]
			return
		}
		s.release(b.steps, b.vote)
		*b = durableBatch{}
	}
}
