package rules

import (
	"slices"

	"ledgerline/meta"
)

// A numbering turns a feed's sequences into the cursors that readers see (§12).
// Under rules 5 it is all zeros, so that a cursor is its sequence.
type numbering struct {
	slot uint64
	// Each shift is added to the sequences from its gap on.
	formerGap, formerShift uint64
	gap, shift             uint64
}

func newNumbering(slot, first uint64) numbering {
	shift := slot * meta.SlotCursors
	return numbering{slot: slot, formerGap: first, formerShift: shift, gap: first, shift: shift}
}

func (n *numbering) cursorOf(sequence uint64) uint64 {
	if sequence < n.gap {
		return sequence + n.formerShift
	}
	return sequence + n.shift
}

// sequenceAt returns the sequence that a cursor names. One below a shift wraps to beyond every sequence.
func (w *watch) sequenceAt(position uint64) (sequence uint64, isNamed bool) {
	sequence = position - w.shift
	if max(w.first, w.gap) <= sequence && sequence <= w.next {
		return sequence, true
	}
	sequence = position - w.formerShift
	return sequence, max(w.first, w.formerGap) <= sequence && sequence <= w.gap
}

// jumpPast moves the cursor of the next event beyond any that the rounds lost before a leap can have given out.
func (w *watch) jumpPast(leap uint64) {
	lowest := w.slot*meta.SlotCursors + 4*leap
	if w.slot != 0 && w.cursorOf(w.next) < lowest {
		w.numbering = numbering{slot: w.slot, formerGap: w.gap, formerShift: w.shift, gap: w.next, shift: lowest - w.next}
	}
}

func (l *Ledger) countSlot(slot uint64, sign int32) {
	if slot != 0 && slot < uint64(len(l.slotUse)) {
		l.slotUse[slot] += sign
	}
}

// freeSlot returns the lowest. There is one whenever any caller is not out of watches.
func (l *Ledger) freeSlot() uint64 { return uint64(1 + slices.Index(l.slotUse[1:], 0)) }

// giveSlots converts the feeds that rules 5 left (§3).
func (t *task) giveSlots() {
	var slot uint64
	for _, key := range t.ledger.findWatches(func(w watch) bool { return w.slot == 0 }) {
		w := t.feedsOf(key.directory)[key.class]
		if t.isStale(w) {
			t.endFeed(key.directory, key.class)
			continue
		}
		slot++
		w.numbering = numbering{slot: slot, gap: w.next, shift: slot * meta.SlotCursors}
		t.ledger.setWatch(key.directory, key.class, w)
	}
}
