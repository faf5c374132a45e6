package timers

import (
	"slices"
	"testing"

	"ledgerline/internal/core/wire"
)

// The seats may report a timer well ahead of its deadline, and lease time alone ends it.
func TestATimerIsDecidedAtItsDeadlineAndNoSooner(t *testing.T) {
	deadlines := []uint64{1, 2, 499, 500, EarlyMillis}
	tally := New(0)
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
		got := tally.Decide(leaseTime+1, leaseTime, len(deadlines))
		if !slices.Equal(got, want) {
			t.Fatalf("at lease time %d it decided %v, want %v", leaseTime, got, want)
		}
	}
}

func TestADebtEndsOnlyWithTheReportOrAnotherSeatsWord(t *testing.T) {
	const round, deadline = 9, 5 * EarlyMillis
	fired := []uint64{7, deadline}
	for debtor := range wire.SeatCount {
		peer := (debtor + 1) % wire.SeatCount
		for name, c := range map[string]struct {
			then func(*Tally)
			owed uint64
		}{
			"it reports the timer":           {func(t *Tally) { t.Report(debtor, fired, deadline) }, 0},
			"a peer finds it void":           {func(t *Tally) { t.Void(peer, fired) }, 0},
			"it calls it void itself":        {func(t *Tally) { t.Void(debtor, fired) }, round},
			"it reports another timer":       {func(t *Tally) { t.Report(debtor, []uint64{8, deadline}, deadline) }, round},
			"a peer reports the timer again": {func(t *Tally) { t.Report(peer, fired, deadline) }, round},
			"a peer finds another one void":  {func(t *Tally) { t.Void(peer, []uint64{7, deadline - 1}) }, round},
		} {
			tally := New(0)
			tally.Report(peer, fired, deadline)
			tally.Report((peer+1)%wire.SeatCount, fired, deadline)
			tally.Decide(round, deadline, 1)
			c.then(tally)
			if tally.OldestDebt(debtor) != c.owed {
				t.Errorf("seat %d, once %s, owes for round %d, want %d", debtor, name, tally.OldestDebt(debtor), c.owed)
			}
		}
	}
}
