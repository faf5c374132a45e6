//go:build known

package clock

import (
	"testing"
	"time"
)

// A vault's file settles once the stamp has passed its last change by the settling time. So between any
// two rounds the stamp must gain no more on true time than the grace, which is all that leases are allowed.
func TestAStallOfTheLeaderSettlesNoFileEarly(t *testing.T) {
	const stall = 400 * time.Millisecond
	w := newWorld(3, 0, sound, 1)
	for range 100 {
		w.pass(beat{length: tick})
	}
	// A write is dated as the leader comes back, before its first tick. The probe that waited tells of a long round trip.
	w.now += stall
	changedAt, since := w.now, w.lease()
	for range 10 {
		for monitor := range 3 {
			w.clock.Read(monitor, w.serial, Reading{Monotonic: w.now, Wall: epoch + int64(w.now)})
		}
		w.serial = w.clock.Tick(true, stall)
		w.now += tick
	}
	if gain := (w.lease() - since) - (w.now - changedAt); gain > grace {
		t.Errorf("a file would settle %v early", gain)
	}
}
