package contents

import (
	"slices"
	"testing"

	"ledgerline/client"
)

func TestAFullHistoryForgetsItsOldestWrites(t *testing.T) {
	var h History
	for save := range int64(3) {
		var written Extents
		for i := range int64(maxExtents) {
			written.Add(Extent{4*i + save, 4*i + save + 1})
		}
		h.add(written, uint64(save+1))
	}
	h, ok := decodeHistory(h.encode())
	if !ok || len(h.writes) != maxWrites || h.forgotten != 1 {
		t.Fatalf("it has %d writes, and has forgotten save %d", len(h.writes), h.forgotten)
	}
	const size = 4 * maxExtents
	if got := h.WrittenSince(client.Content{}, client.Content{Size: size}); !slices.Equal(got, Extents{{0, size}}) {
		t.Errorf("since a save that is forgotten, only %d ranges count as written", len(got))
	}
}
