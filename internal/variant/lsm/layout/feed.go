package layout

import "ledgerline/meta"

// MostEventsInWrite spaces the first sequences of feeds, so that no cursor of one is valid in a later one.
const MostEventsInWrite = 4

// Feed is the numbers of a watch record. Its events run from First up to but not including Next.
//
// A feed of rules 5 has no slot and two zero stretches, so its cursors are its sequences.
type Feed struct {
	Number, First, Next uint64
	Slot                uint64
	former, present     stretch
}

// stretch gives the sequences from gap on the cursors that are higher by shift (§12).
type stretch struct{ gap, shift uint64 }

// ContinueIn gives a feed of rules 5 a slot. The events that it has keep their cursors.
func (f *Feed) ContinueIn(slot uint64) {
	f.Slot = slot
	f.present = stretch{f.Next, slot * meta.SlotCursors}
}

// BeginIn gives a new feed a slot.
func (f *Feed) BeginIn(slot uint64) {
	f.ContinueIn(slot)
	f.former = f.present
}

// Jump takes the cursor of the next event past all that rounds which were lost before a leap can have given out.
func (f *Feed) Jump(leap uint64) {
	least := f.Slot*meta.SlotCursors + MostEventsInWrite*leap
	if f.Slot != 0 && f.CursorOf(f.Next) < least {
		f.former = f.present
		f.present = stretch{f.Next, least - f.Next}
	}
}

// CursorOf returns the number by which readers know a sequence.
func (f *Feed) CursorOf(sequence uint64) uint64 {
	if sequence < f.present.gap {
		return sequence + f.former.shift
	}
	return sequence + f.present.shift
}

// SequenceOf returns the sequence that a cursor names, if there is one.
func (f *Feed) SequenceOf(cursor uint64) (sequence uint64, isNamed bool) {
	sequence = cursor - f.present.shift
	if max(f.First, f.present.gap) <= sequence && sequence <= f.Next {
		return sequence, true
	}
	sequence = cursor - f.former.shift
	return sequence, max(f.First, f.former.gap) <= sequence && sequence <= f.present.gap
}
