package timers

import (
	"slices"
	"testing"

	"ledgerline/internal/core/wire"
)

// The seats may report a timer well ahead of its deadline, and lease time alone ends it.
func TestATimerIsDecidedAtItsDeadlineAndNoSooner(t *testing.T) {
	deadlines := []uint64{1, 2, 499, 500, EarlyMillis}
	tally := New()
	for id, deadline := range deadlines {
		for seat := range wire.SeatCount {
			tally.Report(seat, []uint64{uint64(id), deadline}, 0)
		}
	}
	for leaseTime := range uint64(2 * EarlyMillis) {
		var want []uint64
		id := slices.Index(deadlines, leaseTime)
		if id >= 0 {
			want = []uint64{uint64(id), leaseTime}
		}
		got := tally.Decide(leaseTime, len(deadlines))
		if !slices.Equal(got, want) {
			t.Fatalf("at lease time %d it decided %v, want %v", leaseTime, got, want)
		}
	}
}

// A timer goes on firing while its decision waits in the seats' queue.
func TestATimerIsNotDecidedAgainBeforeItsDecisionIsExecuted(t *testing.T) {
	tally := New()
	fired := []uint64{7, 100}
	fireAndDecide := func() []uint64 {
		for seat := range wire.SeatCount {
			tally.Report(seat, fired, 100)
		}
		return tally.Decide(100, 10)
	}
	first := fireAndDecide()
	again := fireAndDecide()
	if !slices.Equal(first, fired) || again != nil {
		t.Fatalf("it decided %v, and then %v", first, again)
	}
	tally.Executed(first)
	if tally.young.size() > 0 {
		t.Errorf("it still holds %d timers", tally.young.size())
	}
}
