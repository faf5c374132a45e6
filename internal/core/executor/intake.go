package executor

import (
	"bytes"
	"slices"

	"ledgerline/internal/core/wire"
)

// accept queues the rounds that come next. The leader bounds how many it sends.
func (s *seat) accept(m *wire.Deliveries) {
	for _, d := range m.Deliveries {
		if d.Number == s.next {
			s.extend(d)
		}
	}
	if p := m.Preview; p != nil && p.Number == s.next+uint64(len(s.previews)) {
		s.previews = append(s.previews, s.queue(p.Number, p.Round))
	}
	s.acceptPlacements(m.Placements)
}

func (s *seat) queue(number uint64, round []byte) *step {
	step := newStep(number, round)
	s.toPrepare = append(s.toPrepare, step)
	return step
}

// extend takes the next round, if it extends the chain. A preview may have come
// from a leader that then fell, so only its hash shows that it is that round.
func (s *seat) extend(d *wire.Delivery) {
	if !bytes.Equal(d.PreviousHash, s.hash) || s.chain.contradicts(d.Number, d.Hash) {
		// To exit would look like damage, and this may be one of the last true copies.
		s.env.Log().Error("refusing a round that does not extend this executor's chain", "round", d.Number)
		return
	}
	switch {
	case len(s.previews) > 0 && bytes.Equal(d.Hash, wire.RoundHash(s.hash, d.Number, s.previews[0].encoded)):
		s.previews[0].commit(d)
		s.previews = slices.Delete(s.previews, 0, 1)
	case len(d.Round) > 0:
		s.dropPreviews()
		s.queue(d.Number, d.Round).commit(d)
	default:
		s.resubscribe()
		return
	}
	s.next++
	s.hash = d.Hash
	s.chain.add(d.Number, d.Hash, d.Signature)
}

func (s *seat) dropPreviews() {
	if len(s.previews) == 0 {
		return
	}
	for _, step := range s.previews {
		step.dropped = true
		if step.prepared {
			s.discard(step)
		}
	}
	s.previews = nil
	s.toPrepare = slices.DeleteFunc(s.toPrepare, (*step).tentative)
	s.preparing = slices.DeleteFunc(s.preparing, (*step).tentative)
}
