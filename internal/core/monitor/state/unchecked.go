package state

import (
	"cmp"
	"slices"

	"ledgerline/internal/core/wire"
)

// maxUnchecked bounds the spans. Beyond it the oldest two become one, so no round is ever taken off the record.
const maxUnchecked = 16

// noteUnchecked replaces the list, which views share.
func (s *State) noteUnchecked(added []*wire.Unchecked) {
	if len(added) == 0 {
		return
	}
	all := slices.Concat(s.Unchecked, added)
	slices.SortStableFunc(all, func(a, b *wire.Unchecked) int { return cmp.Compare(a.FirstRound, b.FirstRound) })
	var spans []*wire.Unchecked
	for _, next := range all {
		if last := len(spans) - 1; last >= 0 && next.FirstRound <= spans[last].LastRound+1 {
			spans[last] = joined(spans[last], next)
		} else {
			spans = append(spans, next)
		}
	}
	for ; len(spans) > maxUnchecked; spans = spans[1:] {
		spans[1] = joined(spans[0], spans[1])
	}
	s.Unchecked = spans
}

func joined(a, b *wire.Unchecked) *wire.Unchecked {
	return &wire.Unchecked{FirstRound: a.FirstRound, Began: a.Began, LastRound: max(a.LastRound, b.LastRound), Ended: max(a.Ended, b.Ended)}
}
