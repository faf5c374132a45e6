//go:build known

package monitor_test

import (
	"slices"
	"testing"
)

// The operator's folder was stale, so the recovery's layout has a lower serial than one that an absent warden knows.
func TestAWardenThatMissedARecoveryBringsNoLayoutBack(t *testing.T) {
	c := newCellOfSerial(t, 3)
	c.offer(5, "dead")
	c.offer(3, "new")
	if slices.Contains(c.recordedSerials(), 5) {
		t.Error("the recovered cell went back to the machines that it had lost")
	}
}
