package txn

import (
	"testing"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/store"
)

func TestARangeServesOnlyPinsThatAreNoLater(t *testing.T) {
	const limit, stored = 100, 5
	from := layout.Entries.Named(2, "a")
	fetched := &store.Range{From: from}
	slot := &newSharedRanges(64 << 20)[0]
	slot.offer(fetched, from.Hash(), limit, stored)
	if slot.find(from, limit, stored) != nil {
		t.Error("a range was kept at its first fetch")
	}
	slot.offer(fetched, from.Hash(), limit, stored)
	if slot.find(from, limit, stored) != fetched || slot.find(from, limit-1, stored-1) != fetched {
		t.Error("the range is not shared")
	}
	if slot.find(from, limit, stored+1) != nil {
		t.Error("the range serves a pin whose history may lack changes that it lacks too")
	}
	if slot.find(from, limit+1, stored) != nil || slot.find(from.Successor(), limit, stored) != nil {
		t.Error("the range serves another request")
	}
}
