package timers

import "testing"

func TestAVariantThatChangesSeatsCannotSecondItself(t *testing.T) {
	fired := []uint64{7, 100}
	tally := New()
	tally.Report(0, fired, 100)
	tally.Reseat()
	tally.Report(1, fired, 100)
	if tally.Due(100) {
		t.Fatal("a report from before the change of seats still counted")
	}
	tally.Report(2, fired, 100)
	if !tally.Due(100) {
		t.Fatal("two reports since the change did not count")
	}
}
