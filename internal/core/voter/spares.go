package voter

import "slices"

// At most mostSpares of a kind are kept, and none with room for more than a bundle of a busy moment.
const (
	mostSpares       = 64
	mostSpareBytes   = 128 << 10
	mostSpareWaiters = 1024
)

// spares are slices that boxes have done with. A box cannot know how large it will
// get, so making each anew made a third of a gateway's garbage.
type spares[T any] [][]T

// take returns an empty slice.
func (s *spares[T]) take() []T {
	if len(*s) == 0 {
		return nil
	}
	last := len(*s) - 1
	spare := (*s)[last]
	*s = slices.Delete(*s, last, last+1)
	return spare
}

func (s *spares[T]) give(spare []T, mostRoom int) {
	if len(*s) < mostSpares && cap(spare) > 0 && cap(spare) <= mostRoom {
		*s = append(*s, spare[:0])
	}
}

// endDraft gives a box's calls memory of their own, since what has been sent must never change.
func (v *Voter) endDraft(b *box) {
	if !b.draft {
		return
	}
	draft := b.calls
	b.calls = slices.Clone(draft)
	b.draft = false
	v.spareCalls.give(draft, mostSpareBytes)
}
