package pebble

import "math"

// The wheel's levels have slots of 1 ms, 256 ms and 33 s. A level spans four
// slots of the next, which is what lets a coarse slot be opened two slots early.
var wheelLevels = [...]wheelLevel{
	{first: firstSlotList, slots: 1024, shift: 0},
	{first: firstSlotList + 1024, slots: 512, shift: 8},
	{first: firstSlotList + 1024 + 512, slots: 256, shift: 15},
}

// The lists of timers. Each slot of the wheel is one, after these.
const (
	listDue      timerRef = iota // from slots that the cursor has passed
	listSettling                 // from opened coarse slots, bound for finer ones
	listRepeats
	firstSlotList
	listCount = firstSlotList + 1024 + 512 + 256
)

const (
	openAheadSlots = 2
	// settleBatch bounds the timers moved in a turn, while none of them is urgent.
	settleBatch = 4096
	// leapMillis is the longest turn that is made tick by tick.
	leapMillis = 1 << 16
)

type wheelLevel struct {
	first timerRef
	slots uint64
	shift uint
}

func (l wheelLevel) spanMillis() uint64 { return l.slots << l.shift }

func (l wheelLevel) slot(millis uint64) timerRef {
	return l.first + timerRef(millis>>l.shift&(l.slots-1))
}

// wheel is a hierarchical timing wheel over lease time. Cascading a coarse slot
// at the last moment would be one long pause, so it is opened early and its timers
// settle a batch at a time.
//
// A timer may reach the due list too soon, and is then placed again, but never
// too late. So the cursor may also turn back, as it does when a round shows that
// the executor's clock ran ahead.
type wheel struct {
	timerLists
	cursor   uint64
	settleBy uint64 // no settling timer is due before this
}

func (w *wheel) init(leaseTime uint64) {
	w.timerLists.init(listCount)
	w.cursor, w.settleBy = leaseTime, math.MaxUint64
}

func (w *wheel) place(r timerRef) {
	deadline := w.at(r).Deadline
	if deadline <= w.cursor {
		w.push(listDue, r)
		return
	}
	level := 0
	for level < len(wheelLevels)-1 && deadline-w.cursor >= wheelLevels[level].spanMillis() {
		level++
	}
	w.push(wheelLevels[level].slot(deadline), r)
}

func (w *wheel) turnTo(millis uint64) {
	if millis > w.cursor+leapMillis {
		for list := firstSlotList; list < listCount; list++ {
			w.splice(listSettling, list)
		}
		w.cursor, w.settleBy = millis, 0
	}
	for w.cursor < millis {
		w.tick()
	}
	w.cursor = millis
	w.settle()
}

func (w *wheel) tick() {
	w.cursor++
	w.splice(listDue, wheelLevels[0].slot(w.cursor))
	for _, level := range wheelLevels[1:] {
		if w.cursor&(1<<level.shift-1) != 0 {
			break
		}
		opened := w.cursor + openAheadSlots<<level.shift
		w.splice(listSettling, level.slot(opened))
		w.settleBy = min(w.settleBy, opened)
	}
}

func (w *wheel) settle() {
	for moved := 0; moved < settleBatch || w.cursor >= w.settleBy; moved++ {
		r, ok := w.first(listSettling)
		if !ok {
			w.settleBy = math.MaxUint64
			return
		}
		w.unlink(r)
		w.place(r)
	}
}

// firstDue returns a timer whose deadline the cursor has reached, if any.
func (w *wheel) firstDue() (timerRef, bool) {
	for {
		r, ok := w.first(listDue)
		if !ok || w.at(r).Deadline <= w.cursor {
			return r, ok
		}
		w.unlink(r)
		w.place(r)
	}
}
