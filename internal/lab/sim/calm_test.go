package sim

import (
	"errors"
	"testing"
	"time"
)

// A late cell and a stuck one have different causes, so the violation tells which it was.
func TestALateCellFailsAndIsToldFromAStuckOne(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		down   time.Duration
		isLate bool
	}{
		"late":  {recoveryLimit + time.Second, true},
		"stuck": {stuckAfter + time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := simulate(1, nil, func(w *world) {
				w.storm.kinds = []strike{{"none", func(*storm) {}}}
				w.storm.ends = 0
				w.runUntil(4 * time.Second)
				w.awaitCalm()
				// The fault begins as the storm is said to end, so it uses up the cell's time.
				w.storm.ends = w.now + c.down
				w.storm.keepDown(c.down, w.byID["g2"])
				w.storm.ends = w.now
				w.awaitCalm()
			})
			v, is := errors.AsType[*Violation](err)
			if !is || v.Rule != Recovers || v.OnlyLate != c.isLate {
				t.Errorf("got %v, want a cell that fails to recover as %s", err, name)
			}
		})
	}
}
