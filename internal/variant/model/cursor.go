package model

import (
	"slices"

	"ledgerline/meta"
)

// cursors is the end of a watch record, which turns the feed's sequences into cursors (§12).
type cursors struct {
	slot      uint64
	stretches []stretch // newest first
}

// stretch adds its shift to the sequences from its gap on.
type stretch struct{ gap, shift uint64 }

func (f *feed) cursorOf(sequence uint64) uint64 {
	var s stretch
	for _, s = range f.stretches {
		if s.gap <= sequence {
			break
		}
	}
	return sequence + s.shift
}

func (f *feed) endOf(stretch int) uint64 {
	if stretch == 0 {
		return f.next
	}
	return f.stretches[stretch-1].gap
}

// sequenceOf returns the sequence that a cursor names. A gap has two cursors, one on each side.
func (f *feed) sequenceOf(cursor uint64) (sequence uint64, found bool) {
	for i, s := range f.stretches {
		if max(f.first, s.gap)+s.shift <= cursor && cursor <= f.endOf(i)+s.shift {
			return cursor - s.shift, true
		}
	}
	return 0, false
}

// jump leaves a gap for the cursors that rounds which were lost before the leap may have given out.
func (s *state) jump(f *feed) {
	lowest := f.slot*meta.SlotCursors + 4*s.globals().leap
	if f.cursorOf(f.next) >= lowest {
		return
	}
	f.stretches = slices.Insert(f.stretches, 0, stretch{f.next, lowest - f.next})
	kept := 2
	for kept < min(len(f.stretches), 2+meta.OlderStretches) && f.endOf(kept) >= f.first {
		kept++
	}
	f.stretches = f.stretches[:kept]
}

// newCursors gives a new feed the lowest slot that is free.
func (s *state) newCursors(first uint64) cursors {
	slot := uint64(1)
	for taken := range s.members(key(slotIndex)) {
		if taken != slot {
			break
		}
		slot++
	}
	whole := stretch{first, slot * meta.SlotCursors}
	return cursors{slot, []stretch{whole, whole}}
}

// CursorBounds returns the cursors at which the answers of a caller's feed change, of which the last is its end.
func (m *Machine) CursorBounds(caller meta.Caller, directory uint64) []uint64 {
	r := request{Call: meta.Call{Caller: caller}}
	f, _ := m.feed(directory, r.class())
	bounds := []uint64{f.cursorOf(f.first)}
	for i, s := range slices.Backward(f.stretches) {
		bounds = append(bounds, s.gap+s.shift, f.endOf(i)+s.shift)
	}
	return bounds
}
