package backup

import (
	"strings"
	"testing"
)

func TestAnImportMarksItsLeap(t *testing.T) {
	cell := soundState()
	// The second import is of a backup that has a leap already.
	for range 2 {
		_, restored := importOf(t, testJob(t), []state{cell})
		cell = restored[0]
		globals := &decoder{left: []byte(cell["g"])}
		base := globals.uint()
		skipNumbers(globals, 6)
		leap := globals.uint()
		if leap != base || !globals.done() {
			t.Fatalf("the globals are % x, and should end with the base", cell["g"])
		}
		report := cell.check(t)
		if report.Problems > 0 {
			t.Fatal(strings.Join(report.Listed, "\n"))
		}
	}
	for _, leap := range []uint64{0, 1001} {
		cell["g"] = numbers(1000, 0, 0, 0, 0, 0, 0, leap)
		if cell.check(t).Problems == 0 {
			t.Errorf("a leap of %d passes, with a base of 1000", leap)
		}
	}
}
