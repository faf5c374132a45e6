package store

import (
	"slices"
	"time"
)

// The wheel spreads the saving of changes evenly over time. Each branch has a slot, at random. One that changes waits
// there until the hand comes by, so what is overwritten within a lap never reaches the disk.
const (
	wheelSlots = 64
	// commitSlots is how often a commit is made, so the oldest mark lags by a lap and a quarter, or a little more.
	commitSlots = wheelSlots / 4
	// A lap takes lapTime, or less if it brings lapBytes of changes, which the host applies again after a crash.
	lapTime  = 40 * time.Second
	lapBytes = 384 << 20
)

type wheel struct {
	slots [wheelSlots][]*branch
	// laps is how far it has turned, as of turnedAt, and passed how many slots the hand has dealt with.
	laps     float64
	turnedAt time.Time
	passed   int
	lapBytes int
	// timer turns it while nothing is applied. It is nil when the wheel is at rest.
	timer *time.Timer
}

func newWheel(phase float64) wheel {
	return wheel{lapBytes: lapBytes, laps: phase, passed: int(phase * wheelSlots)}
}

func (w *wheel) add(b *branch) {
	if !b.isOnWheel {
		b.isOnWheel = true
		b.place = len(w.slots[b.slot])
		w.slots[b.slot] = append(w.slots[b.slot], b)
	}
}

func (w *wheel) remove(b *branch) {
	if !b.isOnWheel {
		return
	}
	b.isOnWheel = false
	slot := w.slots[b.slot]
	last := len(slot) - 1
	slot[b.place] = slot[last]
	slot[b.place].place = b.place
	w.slots[b.slot] = slices.Delete(slot, last, last+1)
}

// noteUnsaved is told that a branch has taken changes that came after a checkpoint.
func (t *Tree) noteUnsaved(b *branch, after uint64) {
	if !b.isUnsaved || after < b.savedThrough {
		b.savedThrough = after
	}
	b.isUnsaved = true
	t.wheel.add(b)
}

// turnWheel moves the hand for the time that has passed, or for so many bytes of changes if that is further.
func (t *Tree) turnWheel(changedBytes int) {
	w := &t.wheel
	now := t.now()
	if w.timer == nil {
		w.turnedAt = now
		w.timer = time.AfterFunc(lapTime/wheelSlots, t.tick)
	}
	w.laps += min(max(float64(now.Sub(w.turnedAt))/float64(lapTime), float64(changedBytes)/float64(w.lapBytes)), 1)
	w.turnedAt = now
	for w.passed < int(w.laps*wheelSlots) {
		w.passed++
		if w.passed%gatherSlots == 0 {
			t.gather()
		}
		waiting := w.slots[w.passed%wheelSlots]
		w.slots[w.passed%wheelSlots] = nil
		for _, b := range waiting {
			b.isOnWheel = false
			t.settle(b)
		}
		if w.passed%commitSlots == 0 {
			t.wantsCommit = true
		}
	}
	t.startSaving()
}

func (t *Tree) tick() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isCommitted || t.isClosing.Load() || t.failure != nil {
		t.wheel.timer = nil
		return
	}
	t.turnWheel(0)
	t.startDrainers()
	t.press()
	t.wheel.timer.Reset(lapTime / wheelSlots)
}

// settle chooses how a branch's changes are saved, now that its turn has come.
func (t *Tree) settle(b *branch) {
	switch {
	case b.draining || b.isDue:
		// The drain saves what it finds, and puts the branch back on the wheel for the rest.
	case t.isWorthDraining(b):
		t.makeDue(b)
	default:
		t.makeSpooled(b)
	}
}

// press tells the writer how near the store is to running out of memory, or its oldest mark to lagging too far.
func (t *Tree) press() {
	const toleratedLaps = 0.25
	limit := t.bufferLimit()
	share := float64(t.bufferedBytes-limit) / float64(limit/overflowParts+1)
	if len(t.due) > 0 {
		share = max(share, (t.wheel.laps-t.due[0].dueSince)/toleratedLaps)
	}
	if t.isSaving {
		share = max(share, (t.wheel.laps-t.savingSince)/toleratedLaps)
	}
	if t.waiters > 0 {
		share = 1
	} else if t.closed {
		share = 0
	}
	t.writer.Press(min(max(share, 0), 1))
}

// noteWaiter is told under mu that a call begins to wait for the disk, or with -1 that it has ended.
func (t *Tree) noteWaiter(sign int) {
	t.waiters += sign
	t.press()
}
