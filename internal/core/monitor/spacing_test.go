package monitor

import (
	"testing"
	"time"
)

func TestAGapGrowsWithTheWorkInHand(t *testing.T) {
	s := spacing{busy: gap{2 * time.Millisecond, 100}, rated: gap{4 * time.Millisecond, 500}}
	const since = 100 * time.Microsecond
	for cost, want := range map[uint64]time.Duration{0: 0, 5: 0, 50: 900 * time.Microsecond, 100: 1900 * time.Microsecond, 300: 2900 * time.Microsecond, 1 << 62: 3900 * time.Microsecond} {
		if got := s.left(since, cost); got != want {
			t.Errorf("at a cost of %d, %v is left and not %v", cost, got, want)
		}
	}
	if s.left(0, 100) != 0 || s.left(-time.Hour, 100) != 0 {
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
