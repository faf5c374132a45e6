package fitness

import (
	"slices"

	"ledgerline/internal/core/node"
)

// Whatever keeps a monitor from running makes it miss ticks: stops, a quota, or a crowded machine. A slow link makes it wait for its
// peers. Its slowness is the sum, and it measures that itself, so no executor has a say (journal/a-slow-leader-gives-way.md).

const (
	// stallWindow is the time over which missed ticks are summed.
	stallWindow = 2 * node.Second
	// A request needs about so many trips over the leader's link.
	tripsPerRequest = 2
	// slowMargin is how much slower than another a monitor must be for that to be a defect.
	slowMargin = stallWindow / 4
	// A leader does more than a follower, and misses up to about so many times the ticks on processors that are as crowded.
	leadersShare = 8

	// A machine that is quick enough for a follower may be too slow for a leader. So one that was slow when it lost the lead is held
	// to that, for a time that grows by heldFactor if it recurs. The lead then settles even if none can bear it.
	firstHeldTicks = 15 * node.Second
	lastHeldTicks  = 3600 * node.Second
	heldFactor     = 4

	// LeastStall is the shortest delay that lease time does not make up for anyway.
	LeastStall = 2 * node.Tenth / 5
)

// stalls are this monitor's own.
type stalls struct {
	// now includes the ticks that it missed.
	now node.Ticks
	// recent are those that ended within stallWindow, oldest first.
	recent []stall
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

// record is how slow this monitor was when it last led, if that was a defect. Its times are those of stalls.
type record struct {
	// slowness has counted for heldFor from endedAt. While it leads, ongoing is its slowness if that is a defect, and otherwise 0.
	slowness, endedAt, heldFor, ongoing node.Ticks
}

// expect takes a monitor's slowness now, and returns what that would be if it led, as far as is known.
func (r *record) expect(slowness, now node.Ticks, leads bool) node.Ticks {
	if leads {
		return slowness
	}
	if r.ongoing > 0 {
		if now-r.endedAt > heldFactor*r.heldFor {
			r.heldFor = 0
		}
		*r = record{slowness: r.ongoing, endedAt: now, heldFor: min(max(heldFactor*r.heldFor, firstHeldTicks), lastHeldTicks)}
	}
	if now < r.endedAt+r.heldFor {
		return max(slowness, r.slowness)
	}
	return slowness
}

// overdue is how long the echo of a ping to a peer has been awaited, beyond the time between pings.
// A round trip would show a queue that keeps growing only much later.
func (t *Table) overdue(m *monitor) node.Ticks {
	return min(max(t.ticks-m.echoedTo-reviewTicks, 0), maxTrip)
}

// Relinked says that the link to a node came up or went down, so that the pings so far may be lost.
func (t *Table) Relinked(id string) {
	if m := t.of(id); m != nil {
		m.echoedTo = 0
	}
}

func (t *Table) slowness() node.Ticks {
	var waits []node.Ticks
	for i := range t.monitors {
		if m := &t.monitors[i]; m.echoedTo > 0 {
			waits = append(waits, t.overdue(m))
		}
	}
	slowness := t.stalls.missed()
	if needed := len(t.monitors) / 2; len(waits) >= needed {
		slices.Sort(waits)
		slowness += tripsPerRequest * waits[needed-1]
	}
	return slowness
}

// sharedSlowness is how much of a slow leader's slowness this follower would have in its place, to judge by the ticks that it misses too.
func (t *Table) sharedSlowness() node.Ticks {
	for _, m := range t.monitors {
		if leaders := node.Ticks(m.report.GetSlowness()); m.report.GetHeadway() != nil && leaders >= slowMargin {
			return min(leaders, leadersShare*t.stalls.missed())
		}
	}
	return 0
}

// IsSlow reports whether a monitor is much slower than another that can vote.
func (t *Table) IsSlow(id string) bool { return t.of(id).defects&SlowMachine != 0 }

// IsBackedUp reports whether a leader's link alone makes it slow twice over. Its offer of the lead would wait in the same queue.
func (t *Table) IsBackedUp(leader string) bool {
	l := t.of(leader)
	outdoes := func(m monitor) bool {
		return m.id != leader && m.votes() && tripsPerRequest*t.overdue(l)-node.Ticks(m.report.Slowness) >= 2*slowMargin
	}
	return l.echoedTo > 0 && slices.ContainsFunc(t.monitors, outdoes)
}

// Slowness is this monitor's, as it last told its peers.
func (t *Table) Slowness() node.Ticks { return node.Ticks(t.of(t.self).report.GetSlowness()) }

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
	if shared < LeastStall {
		return 0
	}
	return shared
}
