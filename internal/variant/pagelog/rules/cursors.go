package rules

import (
	"slices"

	"ledgerline/meta"
)

// numbering gives cursors to a feed's sequences from gap on, by adding shift (§12).
type numbering struct{ gap, shift uint64 }

func (w *watch) cursorOf(sequence uint64) uint64 {
	if sequence < w.current.gap {
		return sequence + w.former.shift
	}
	return sequence + w.current.shift
}

// sequenceOf returns the sequence that a cursor names, if any. One that is below a shift wraps to far above the feed's next.
func (w *watch) sequenceOf(cursor uint64) (sequence uint64, ok bool) {
	sequence = cursor - w.current.shift
	if max(w.first, w.current.gap) <= sequence && sequence <= w.next {
		return sequence, true
	}
	sequence = cursor - w.former.shift
	return sequence, max(w.first, w.former.gap) <= sequence && sequence <= w.current.gap
}

// jumpPast keeps the next event from a cursor that a round which was lost before the leap may have given out.
func (w *watch) jumpPast(leap uint64) {
	lowest := w.slot*meta.SlotCursors + 4*leap
	if w.slot != 0 && w.cursorOf(w.next) < lowest {
		w.former = w.current
		w.current = numbering{w.next, lowest - w.next}
	}
}

// slotSet says which slots are taken, from slot 1 on. A feed is made only while there are fewer than MaxWatches, so no higher slot is ever the lowest that is free.
type slotSet [meta.MaxWatches]bool

func (s *slotSet) set(slot uint64, taken bool) {
	if slot != 0 && slot <= uint64(len(s)) {
		s[slot-1] = taken
	}
}

func (s *slotSet) lowestFree() uint64 { return uint64(slices.Index(s[:], false) + 1) }

func (w *writer) giveSlot(feed *watch, slot uint64) {
	feed.slot = slot
	feed.current = numbering{feed.next, slot * meta.SlotCursors}
	w.slots.set(slot, true)
}

// giveSlots converts the watch records of version 5 (§3). Either all are such, or none is.
func (w *writer) giveSlots() {
	w.slotsGiven = true
	if len(w.watched) == 0 || readWatch(w.first(startOf(watches), endOf(watches)).Value).slot != 0 {
		return
	}
	var slot uint64
	for _, record := range w.collect(nil, startOf(watches), endOf(watches), len(w.watched)*int(classCount)) {
		feed := readWatch(record.Value)
		if feed.feed < w.globals.leap {
			w.endFeed(feedIn(record.Key))
			continue
		}
		slot++
		w.giveSlot(&feed, slot)
		w.set(record.Key, record.Value, encode(&w.scribe, feed))
	}
}
