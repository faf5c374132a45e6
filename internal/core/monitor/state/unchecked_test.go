package state

import (
	"slices"
	"testing"

	"ledgerline/internal/core/wire"
)

func TestNoUncheckedRoundLeavesTheRecord(t *testing.T) {
	s := Genesis()
	for i := range uint64(100) {
		s.noteUnchecked([]*wire.Unchecked{{FirstRound: 10 * i, LastRound: 10*i + 2}})
	}
	for i := range uint64(100) {
		covers := func(u *wire.Unchecked) bool { return u.FirstRound <= 10*i && 10*i+2 <= u.LastRound }
		if !slices.ContainsFunc(s.Unchecked, covers) || len(s.Unchecked) != maxUnchecked {
			t.Fatalf("want round %d in one of %d spans: %v", 10*i, maxUnchecked, s.Unchecked)
		}
	}
}
