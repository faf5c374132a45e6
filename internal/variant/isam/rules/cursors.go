package rules

import (
	"slices"

	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// The cursors by which readers know a feed's sequences (§12).

func cursorOf(watch *live.Watch, sequence uint64) uint64 {
	if sequence < watch.Present.Gap {
		return sequence + watch.Former.Shift
	}
	return sequence + watch.Present.Shift
}

// sequenceOf returns the sequence that a cursor names, if it names one.
func sequenceOf(watch *live.Watch, cursor uint64) (sequence uint64, named bool) {
	within := func(s live.Stretch, last uint64) bool {
		sequence = cursor - s.Shift
		return cursor >= s.Shift && sequence >= max(s.Gap, watch.First) && sequence <= last
	}
	named = within(watch.Present, watch.Next) || within(watch.Former, watch.Present.Gap)
	return sequence, named
}

func cursorNamesSequence(r *request, _ *found) bool {
	_, named := sequenceOf(&r.watch, r.call.Cursor)
	return named
}

// These two are for feeds without a slot, whose cursors are their sequences.

func cursorIsAtEnd(r *request, _ *found) bool { return r.call.Cursor >= r.watch.Next }
func cursorIsAhead(r *request, _ *found) bool { return r.call.Cursor > r.watch.Next }

// jumpLeap keeps a feed's next event from getting a cursor that a lost round may have given out.
func (r *request) jumpLeap(watch *live.Watch) {
	least := watch.Slot*meta.SlotCursors + mostEventsOfWrite*r.leap
	if watch.Slot != 0 && cursorOf(watch, watch.Next) < least {
		watch.Former = watch.Present
		watch.Present = live.Stretch{Gap: watch.Next, Shift: least - watch.Next}
	}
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

// giveSlots converts the feeds that rules 5 left (§3). Either all feeds have a slot or none has, so the first tells.
func (r *request) giveSlots() {
	keys := r.live.Watched
	if len(keys) == 0 || r.live.Watches.Get(keys[0]).Slot != 0 {
		return
	}
	var slot uint64
	for _, key := range keys {
		watch := r.live.Watches.Get(key)
		if r.isStale(&watch) {
			r.endFeed(key)
			continue
		}
		slot++
		watch.Slot = slot
		watch.Present = live.Stretch{Gap: watch.Next, Shift: slot * meta.SlotCursors}
		r.live.Watches.Set(key, watch)
	}
}
