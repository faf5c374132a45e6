//go:build known

package lsm

import (
	"testing"
	"time"
)

// KN37: see journal/bugs/KN37-the-first-listing-after-many-deletions.md.
func TestTheFirstListingAfterManyDeletionsIsBounded(t *testing.T) {
	const numbers, mostReads = 99_999, 12
	seat, standby := newChurn(t), newChurn(t)
	standby.machine.Stop()
	follow := func() {
		standby.check(standby.store.Apply(seat.rounds, seat.unstored[0].changes.Sorted()))
		seat.storeAllBut(0)
	}
	seat.set(0, numbers, true)
	follow()
	standby.check(standby.store.Flush())
	seat.set(0, numbers-1, false)
	follow()

	var err error
	standby.machine, err = standby.store.Start(0, 0)
	standby.check(err)
	standby.rounds, standby.names = seat.rounds, seat.names
	standby.set(0, 0, true)
	before, began := standby.reader.Reads(), time.Now()
	standby.expectPage(standby.unstored[0], "", 1)
	if reads := standby.reader.Reads() - before; reads > mostReads {
		t.Errorf("the first page took %d reads, and %v", reads, time.Since(began))
	}
	standby.storeAllBut(0)
}
