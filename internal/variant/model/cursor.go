package model

import "ledgerline/meta"

// cursors is the end of a watch record, which turns the feed's sequences into cursors (§12).
// Under version 5 it is absent and all zero, so that a cursor is a sequence.
type cursors struct {
	slot uint64
	// The sequences from formerGap up to gap have formerShift added, and those from gap on have shift.
	formerGap, formerShift uint64
	gap, shift             uint64
}

func (f *feed) cursorOf(sequence uint64) uint64 {
	if sequence < f.gap {
		return sequence + f.formerShift
	}
	return sequence + f.shift
}

// sequenceOf returns the sequence that a cursor names. The gap has two cursors, one on each side.
func (f *feed) sequenceOf(cursor uint64) (sequence uint64, found bool) {
	switch {
	case max(f.first, f.gap)+f.shift <= cursor && cursor <= f.next+f.shift:
		return cursor - f.shift, true
	case max(f.first, f.formerGap)+f.formerShift <= cursor && cursor <= f.gap+f.formerShift:
		return cursor - f.formerShift, true
	}
	return 0, false
}

// jumpPast leaves a gap for the cursors that rounds which were lost before the leap may have given out.
func (f *feed) jumpPast(leap uint64) {
	lowest := f.slot*meta.SlotCursors + 4*leap
	if f.slot != 0 && f.cursorOf(f.next) < lowest {
		f.cursors = cursors{f.slot, f.gap, f.shift, f.next, lowest - f.next}
	}
}

// newCursors gives a new feed the lowest slot that is free.
func (s *state) newCursors(first uint64) cursors {
	if s.isVersion5() {
		return cursors{}
	}
	slot := uint64(1)
	for taken := range s.members(key(slotIndex)) {
		if taken != slot {
			break
		}
		slot++
	}
	return cursors{slot, first, slot * meta.SlotCursors, first, slot * meta.SlotCursors}
}

// giveSlots converts the feeds of version 5 (§3). Either all watch records have a slot, or none has.
func (s *state) giveSlots() {
	if s.isVersion5() || s.firstMember(key(slotIndex)) != 0 {
		return
	}
	var slot uint64
	for _, k := range s.keys(key(watchTable), all) {
		f, _ := read(s, k, decodeFeed)
		if s.isStale(f) {
			s.endFeed(k)
			continue
		}
		slot++
		f.cursors = cursors{slot: slot, gap: f.next, shift: slot * meta.SlotCursors}
		s.put(k, f.encode())
	}
}

// CursorBounds returns the cursors at which the answers of a caller's feed change, of which the last is its end.
func (m *Machine) CursorBounds(caller meta.Caller, directory uint64) []uint64 {
	r := request{Call: meta.Call{Caller: caller}}
	f, _ := m.feed(directory, r.class())
	return []uint64{f.cursorOf(f.first), f.formerGap + f.formerShift, f.gap + f.formerShift, f.gap + f.shift, f.cursorOf(f.next)}
}
