package pebble

import (
	"time"

	"ledgerline/internal/variant"
)

const (
	// maxLeadMillis is how far the executor's own clock may run ahead of lease time.
	maxLeadMillis = 1000
	repeatPeriod  = 500 * time.Millisecond
)

// timers fires the timers of §7. One that has yet to fire waits in the wheel,
// which runs on lease time. One that has fired waits in the list of repeats,
// which runs on the executor's own clock.
type timers struct {
	wheel
	leaseTime uint64        // of the latest round
	appliedAt time.Duration // when that round was applied
}

func (t *timers) init(leaseTime uint64, now time.Duration) {
	t.wheel.init(leaseTime)
	t.setClock(leaseTime, now)
}

func (t *timers) setClock(leaseTime uint64, now time.Duration) {
	t.leaseTime, t.appliedAt = leaseTime, now
}

func (t *timers) arm(id, deadline uint64) timerRef {
	r := t.allocate()
	*t.at(r) = timer{Timer: variant.Timer{ID: id, Deadline: deadline}}
	t.place(r)
	return r
}

// move gives a timer a deadline. If that is a new one, the timer starts afresh.
func (t *timers) move(r timerRef, deadline uint64) {
	if n := t.at(r); n.Deadline != deadline {
		t.unlink(r)
		n.Deadline, n.hasFired = deadline, false
		t.place(r)
	}
}

func (t *timers) cancel(r timerRef) {
	t.unlink(r)
	t.free(r)
}

// decide ends a timer by a decision. If it has never fired, it still does, once.
func (t *timers) decide(r timerRef) {
	if n := t.at(r); n.hasFired {
		t.cancel(r)
	} else {
		n.decided = true
	}
}

func (t *timers) fired(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	elapsedMillis := min(max((now-t.appliedAt).Milliseconds(), 0), maxLeadMillis)
	t.turnTo(t.leaseTime + uint64(elapsedMillis))
	for ; limit > 0; limit-- {
		r, ok := t.firstDue()
		if !ok {
			if r, ok = t.first(listRepeats); !ok || t.at(r).repeatAt > now {
				break
			}
		}
		n := t.at(r)
		dst = append(dst, n.Timer)
		t.unlink(r)
		if n.decided {
			t.free(r)
		} else {
			n.hasFired, n.repeatAt = true, now+repeatPeriod
			t.push(listRepeats, r)
		}
	}
	return dst
}
