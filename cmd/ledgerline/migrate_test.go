package main

import (
	"testing"

	"ledgerline/meta"
)

func TestACorrectedFigureKeepsTheWritesSinceItsCount(t *testing.T) {
	for _, c := range []struct {
		now, then     int64
		counted, want uint64
	}{
		{now: 15, then: 10, counted: 100, want: 105},
		{now: 5, then: 10, counted: 100, want: 95},
		{now: 5, then: 1000, counted: 100, want: 0},
		{now: -7, then: -7, counted: 100, want: 100},
		{now: 5, then: 10, counted: meta.Uncounted, want: meta.Uncounted},
		{now: 15, then: 10, counted: meta.Uncounted - 1, want: meta.Uncounted},
	} {
		if got := corrected(c.now, c.then, c.counted); got != c.want {
			t.Errorf("%+v gives %d", c, got)
		}
	}
}
