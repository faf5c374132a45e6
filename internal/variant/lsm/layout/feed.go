package layout

import "ledgerline/meta"

// MostEventsInWrite spaces the first sequences of feeds, so that no cursor of one is valid in a later one.
const MostEventsInWrite = 4

// Feed is the numbers of a watch record. Its events run from First up to but not including Next.
type Feed struct {
	Number, First, Next uint64
	Slot                uint64
	former, present     stretch
	// older is the stretches before those two, newest first and still encoded.
	older []byte
}

// stretch gives the sequences from gap on the cursors that are higher by shift (§12).
type stretch struct{ gap, shift uint64 }

func (r *Reader) stretch() stretch { return stretch{r.Uint(), r.Uint()} }

func (w Writer) stretch(s stretch) Writer { return w.Uint(s.gap).Uint(s.shift) }

// stretches yields each with its end, newest first.
func (f *Feed) stretches(yield func(s stretch, end uint64) bool) {
	goesOn := yield(f.present, f.Next) && yield(f.former, f.present.gap)
	in := Reader{f.older}
	for end := f.former.gap; goesOn && len(in.Rest) > 0; {
		s := in.stretch()
		goesOn = yield(s, end)
		end = s.gap
	}
}

// BeginIn gives a new feed a slot.
func (f *Feed) BeginIn(slot uint64) {
	f.Slot = slot
	f.present = stretch{f.Next, slot * meta.SlotCursors}
	f.former = f.present
}

// Jump takes the cursor of the next event past all that rounds which were lost before a leap can have given out.
func (f *Feed) Jump(leap uint64) {
	least := f.Slot*meta.SlotCursors + MostEventsInWrite*leap
	if f.CursorOf(f.Next) >= least {
		return
	}
	f.older = f.olderAfterJump()
	f.former = f.present
	f.present = stretch{f.Next, least - f.Next}
}

// olderAfterJump returns the stretches from the former on, as far as a reader can still be in one.
func (f *Feed) olderAfterJump() (older Writer) {
	seen, kept := 0, 0
	for s, end := range f.stretches {
		if seen > 0 && end >= f.First && kept < meta.OlderStretches {
			older = older.stretch(s)
			kept++
		}
		seen++
	}
	return older
}

// CursorOf returns the number by which readers know a sequence.
func (f *Feed) CursorOf(sequence uint64) (cursor uint64) {
	for s := range f.stretches {
		cursor = sequence + s.shift
		if s.gap <= sequence {
			break
		}
	}
	return cursor
}

// SequenceOf returns the sequence that a cursor names, if there is one.
func (f *Feed) SequenceOf(cursor uint64) (sequence uint64, isNamed bool) {
	for s, end := range f.stretches {
		sequence = cursor - s.shift
		if max(f.First, s.gap) <= sequence && sequence <= end {
			return sequence, true
		}
	}
	return 0, false
}
