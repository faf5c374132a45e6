package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASiblingsSlowSearchStillServesTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := &siblings{headStart: hedgeAfter, turns: map[errand]*turn{}}
		searcher, other := &Client{siblings: shared, patience: time.Minute}, &Client{siblings: shared, patience: time.Minute}
		cells := []*cell{{index: 0}, {index: 1}, {index: 2}}
		if asked := searcher.worthAsking(t.Context(), "deeds", cells); len(asked) != len(cells) {
			t.Fatalf("the first asks %d cells", len(asked))
		}
		time.AfterFunc(2*headStartsPerTurn*hedgeAfter, func() { searcher.noteHome("deeds", memory{cell: 2, taken: true}) })
		if asked := other.worthAsking(t.Context(), "deeds", cells); len(asked) != 1 || asked[0].index != 2 {
			t.Errorf("the other asks %d cells, from cell %d", len(asked), asked[0].index)
		}
	})
}
