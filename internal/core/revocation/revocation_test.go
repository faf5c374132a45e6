package revocation

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestRevokingAgainWithAnEarlyExpiryUndoesNothing(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	want := []string{"stolen", Lapse("stolen", now.Add(time.Hour)), Lapse("stolen", now.Add(-time.Hour))}
	entries := slices.Clone(want)
	for i := range MaxEntries / 4 {
		entries = append(entries, fmt.Sprint(i), Lapse(fmt.Sprint(i), now.Add(-time.Hour)))
	}
	if got := Forget(entries, now); !slices.Equal(got, want) {
		t.Errorf("%d entries are left, want %q", len(got), want)
	}
}
