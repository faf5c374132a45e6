package bolt

import (
	"time"

	"ledgerline/internal/variant"
)

const (
	maxLeadMillis  = 1000 // how far ahead of lease time a timer may fire
	repeatInterval = 500 * time.Millisecond
)

// timerID is a timer's index in timers.slots.
type timerID uint32

// noTimer is a slot that is never used.
const noTimer timerID = 0

type timerState uint8

const (
	waiting   timerState = iota // it has not fired
	owed                        // it has not fired, but a decision has ended it
	repeating                   // it has fired
)

// A timerSlot is a timer. That of a lease has the rest of the lease too, so that
// one wait for memory brings both.
type timerSlot struct {
	variant.Timer
	lease
	position uint32 // in its heap
	state    timerState
}

// timers holds a timer for every session and lease. Each slot in use is in one
// of the two heaps, and knows where, so a timer that ends leaves nothing behind.
type timers struct {
	slots paged[timerSlot]
	free  []timerID

	unfired timerHeap // by deadline
	fired   timerHeap // by when to fire again, on the executor's clock

	leaseTime uint64        // of the latest round
	appliedAt time.Duration // when that was applied
}

func (t *timers) init(leaseTime uint64, now time.Duration) {
	t.unfired, t.fired = newTimerHeap(&t.slots), newTimerHeap(&t.slots)
	t.slots.grow()
	t.observe(leaseTime, now)
}

func (t *timers) observe(leaseTime uint64, now time.Duration) {
	t.leaseTime, t.appliedAt = leaseTime, now
}

func (t *timers) slot(id timerID) *timerSlot { return t.slots.at(int(id)) }

func (t *timers) arm(timer variant.Timer, l lease) (id timerID) {
	if n := len(t.free); n > 0 {
		id, t.free = t.free[n-1], t.free[:n-1]
	} else {
		id = timerID(t.slots.grow())
	}
	*t.slot(id) = timerSlot{Timer: timer, lease: l}
	t.unfired.push(heapItem{due: timer.Deadline, id: id})
	return id
}

// move gives a timer a deadline. If that is a new one, it has yet to fire.
func (t *timers) move(id timerID, deadline uint64) {
	if s := t.slot(id); s.Deadline != deadline {
		t.unlink(s)
		s.Deadline, s.state = deadline, waiting
		t.unfired.push(heapItem{due: deadline, id: id})
	}
}

func (t *timers) cancel(id timerID) {
	t.unlink(t.slot(id))
	t.free = append(t.free, id)
}

// decided ends a timer, but lets it fire once if it never has.
func (t *timers) decided(id timerID) {
	if s := t.slot(id); s.state == waiting {
		s.state = owed
	} else {
		t.cancel(id)
	}
}

func (t *timers) unlink(s *timerSlot) {
	if s.state == repeating {
		t.fired.remove(int(s.position))
	} else {
		t.unfired.remove(int(s.position))
	}
}

// fire appends at most limit timers that are due, first firings before repeats.
func (t *timers) fire(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	elapsedMillis := uint64(max(now-t.appliedAt, 0).Milliseconds())
	horizon := t.leaseTime + min(elapsedMillis, maxLeadMillis)
	for ; limit > 0; limit-- {
		id, ok := t.unfired.popDue(horizon)
		if !ok {
			if id, ok = t.fired.popDue(uint64(now)); !ok {
				break
			}
		}
		s := t.slot(id)
		dst = append(dst, s.Timer)
		if s.state == owed {
			t.free = append(t.free, id)
		} else {
			s.state = repeating
			t.fired.push(heapItem{due: uint64(now + repeatInterval), id: id})
		}
	}
	return dst
}
