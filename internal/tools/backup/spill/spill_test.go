package spill

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
)

func TestLastChangeWinsThroughSeveralPasses(t *testing.T) {
	scratch := Scratch{Dir: t.TempDir(), RunBytes: 200}
	older, newer := scratch.Sorter(), scratch.Sorter()
	defer newer.Close()
	random, want := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	for _, s := range []*Sorter{older, newer} {
		for i := range 20_000 {
			c := record.Change{Key: fmt.Append(nil, "k", random.IntN(15_000)), Deleted: i%7 == 0}
			if !c.Deleted {
				c.Value = fmt.Append(nil, random.Int())
			}
			want[string(c.Key)] = string(c.Value)
			s.Add(c)
		}
	}
	if newer.Underlay(older); len(newer.runs) <= fanIn {
		t.Fatal("too few runs to need a second pass")
	}
	keys := slices.Sorted(maps.Keys(want))
	err := newer.Each(func(c record.Change) error {
		if string(c.Key) != keys[0] || string(c.Value) != want[keys[0]] || c.Deleted != (want[keys[0]] == "") {
			return fmt.Errorf("got %s = %s; want %s = %s", c.Key, c.Value, keys[0], want[keys[0]])
		}
		keys = keys[1:]
		return nil
	})
	if left, _ := os.ReadDir(scratch.Dir); err != nil || len(keys)+len(left) > 0 {
		t.Errorf("%d keys are missing and %d files are left: %v", len(keys), len(left), err)
	}
}

func TestDiskErrorIsNotLost(t *testing.T) {
	s := Scratch{Dir: filepath.Join(t.TempDir(), "absent")}.Sorter()
	s.Put([]byte("k"), nil)
	if s.Each(func(record.Change) error { return nil }) == nil {
		t.Error("sorted without a disk")
	}
}
