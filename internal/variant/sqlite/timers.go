package sqlite

import (
	"time"

	"ledgerline/internal/variant"
)

const (
	// maxLeadMillis is how far the clock may run ahead of lease time.
	maxLeadMillis  = 1000
	repeatInterval = 500 * time.Millisecond
	// timersAhead is how far ahead the sweep expects timers.
	timersAhead = 8
)

// timers is an index of timers by deadline, and a sweep over it (spec §7). A
// timer is in the index until it first fires, and in repeats from then on.
type timers struct {
	all slab[timer]
	// index has the timers of each millisecond, in no order.
	index numberMap[[]slot]
	// sweep is at or below every deadline in the index.
	sweep   uint64
	repeats queue[repeat]

	// leaseTime is the latest round's, which was applied at roundAt.
	leaseTime uint64
	roundAt   time.Duration
}

type timer struct {
	variant.Timer
	position int32 // among those of its millisecond
	fired    bool
	decided  bool // its session or lease is gone, and it is owed one firing
}

// repeat is stale if its slot no longer holds its timer.
type repeat struct {
	variant.Timer
	slot slot
	due  time.Duration
}

func (t *timers) deadline(s slot) uint64 { return t.all.at(s).Deadline }

func (t *timers) arm(id, deadline uint64) slot {
	peers := t.index.at(deadline)
	s := t.all.add(timer{Timer: variant.Timer{ID: id, Deadline: deadline}, position: int32(len(*peers))})
	*peers = append(*peers, s)
	t.sweep = min(t.sweep, deadline)
	return s
}

// move gives a timer another deadline, and returns its new slot.
func (t *timers) move(s slot, deadline uint64) slot {
	old := t.all.at(s).Timer
	if old.Deadline == deadline {
		return s
	}
	t.cancel(s)
	return t.arm(old.ID, deadline)
}

func (t *timers) cancel(s slot) {
	if x := t.all.at(s); !x.fired {
		t.unindex(x)
	}
	t.all.remove(s)
}

// decide ends a timer as a decision does.
func (t *timers) decide(s slot) {
	if x := t.all.at(s); x.fired {
		t.all.remove(s)
	} else {
		x.decided = true
	}
}

// unindex gives a timer's position to the last of its millisecond.
func (t *timers) unindex(x *timer) {
	peers := t.index.at(x.Deadline)
	last := len(*peers) - 1
	if last == 0 {
		t.index.delete(x.Deadline)
		return
	}
	moved := (*peers)[last]
	(*peers)[x.position], t.all.at(moved).position = moved, x.position
	*peers = (*peers)[:last]
}

// fire appends at most limit timers that are due.
func (t *timers) fire(now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	horizon := t.leaseTime + uint64(min(max((now-t.roundAt).Milliseconds(), 0), maxLeadMillis))
	for ; limit > 0; limit-- {
		s := t.sweepTo(horizon)
		if s == 0 {
			break
		}
		x := t.all.at(s)
		t.unindex(x)
		dst = append(dst, x.Timer)
		if x.fired = true; x.decided {
			t.all.remove(s)
		} else {
			t.repeats.push(repeat{x.Timer, s, now + repeatInterval})
		}
	}
	for limit > 0 && t.repeats.peek() != nil && t.repeats.peek().due <= now {
		if r := t.repeats.pop(); t.all.at(r.slot).Timer == r.Timer {
			dst = append(dst, r.Timer)
			t.repeats.push(repeat{r.Timer, r.slot, now + repeatInterval})
			limit--
		}
	}
	return dst
}

// sweepTo returns a timer with the earliest deadline, if that is within horizon.
func (t *timers) sweepTo(horizon uint64) slot {
	for empty := 0; t.sweep <= horizon; empty++ {
		if due := t.index.get(t.sweep); len(due) > 0 {
			expect(t.all.at(due[max(len(due)-timersAhead, 0)]))
			return due[len(due)-1]
		}
		if t.sweep++; empty > t.index.count { // a long gap: searching is cheaper than stepping
			t.sweep = t.index.lowest()
		}
	}
	return 0
}
