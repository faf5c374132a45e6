package live

import (
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/warm"
)

const (
	// spokes is the number of milliseconds in one turn of the wheel. A later timer is passed over until its turn.
	spokes = 1 << 16
	// firedRing is the head of the timers that have fired, oldest firing first.
	firedRing = spokes + 1

	pageTimers  = 1 << 12
	refireAfter = 500 * time.Millisecond
)

// timerID is a position in a wheel's slab. Zero is no timer.
type timerID uint32

type timerState byte

const (
	unused  timerState = iota
	waiting            // on the spoke of its deadline
	owed               // the same, though its own decision has ended it: it fires once, and nobody else refers to it
	fired              // on the ring of fired timers
)

type timer struct {
	variant.Timer
	firedAt        time.Duration
	previous, next timerID
	state          timerState
}

// Wheel holds the timers of §9. Arming or disarming takes constant time.
//
// The slab begins with the heads of circular lists: one for each spoke, and then the ring of fired timers.
// Once it has been restarted, no timer on a spoke has a deadline below hand.
type Wheel struct {
	// slab grows a page at a time, so that no round pays for copying it. Positions from size on have never been used.
	slab  [][]timer
	size  timerID
	spare []timerID
	hand  uint64
	// isTurning is false for a standby, whose timers are on no list until Restart.
	isTurning bool
}

func newWheel() Wheel {
	var w Wheel
	for w.size <= firedRing {
		w.grow()
	}
	return w
}

func (w *Wheel) at(id timerID) *timer { return &w.slab[id/pageTimers][id%pageTimers] }

func (w *Wheel) grow() timerID {
	if w.size%pageTimers == 0 {
		w.slab = append(w.slab, make([]timer, pageTimers))
	}
	w.size++
	return w.size - 1
}

func spokeOf(deadline uint64) timerID { return timerID(1 + deadline%spokes) }

// Restart forgets what has fired and what is owed, and puts overdue timers under the hand.
func (w *Wheel) Restart(leaseTime uint64) {
	w.isTurning = true
	w.hand = leaseTime
	for head := timerID(1); head <= firedRing; head++ {
		*w.at(head) = timer{previous: head, next: head}
	}
	for id := timerID(firedRing + 1); id < w.size; id++ {
		t := w.at(id)
		switch t.state {
		case owed:
			w.recycle(id)
		case waiting, fired:
			t.state = waiting
			w.link(id, spokeOf(max(t.Deadline, leaseTime)))
		}
	}
}

// Halt says that nothing will be fired before the next Restart.
func (w *Wheel) Halt() { w.isTurning = false }

func (w *Wheel) link(id, head timerID) {
	if !w.isTurning {
		return
	}
	last := w.at(head).previous
	w.at(id).previous = last
	w.at(id).next = head
	w.at(last).next = id
	w.at(head).previous = id
}

func (w *Wheel) unlink(id timerID) {
	if !w.isTurning {
		return
	}
	t := w.at(id)
	w.at(t.previous).next = t.next
	w.at(t.next).previous = t.previous
}

func (w *Wheel) recycle(id timerID) {
	w.at(id).state = unused
	w.spare = append(w.spare, id)
}

// move gives an owner's timer a deadline, where 0 is none, and returns the timer that it has afterwards.
func (w *Wheel) move(id timerID, owner, deadline uint64) timerID {
	if id != 0 && w.at(id).Deadline == deadline && w.at(id).state != owed {
		return id
	}
	if id != 0 && w.at(id).state != owed {
		w.unlink(id)
		w.recycle(id)
	}
	if deadline == 0 {
		return 0
	}
	if len(w.spare) == 0 {
		w.spare = append(w.spare, w.grow())
	}
	id = w.spare[len(w.spare)-1]
	w.spare = w.spare[:len(w.spare)-1]
	if len(w.spare) > 0 {
		warm.ObjectToWrite(w.at(w.spare[len(w.spare)-1]))
	}
	*w.at(id) = timer{Timer: variant.Timer{ID: owner, Deadline: deadline}, state: waiting}
	w.link(id, spokeOf(deadline))
	// The hand follows this executor's clock, which can run ahead of lease time.
	w.hand = min(w.hand, deadline)
	return id
}

// owe keeps a timer that has not fired, though its owner is about to let go of it.
func (w *Wheel) owe(id timerID) {
	if w.at(id).state == waiting {
		w.at(id).state = owed
	}
}

// Fire appends at most limit timers: those whose deadlines lease time has reached, and those that are to fire again.
func (w *Wheel) Fire(reached uint64, now time.Duration, limit int, dst []variant.Timer) []variant.Timer {
	full := len(dst) + limit
	for turned := 0; w.hand <= reached; turned++ {
		if turned == spokes {
			w.hand = reached + 1
			break
		}
		head := spokeOf(w.hand)
		for id := w.at(head).next; id != head; {
			next := w.at(id).next
			if w.at(id).Deadline <= reached {
				if len(dst) == full {
					return dst
				}
				dst = append(dst, w.fire(id, now))
			}
			id = next
		}
		w.hand++
	}
	for len(dst) < full {
		id := w.at(firedRing).next
		if id == firedRing || now-w.at(id).firedAt < refireAfter {
			break
		}
		dst = append(dst, w.fire(id, now))
	}
	return dst
}

func (w *Wheel) fire(id timerID, now time.Duration) variant.Timer {
	t := w.at(id)
	w.unlink(id)
	if t.state == owed {
		w.recycle(id)
		return t.Timer
	}
	t.state = fired
	t.firedAt = now
	w.link(id, firedRing)
	return t.Timer
}
