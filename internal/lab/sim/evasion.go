package sim

import (
	"io"
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
)

const (
	// evasionLasts leaves a liar time to win its seat back.
	evasionLasts  = 12 * time.Second
	slowRoundTime = 30 * time.Second
	// hidingLimit is how long a liar may keep its seat after the first expiry whose timer it has hidden.
	// That is at least reportedAhead into the evasion, since it may have reported an earlier one beforehand.
	hidingLimit   = 3 * time.Second
	reportedAhead = 100 * time.Millisecond
)

// RunEvasions tries a healthy cell with one of fault.Evasions, or with a round that is slow
// in every variant. Then it mixes the evasions with the faults of Run.
func RunEvasions(seed uint64, trace io.Writer) (Result, error) {
	return simulate(seed, trace, func(w *world) {
		s := w.storm
		kinds := append(s.kinds, strike{"evasion", (*storm).anyEvasion}, strike{"evasion", (*storm).anyEvasion})
		rotateEvery := w.cell.RotateEvery
		w.cell.RotateEvery = 0
		s.kinds = []strike{{"none", func(*storm) {}}}
		s.ends = 0
		w.runUntil(4 * time.Second) // by when the storm has made its one empty strike
		w.awaitCalm()

		trial := int(seed % uint64(len(fault.Evasions)+1))
		if trial < len(fault.Evasions) {
			s.tryEvasion(fault.Evasions[trial])
		} else {
			s.trySlowRound()
		}
		w.awaitCalm()

		w.cell.RotateEvery = rotateEvery
		s.kinds = kinds
		s.ends = w.now + evasionLasts
		s.strike()
		w.runUntil(s.ends)
		w.awaitCalm()
	})
}

func (s *storm) anyEvasion() { s.takeUp(pick(s.world, fault.Evasions...), s.span()) }

func (s *storm) takeUp(evasion fault.Evasion, span time.Duration) {
	for _, setting := range evasion.Settings {
		s.set(setting, span, s.everyLiar()...)
	}
}

// tryEvasion makes a seated variant the liar. If the cell has three others, they must
// vote within the limit, and from then on. It must serve in any case.
func (s *storm) tryEvasion(evasion fault.Evasion) {
	s.count("evasions: " + evasion.Name)
	liar := s.seated().Variant
	s.liars = slices.DeleteFunc(s.sitesOf(node.Executor), func(e *site) bool { return e.Variant != liar })
	replaceable := s.cell.Executors[wire.SeatCount].Variant != s.cell.Executors[0].Variant
	began := s.now
	s.ends = began + evasionLasts
	s.takeUp(evasion, evasionLasts)
	wasDue := false
	for s.broken == nil && s.now+time.Second < s.ends {
		confirmed := s.oracle.confirmed
		s.runUntil(s.now + time.Second)
		if s.oracle.confirmed == confirmed {
			s.violate(Serves, "no write was confirmed for a second, while %s %s\nThe last view: %v", liar, evasion.Name, s.oracle.view)
		}
		holds := slices.ContainsFunc(s.oracle.view.Seats[:wire.SeatCount], func(seat *wire.Seat) bool { return seat.Variant == liar })
		isDue := s.mustHaveLost(evasion, began)
		wasDue = wasDue || isDue
		if replaceable && isDue && (holds || s.oracle.view.Voting < wire.SeatCount) {
			s.violate(Restored, "%s %s, and %v later three others do not vote\nThe last view: %v", liar, evasion.Name, s.now-began, s.oracle.view)
		}
	}
	if s.broken == nil && replaceable && !wasDue {
		s.violate(Restored, "%s %s, and its time was never up, so nothing was checked", liar, evasion.Name)
	}
	s.runUntil(s.ends)
}

// mustHaveLost reports whether a liar's time is up. One that only hides timers does as an honest executor does until one runs out.
func (s *storm) mustHaveLost(evasion fault.Evasion, began time.Duration) bool {
	if s.now-began < restoreLimit {
		return false
	}
	hides := slices.ContainsFunc(evasion.Settings, func(setting fault.Setting) bool { return setting.Kind == fault.HideTimers })
	return !hides || slices.ContainsFunc(s.oracle.expiredAt, func(at time.Duration) bool {
		return began+reportedAhead <= at && at+hidingLimit <= s.now
	})
}

// trySlowRound excuses nobody, so the oracle allows no ejection.
func (s *storm) trySlowRound() {
	s.count("slow rounds")
	slow := fault.Setting{Kind: fault.SlowRound, Span: slowRoundTime, From: epoch.Add(s.now + lookEvery)}
	// A challenger may meet the round when the holders are nearly through it.
	s.ends = s.now + 2*slowRoundTime + time.Second
	s.set(slow, s.ends-s.now, s.sitesOf(node.Executor)...)
	s.runUntil(s.now + slowRoundTime)
	confirmed := s.oracle.confirmed
	s.runUntil(s.now + restoreLimit)
	if s.oracle.confirmed == confirmed || s.oracle.view.Voting < wire.SeatCount {
		s.violate(Restored, "the cell does not serve with three votes after a slow round\nThe last view: %v", s.oracle.view)
	}
	s.runUntil(s.ends)
}
