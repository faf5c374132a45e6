package process

import (
	"testing"
	"time"

	"ledgerline/internal/core/node"
)

func TestOnlyTheTicksOfANapAreMadeUp(t *testing.T) {
	for name, c := range map[string]struct {
		nap, passed, slept, missed node.Ticks
		due                        bool
	}{
		"no tick has passed":    {},
		"awake":                 {passed: 1, due: true},
		"a stall":               {passed: 60, due: true, missed: 59},
		"woken early":           {nap: 9, passed: 4, slept: 4},
		"woken by its timer":    {nap: 9, passed: 10, slept: 9, due: true},
		"a stall while it naps": {nap: 9, passed: 60, slept: 9, due: true, missed: 50},
	} {
		s := schedule{ticked: 100}
		if at, want := s.next(node.Wake{LateTicks: c.nap}, 100*node.Tick), (101 + c.nap).Duration(); at != want {
			t.Errorf("%s: the timer is set for %v, not %v", name, at, want)
		}
		slept, due := s.advance((100 + c.passed).Duration() + time.Millisecond)
		if slept != c.slept || due != c.due || s.missed != c.missed {
			t.Errorf("%s: %d ticks slept, %d missed, one due: %v", name, slept, s.missed, due)
		}
	}
}

func TestAFlushThatIsAskedForPutsOffNoTick(t *testing.T) {
	var s schedule
	if at := s.next(node.Wake{FlushIn: time.Millisecond}, 2*time.Millisecond); at != 3*time.Millisecond {
		t.Errorf("the timer is set for %v", at)
	}
	if at := s.next(node.Wake{FlushIn: time.Second}, 2*time.Millisecond); at != node.Tick {
		t.Errorf("the timer is set for %v", at)
	}
}
