package live

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

func TestAnsweredAreTheLowestIDsAsRecordsComeAndGo(t *testing.T) {
	const session, slots, mostID = 7, 3 * mostUnindexed, 8 * meta.RetrySlots
	random := rand.New(rand.NewPCG(1, 2))
	tables := New()
	idOfSlot := map[uint64]uint64{}
	indexings, wasIndexed := 0, false
	for step := range 20_000 {
		slot := 1 + random.Uint64N(slots)
		id := slot + meta.RetrySlots*random.Uint64N(mostID/meta.RetrySlots)
		isGrowing := step/500%2 == 0
		if isGrowing != (random.IntN(10) == 0) {
			idOfSlot[slot] = id
			tables.Set(layout.RetryKey(session, id), layout.Retry{ID: id}.Encode())
		} else {
			delete(idOfSlot, slot)
			tables.Set(layout.RetryKey(session, id), nil)
		}
		unanswered := 1 + random.Uint64N(mostID)
		want := slices.Sorted(maps.Values(idOfSlot))
		below, _ := slices.BinarySearch(want, unanswered)
		want = want[:min(below, meta.FreeRetries)]
		got := tables.AppendAnswered(nil, Attempt{Session: session, Unanswered: unanswered})
		slices.Sort(got)
		if !slices.Equal(got, want) {
			t.Fatalf("step %d: below %d are %v, want %v", step, unanswered, got, want)
		}
		isIndexed := tables.sessionOrBlank(session).retryIDs != nil
		if isIndexed && !wasIndexed {
			indexings++
		}
		wasIndexed = isIndexed
	}
	if indexings < 2 {
		t.Error("the list of IDs was never given up and made again")
	}
}
