package monitor

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
)

func TestAGapGrowsWithTheWorkInHand(t *testing.T) {
	s := spacing{busy: gap{2 * time.Millisecond, 100}, rated: gap{4 * time.Millisecond, 500}, parts: 6}
	var unknown node.Turnaround
	const since = 100 * time.Microsecond
	for cost, want := range map[uint64]time.Duration{0: 0, 5: 0, 50: 900 * time.Microsecond, 100: 1900 * time.Microsecond, 300: 2900 * time.Microsecond, 1 << 62: 3900 * time.Microsecond} {
		if got := s.left(since, cost, unknown); got != want {
			t.Errorf("at a cost of %d, %v is left and not %v", cost, got, want)
		}
	}
	if s.left(0, 100, unknown) != 0 || s.left(-time.Hour, 100, unknown) != 0 {
		t.Error("a clock that stands still or goes back holds up a batch")
	}
}

func TestTheTimerIsForTheFirstGapThatRequestsWaitFor(t *testing.T) {
	m := &Monitor{leader: new(leader)}
	m.leader.holdBack(time.Microsecond, false)
	m.leader.holdBack(0, true)
	m.leader.holdBack(time.Millisecond, true)
	m.leader.holdBack(2*time.Millisecond, true)
	if wake := m.NextWake(); wake.FlushIn != time.Millisecond || wake.LateTicks != 0 {
		t.Errorf("the leader asks for %+v", wake)
	}
}

func TestTheBeatIsQuickOnlyWhileRoundsAreSettledQuickly(t *testing.T) {
	var times roundTimes
	var now time.Duration
	// gapAfter proposes a round each millisecond for a second, and each is settled so many later.
	gapAfter := func(lag uint64) time.Duration {
		for range 1000 {
			times.closedAt = append(times.closedAt, now)
			now += time.Millisecond
			times.settle(lag-1, now)
		}
		return (roundSpacing.left(1, roundSpacing.rated.cost, times.turnaround) + 1).Round(10 * time.Microsecond)
	}
	for _, c := range []struct {
		lag  uint64
		want time.Duration
	}{{8, time.Millisecond}, {16, 2 * time.Millisecond}, {1 << 40, roundSpacing.rated.length}, {8, time.Millisecond}} {
		if got := gapAfter(c.lag); got != c.want {
			t.Errorf("rounds that take %d ms are %v apart, and not %v", c.lag, got, c.want)
		}
		if len(times.closedAt) > maxTimedRounds {
			t.Errorf("the leader keeps the times of %d rounds", len(times.closedAt))
		}
	}
}
