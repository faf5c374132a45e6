package badger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// A directory is emptied from the front, while a few names come back.
func TestListsAcrossAGap(t *testing.T) {
	const names, removedAtOnce, limit = 4000, 50, 5
	s := openIn(t, t.TempDir())
	defer s.Close()
	started, err := s.Start(0, 0)
	check(t, err)
	m, random := started.(*machine), rand.New(rand.NewPCG(9, 9))
	name := func(i int) string { return fmt.Sprintf("%04d", i) }
	var live []string
	var writes []meta.Request
	create := func(name string) {
		if i, has := slices.BinarySearch(live, name); !has {
			live, writes = slices.Insert(live, i, name), append(writes, meta.Request{Op: meta.OpCreate, Path: name})
		}
	}
	for i := range names {
		create(name(i))
	}
	var unstored record.Batch
	for round := uint64(1); len(writes) > 0; round++ {
		if unstored = append(unstored, applyRound(t, m, round, writes).Changes...); round%20 == 1 {
			check(t, s.Apply(round, unstored.Sorted()))
			m.Stored(round)
			unstored = nil
		}
		for _, after := range []string{"", name(random.IntN(names)), ""} {
			first, _ := slices.BinarySearch(live, successor(after))
			if got, want := listNames(t, m, after, limit), live[first:min(first+limit, len(live))]; !slices.Equal(got, want) {
				t.Fatalf("round %d: after %q come %q, want %q", round, after, got, want)
			}
		}
		for writes = nil; len(writes) < removedAtOnce && len(live) > 0; live = live[1:] {
			writes = append(writes, meta.Request{Op: meta.OpUnlink, Path: live[0]})
		}
		if len(live) > 0 && round%3 == 0 {
			create(name(random.IntN(int(round) * removedAtOnce)))
		}
	}
	if g := m.gaps.at(meta.Root, name(names)); g == nil || g.to != aboveAllNames {
		t.Errorf("the empty directory has the gap %v", g)
	}
}

func listNames(t *testing.T, m *machine, after string, limit uint32) (names []string) {
	calls := []meta.Call{{Request: meta.Request{Op: meta.OpList, Name: after, Limit: limit}}}
	m.Prefetch(calls)
	reply, err := m.Read(&calls[0], nil)
	check(t, err)
	for d := decoder(reply[1:]); len(d) > 0 && d.byte() == entryTag; d.bytes() {
		names = append(names, string(d.bytes()))
		d.uint()
	}
	return names
}
