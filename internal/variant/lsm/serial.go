package lsm

import (
	"slices"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/live"
	"ledgerline/internal/variant/lsm/rules"
	"ledgerline/internal/variant/lsm/txn"
)

// serialStage applies one round, in the order of §3.
type serialStage struct {
	*txn.Round
	round *variant.Round
	plan  *plan
	spare *guess
	live  *live.Tables
	out   *variant.Results
	// purgeIsBehind is what the round's purge returned.
	purgeIsBehind bool
}

func (s *serialStage) run() error {
	tx := &s.enter(nil).tx
	rules.Genesis(tx, rules.ClockOf(s.round))
	rules.NoteSwitch(tx, rules.ClockOf(s.round))
	s.Commit(tx, 0)
	s.decide(tx)
	err := s.purge()
	if err != nil {
		return err
	}
	err = s.write(rules.Base(tx))
	if err != nil {
		return err
	}
	rules.RaiseBase(tx, len(s.round.Writes))
	s.Commit(tx, 0)
	return nil
}

// enter begins a run against the present state: of a guess again, or of the spare if that is nil.
func (s *serialStage) enter(g *guess) *guess {
	if g == nil {
		g = s.spare
		g.tx.Reset()
	}
	s.Enter(&g.tx)
	return g
}

func (s *serialStage) decide(tx *txn.Tx) {
	expiries := s.Expire(s.round.Decisions)
	others := make([]int, 0, len(s.round.Decisions)-len(expiries))
	for i := range s.round.Decisions {
		if len(expiries) > 0 && expiries[0].Decision == i {
			expiries = expiries[1:]
		} else {
			others = append(others, i)
		}
	}
	s.ApproachDecisions(s.round.Decisions, others, func(i int) {
		ended, void := rules.Decide(tx, rules.ClockOf(s.round), s.round.Decisions[i])
		if void {
			s.out.Void = append(s.out.Void, i)
			return
		}
		s.live.Decided(ended)
		s.Commit(tx, 0)
	})
}

func (s *serialStage) purge() (err error) {
	if !s.round.Purge {
		return nil
	}
	tx := &s.enter(s.plan.purge).tx
	s.purgeIsBehind, err = rules.Purge(tx, rules.ClockOf(s.round), func() { s.Commit(tx, 0) })
	return err
}

func (s *serialStage) write(base uint64) error {
	s.out.Ends = slices.Grow(s.out.Ends, len(s.round.Writes))
	s.out.Replies = slices.Grow(s.out.Replies, len(s.plan.replies))
	s.ApproachFirst(s.plan.sealed)
	for i := range s.round.Writes {
		s.Approach(s.plan.sealed[min(i+1, len(s.plan.sealed)):])
		g := s.plan.guessFor(i)
		if g != nil && (s.plan.base == base || !g.Numbered) && s.Holds(&g.tx) {
			s.commit(g, base+uint64(i), s.plan.reply(i))
			continue
		}
		g = s.enter(g)
		err := g.write(s.round, base, i)
		if err != nil {
			return err
		}
		s.commit(g, base+uint64(i), g.Reply)
	}
	return nil
}

func (s *serialStage) commit(g *guess, number uint64, reply []byte) {
	s.Commit(&g.tx, number)
	s.out.Replies = append(s.out.Replies, reply...)
	s.out.Ends = append(s.out.Ends, len(s.out.Replies))
}
