package timeout

import (
	"testing"

	"ledgerline/internal/core/node"
)

func TestTheTimeoutIsShortOnlyInASettledTermWithoutDelays(t *testing.T) {
	var timeout Timeout
	pass := func(ticks node.Ticks, term uint64, led bool) {
		for range ticks {
			timeout.Tick(term, led)
		}
	}
	expect := func(when string, election, want node.Ticks) {
		t.Helper()
		if got := timeout.Ticks(election); got != want {
			t.Errorf("%s, the timeout is %v, not %v", when, got.Duration(), want.Duration())
		}
	}
	pass(2*Probation, 1, false)
	expect("without a leader", 0, Most)
	timeout.Note(node.Tenth)
	pass(Probation, 1, true)
	expect("in a settled term", 0, Least)
	expect("at a distance", node.Tenth, slack+node.Tenth)
	timeout.Note(3 * node.Second)
	expect("after a fault", 0, Least)
	timeout.Note(node.Tenth)
	pass(period, 1, true)
	expect("after a stall", 0, slack+2*node.Tenth)
	timeout.Note(3 * node.Tenth)
	expect("after a long stall", 0, Most)
	pass(2*period, 1, true)
	expect("once those are forgotten", 0, Least)
	pass(Probation-1, 2, true)
	expect("in a new term", 0, Most)
	pass(1, 3, true)
	timeout.NoteFalseAlarm(node.Tenth)
	pass(Probation, 3, true)
	expect("after a needless election", 0, slack+2*node.Tenth)
}
