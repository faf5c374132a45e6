package revocation

import (
	"fmt"
	"math/rand/v2"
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
	if got := new(Index).Follow(entries).Forget(now); !slices.Equal(got, want) {
		t.Errorf("%d entries are left, want %q", len(got), want)
	}
}

// Each monitor has followed the list for another time, and all must forget the same.
func TestAnIndexThatHasFollowedTheListForgetsWhatANewOneDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	now := time.Unix(1_800_000_000, 0)
	var list []string
	var followed Index
	for step := range 60 {
		for range 300 + MaxEntries/4*max(1-step, 0) {
			list = append(list, Until(fmt.Sprint(random.IntN(MaxEntries)), now.Unix()-1+random.Int64N(2000))...)
		}
		now = now.Add(time.Duration(random.IntN(2)) * time.Second)
		want := new(Index).Follow(list).Forget(now)
		list = followed.Follow(list).Forget(now)
		if !slices.Equal(list, want) {
			t.Fatalf("at step %d it keeps %d entries, want %d", step, len(list), len(want))
		}
	}
}

func TestARevocationCostsNoPassOverTheList(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	list := make([]string, 0, MaxEntries)
	for serial := range MaxEntries / 3 {
		list = append(list, Until(fmt.Sprint(serial), now.Unix()+1)...)
	}
	var x Index
	x.Follow(list).Forget(now)
	// A pass would find that these have lapsed.
	list[0], list[1] = Lapse("a", time.Unix(1, 0)), "a"
	added, err := x.Follow(list).Order(nil, "a", "admin")
	list = append(list, added...)
	if kept := x.Follow(list).Forget(now); err != nil || len(added) == 0 || len(kept) != len(list) {
		t.Errorf("%q were added, and %d of %d entries kept: %v", added, len(kept), len(list), err)
	}
}
