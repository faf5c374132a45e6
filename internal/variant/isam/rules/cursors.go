package rules

import (
	"slices"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// The cursors by which readers know a feed's sequences (§12).

func cursorOf(watch *live.Watch, sequence uint64) (cursor uint64) {
	for s := range watch.Stretches() {
		cursor = sequence + s.Shift
		if s.Gap <= sequence {
			break
		}
	}
	return cursor
}

// sequenceOf returns the sequence that a cursor names, if it names one.
func sequenceOf(watch *live.Watch, cursor uint64) (sequence uint64, named bool) {
	for s, end := range watch.Stretches() {
		sequence = cursor - s.Shift
		if cursor >= s.Shift && sequence >= max(s.Gap, watch.First) && sequence <= end {
			return sequence, true
		}
	}
	return 0, false
}

func cursorNamesSequence(r *request, _ *found) bool {
	_, named := sequenceOf(&r.watch, r.call.Cursor)
	return named
}

// jumpLeap keeps a feed's next event from getting a cursor that a lost round may have given out.
func (r *request) jumpLeap(watch *live.Watch) {
	least := watch.Slot*meta.SlotCursors + mostEventsOfWrite*r.leap
	if cursorOf(watch, watch.Next) >= least {
		return
	}
	watch.Older = olderAfterJump(watch)
	watch.Former = watch.Present
	watch.Present = live.Stretch{Gap: watch.Next, Shift: least - watch.Next}
}

// olderAfterJump returns the stretches, from the former on, in which a reader may still be.
func olderAfterJump(watch *live.Watch) string {
	var older field.Writer
	isPresent := true
	kept := 0
	for s, end := range watch.Stretches() {
		if !isPresent && end >= watch.First && kept < meta.OlderStretches {
			older.Uint(s.Gap)
			older.Uint(s.Shift)
			kept++
		}
		isPresent = false
	}
	return string(older)
}

// freeSlot returns the lowest, which is at most one more than the number of feeds.
func (r *request) freeSlot() uint64 {
	taken := make([]bool, len(r.live.Watched)+2)
	taken[0] = true
	for _, key := range r.live.Watched {
		slot := r.live.Watches.Get(key).Slot
		if slot < uint64(len(taken)) {
			taken[slot] = true
		}
	}
	return uint64(slices.Index(taken, false))
}
