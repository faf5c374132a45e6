package sim

import (
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
)

const (
	siegeLasts = 12 * time.Second
	// restoreLimit is the promise P5.
	restoreLimit = 5 * time.Second
	// majorityLimit is the longest that fewer than two seats may vote, even beside a liar.
	majorityLimit = 5 * time.Second
	// outageLimit is longer, since every client may have just turned to a gateway that is lost.
	outageLimit = 7 * time.Second
)

// besiege tries a healthy cell with faults that do not pass: one node is lost, or
// in a deployment one machine,
// and a variant may lie throughout. The cell must serve on, not merely recover.
func (s *storm) besiege() {
	s.ends = s.now + siegeLasts
	s.note("", "the siege begins")
	s.count("sieges")
	lying := !s.oneIn(4)
	if lying {
		s.lieThroughout()
	}
	s.runUntil(s.now + s.between(0, 2*time.Second))
	if s.deployed {
		s.loseMachine()
	} else {
		s.loseNode()
	}
	lostAt, threeAt, servedAt, confirmed := s.now, s.now, s.now, s.oracle.confirmed
	twoAt := s.now
	for s.broken == nil && s.now < s.ends {
		s.runUntil(min(s.now+lookEvery, s.ends))
		if s.oracle.confirmed > confirmed {
			servedAt, confirmed = s.now, s.oracle.confirmed
		}
		if s.oracle.view.Voting == wire.SeatCount && s.now-s.oracle.viewAt < lookEvery {
			threeAt = s.now
		}
		if s.oracle.view.Voting >= 2 && s.now-s.oracle.viewAt < lookEvery {
			twoAt = s.now
		}
		if s.now-twoAt > majorityLimit {
			s.violate(Serves, "no two seats have voted since %.3fs\nThe last view: %v", twoAt.Seconds(), s.oracle.view)
		}
		if s.now-servedAt > outageLimit {
			s.violate(Serves, "no write has been confirmed since %.3fs\nThe last view: %v", servedAt.Seconds(), s.oracle.view)
		}
		if !lying && threeAt < s.now && s.now-lostAt > restoreLimit {
			s.violate(Restored, "%d seats vote, %v after the fault\nThe last view: %v", s.oracle.view.Voting, s.now-lostAt, s.oracle.view)
		}
	}
}

func (s *storm) lieThroughout() {
	s.everyLiar()
	if s.deployed && s.oneIn(2) {
		pick(s.world, s.sabotage, s.misstate)(siegeLasts)
	}
	for range 1 + s.random.IntN(3) {
		switch s.random.IntN(6) {
		case 0:
			s.garbleFor(siegeLasts, s.liars)
		case 1:
			s.cut(siegeLasts, s.liars, pick(s.world, []*site{s.leader()}, s.sitesOf(node.Gateway), s.sitesOf(node.Executor)))
		default:
			s.tell(siegeLasts, s.liars)
		}
	}
}

func (s *storm) loseNode() {
	target, span := pick(s.world, s.seated(), s.seated(), s.victim()), s.ends-s.now
	s.trouble(span, target)
	switch s.random.IntN(4) {
	case 0:
		s.keepDown(span, target)
	case 1:
		s.freeze(span, target)
	case 2:
		s.set(fault.Setting{Kind: fault.Hang}, span, target)
	default:
		s.cut(span, []*site{target}, s.sites)
	}
}
