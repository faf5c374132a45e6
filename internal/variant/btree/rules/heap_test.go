package rules

import (
	"math/rand/v2"
	"testing"

	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

func TestAnAgendaGivesEachTimerOnceAndInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	a := agenda{bins: map[uint64]*heap{}}
	want := map[variant.Timer]bool{}
	for now := uint64(0); now < 3000; now += 7 {
		for range random.IntN(50) {
			timer := variant.Timer{ID: random.Uint64(), Deadline: now + random.Uint64N(1000)}
			a.push(timer)
			want[timer] = true
		}
		for i := 0; i < 40 && now%3 == 0 && a.count > 0; i++ {
			a.sweep(func(timer variant.Timer) bool {
				if timer.ID%2 == 0 {
					delete(want, timer)
				}
				return want[timer]
			})
		}
		var latest uint64
		for isFull := true; isFull; {
			due := a.takeDue(make([]variant.Timer, 0, 5), now)
			isFull = len(due) == cap(due)
			for _, timer := range due {
				if !want[timer] || timer.Deadline > now || timer.Deadline < latest {
					t.Fatalf("at %d it gives %v, after a deadline of %d", now, timer, latest)
				}
				latest = timer.Deadline
				delete(want, timer)
			}
		}
		for timer := range want {
			if timer.Deadline <= now {
				t.Fatalf("at %d it keeps %v", now, timer)
			}
		}
		if a.count != len(want) {
			t.Fatalf("at %d it counts %d timers, want %d", now, a.count, len(want))
		}
	}
}

func TestAStandbyDropsEndedTimersAndKeepsTheOthers(t *testing.T) {
	const leases, ended = 1000, 10 * binMillis
	l := NewLedger()
	for number := uint64(1); number <= leases; number++ {
		l.setLease(number, lease{inode: number, session: 1, mode: meta.Shared, deadline: number})
	}
	for number := uint64(1); number < ended; number++ {
		l.setLease(number, lease{})
	}
	l.timers.dropLapsed()
	left := l.timers.waiting.takeDue(make([]variant.Timer, 0, leases), leases)
	if len(left) != leases-ended+1 || left[0].ID != ended {
		t.Errorf("%d timers are left, from %v on", len(left), left[:min(len(left), 1)])
	}
}
