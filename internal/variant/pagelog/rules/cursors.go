package rules

import (
	"slices"

	"ledgerline/meta"
)

// numbering gives cursors to a feed's sequences from gap on, by adding shift. It is a stretch of §12.
type numbering struct{ gap, shift uint64 }

// numberings yields each with its last sequence, the latest first.
func (w *watch) numberings(yield func(n numbering, end uint64) bool) {
	if !yield(w.current, w.next) || !yield(w.former, w.current.gap) {
		return
	}
	end := w.former.gap
	for _, n := range w.older {
		if !yield(n, end) {
			return
		}
		end = n.gap
	}
}

func (w *watch) cursorOf(sequence uint64) (cursor uint64) {
	for n := range w.numberings {
		cursor = sequence + n.shift
		if n.gap <= sequence {
			break
		}
	}
	return cursor
}

// sequenceOf returns the sequence that a cursor names, if any. One that is below a shift wraps to far above the feed's next.
func (w *watch) sequenceOf(cursor uint64) (sequence uint64, ok bool) {
	for n, end := range w.numberings {
		sequence = cursor - n.shift
		if max(w.first, n.gap) <= sequence && sequence <= end {
			return sequence, true
		}
	}
	return 0, false
}

// jumpPast keeps the next event from a cursor that a round which was lost before the leap may have given out.
// It keeps at most OlderStretches older numberings, of those that still name a sequence.
func (w *watch) jumpPast(leap uint64) {
	lowest := w.slot*meta.SlotCursors + 4*leap
	if w.cursorOf(w.next) >= lowest {
		return
	}
	var naming []numbering
	for n, end := range w.numberings {
		if end >= w.first && len(naming) <= meta.OlderStretches {
			naming = append(naming, n)
		}
	}
	w.current, w.former, w.older = numbering{w.next, lowest - w.next}, naming[0], naming[1:]
}

// slotSet says which slots are taken, from slot 1 on. A feed is made only while there are fewer than MaxWatches, so no higher slot is ever the lowest that is free.
type slotSet [meta.MaxWatches]bool

func (s *slotSet) set(slot uint64, taken bool) {
	if slot-1 < uint64(len(s)) {
		s[slot-1] = taken
	}
}

func (s *slotSet) lowestFree() uint64 { return uint64(slices.Index(s[:], false) + 1) }
