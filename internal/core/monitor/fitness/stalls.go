package fitness

import (
	"slices"

	"ledgerline/internal/core/node"
)

// Whatever keeps a monitor from running makes it miss ticks: stops, a quota, or a crowded machine. Each
// counts its own, so no executor has a say (journal/a-slow-leader-gives-way.md).

const (
	// stallWindow is the time over which missed ticks are summed.
	stallWindow = 2 * node.Second
	// slowMargin is how many more than another a monitor must miss to be slow.
	slowMargin = stallWindow / 4
	// leastStall is the shortest delay that lease time does not make up for anyway.
	leastStall = 2 * node.Tenth / 5

	// A machine that is quick enough for a follower may be too slow for a leader. So a monitor that gave way is held to what it
	// missed as the leader, for a time that grows by heldFactor if that recurs. The lead then settles even if none can bear it.
	firstHeldTicks = 15 * node.Second
	lastHeldTicks  = 3600 * node.Second
	heldFactor     = 4
)

// stalls are this monitor's own. Their times include the ticks that it missed.
type stalls struct {
	now node.Ticks
	// recent are those that ended within stallWindow, oldest first.
	recent []stall
	// It last gave way at gaveWayAt, having missed asLeader. It is held to that for heldFor.
	gaveWayAt, asLeader, heldFor node.Ticks
}

type stall struct {
	began, ended node.Ticks
	// tick is the number of the one that followed it, among those that were not missed.
	tick node.Ticks
}

func (s *stalls) tick(number, missed node.Ticks) {
	if missed > 0 {
		s.recent = append(s.recent, stall{s.now, s.now + missed, number})
	}
	s.now += missed + 1
	s.recent = slices.DeleteFunc(s.recent, func(old stall) bool { return old.ended <= s.now-stallWindow })
}

// missed leaves out the longest stall, since one pause says nothing of what will follow.
func (s *stalls) missed() node.Ticks {
	var sum, longest node.Ticks
	for _, one := range s.recent {
		length := one.ended - max(one.began, s.now-stallWindow)
		sum += length
		longest = max(longest, length)
	}
	return sum - longest
}

// expected is what this monitor would miss as the leader, as far as is known.
func (s *stalls) expected(leads bool) node.Ticks {
	if leads || s.now >= s.gaveWayAt+s.heldFor {
		return s.missed()
	}
	return max(s.missed(), s.asLeader)
}

// GiveWay says that this monitor offers the lead to another.
func (t *Table) GiveWay() {
	s := &t.stalls
	if !t.IsSlow(t.self) {
		return
	}
	if s.now-s.gaveWayAt > heldFactor*s.heldFor {
		s.heldFor = 0
	}
	s.heldFor = min(max(heldFactor*s.heldFor, firstHeldTicks), lastHeldTicks)
	s.gaveWayAt, s.asLeader = s.now, s.missed()
}

// IsSlow reports whether a monitor misses many more ticks than another that can vote.
func (t *Table) IsSlow(id string) bool { return t.of(id).defects&SlowMachine != 0 }

// MissedIn returns how many ticks this monitor has lately missed since the one that it had so many before the latest.
func (t *Table) MissedIn(ticks node.Ticks) (missed node.Ticks) {
	for _, one := range t.stalls.recent {
		if one.tick > t.ticks-ticks {
			missed += one.ended - one.began
		}
	}
	return missed
}

// SharedDelay is the longest delay that both this monitor and another have lately seen, so that no single clock has made it up.
// It is 0 unless that is a stall, and more than a busy machine's usual delay.
func (t *Table) SharedDelay() node.Ticks {
	var others int64
	for _, m := range t.monitors {
		if m.id != t.self {
			others = max(others, m.report.GetDelay())
		}
	}
	shared := node.Ticks(min(others, t.of(t.self).report.GetDelay()))
	if shared < leastStall {
		return 0
	}
	return shared
}

// MissedShare is the part of its recent ticks that this monitor has missed.
func (t *Table) MissedShare() float64 { return float64(t.stalls.missed()) / float64(stallWindow) }
