package rules

import (
	"slices"

	"ledgerline/meta"
)

// A numbering turns a feed's sequences into the cursors that readers see (§12).
type numbering struct {
	slot           uint64
	latest, former stretch
	// older has the stretches before those as the record does, so that rows can be compared.
	older string
}

// A stretch is the sequences from its gap through that of the next newer one. Its shift is added to them.
type stretch struct{ gap, shift uint64 }

func (d *decoder) stretch() stretch { return stretch{d.uint(), d.uint()} }

func (e encoder) stretch(s stretch) encoder { return e.uint(s.gap).uint(s.shift) }

func newNumbering(slot, first uint64) numbering {
	only := stretch{gap: first, shift: slot * meta.SlotCursors}
	return numbering{slot: slot, latest: only, former: only}
}

// stretches yields them all, the newest first.
func (n *numbering) stretches(yield func(stretch) bool) {
	if !yield(n.latest) || !yield(n.former) {
		return
	}
	for d := (decoder{[]byte(n.older)}); len(d.rest) > 0; {
		if !yield(d.stretch()) {
			return
		}
	}
}

func (n *numbering) cursorOf(sequence uint64) uint64 {
	var shift uint64
	for s := range n.stretches {
		shift = s.shift
		if s.gap <= sequence {
			break
		}
	}
	return sequence + shift
}

// sequenceAt returns the sequence that a cursor names. One below a shift wraps to beyond every sequence.
func (w *watch) sequenceAt(position uint64) (sequence uint64, isNamed bool) {
	end := w.next
	for s := range w.stretches {
		sequence = position - s.shift
		if max(w.first, s.gap) <= sequence && sequence <= end {
			return sequence, true
		}
		end = s.gap
	}
	return 0, false
}

// jump moves the cursor of a feed's next event beyond any that the rounds lost before a leap can have given out.
func (t *task) jump(w *watch) {
	lowest := w.slot*meta.SlotCursors + 4*t.globals.leap
	if w.cursorOf(w.next) >= lowest {
		return
	}
	w.older = w.olderAfterJump()
	w.former = w.latest
	w.latest = stretch{gap: w.next, shift: lowest - w.next}
}

// olderAfterJump returns the stretches before the latest in which a cursor can still name a sequence.
func (w *watch) olderAfterJump() string {
	var kept encoder
	end := w.next
	position := 0
	for s := range w.stretches {
		if position > 0 && position <= meta.OlderStretches && end >= w.first {
			kept = kept.stretch(s)
		}
		end = s.gap
		position++
	}
	return string(kept)
}

func (l *Ledger) countSlot(slot uint64, sign int32) {
	if slot != 0 && slot < uint64(len(l.slotUse)) {
		l.slotUse[slot] += sign
	}
}

// freeSlot returns the lowest. There is one whenever any caller is not out of watches.
func (l *Ledger) freeSlot() uint64 { return uint64(1 + slices.Index(l.slotUse[1:], 0)) }
