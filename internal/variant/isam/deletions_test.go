package isam

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/meta"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// moment is a view, and which names the root has in it.
type moment struct {
	view    variant.View
	present []bool
}

func nameOf(i int) string { return fmt.Sprintf("%05d", i) }

// toggle returns writes that make or remove a long run of names, or a few anywhere.
func toggle(random *rand.Rand, present []bool) (writes []meta.Call) {
	set := func(i int, wanted bool) {
		call := meta.Call{Request: meta.Request{Op: meta.OpUnlink, Path: nameOf(i)}}
		if wanted {
			call.Op = meta.OpCreate
		}
		if present[i] != wanted {
			writes = append(writes, call)
		}
		present[i] = wanted
	}
	if random.IntN(4) > 0 {
		for range 1 + random.IntN(3) {
			set(random.IntN(len(present)), true)
		}
		return writes
	}
	wanted := random.IntN(3) == 0
	from := random.IntN(len(present))
	for i := range 1500 {
		set((from+i)%len(present), wanted)
	}
	return writes
}

func (m moment) compare(t *testing.T, after int) {
	const limit = 3
	call := meta.Call{Request: meta.Request{Op: meta.OpList, Name: nameOf(after), Limit: limit}}
	encoded, err := m.view.Read(&call, nil, 0, nil)
	check(t, err)
	var reply meta.Reply
	check(t, reply.Decode(string(encoded)))
	var got, want []string
	for name := range reply.Page.All() {
		got = append(got, name)
	}
	for i := after + 1; i < len(m.present) && len(want) < limit; i++ {
		if m.present[i] {
			want = append(want, nameOf(i))
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("after %d the page has %v, want %v", after, got, want)
	}
}

// Scans remember long runs of deletions, which the conformance suite seldom makes. Views of all ages must still see each name that comes among them.
func TestListingAmongManyDeletions(t *testing.T) {
	dir := t.TempDir()
	tables, err := Open(variant.Options{Dir: dir, MemoryBytes: 16 << 20, Reader: pagecache.New(dir), Writer: background.Alone()})
	check(t, err)
	machine, err := tables.Start(0, 0)
	check(t, err)
	random := rand.New(rand.NewPCG(1, 1))
	present := make([]bool, 3000)
	var moments []moment
	var unstored record.Batch
	for number := uint64(1); number <= 1200; number++ {
		var results variant.Results
		view, err := machine.Apply(&variant.Round{Number: number, Rules: meta.NewestRules, Writes: toggle(random, present)}, nil, 0, &results)
		check(t, err)
		unstored = append(unstored, results.Changes...)
		moments = append(moments, moment{view, slices.Clone(present)})
		for n := 0; n < 5 && number%40 > 8; n++ {
			moments[random.IntN(len(moments))].compare(t, random.IntN(len(present)))
		}
		if number%20 != 0 {
			continue
		}
		for _, m := range moments {
			m.view.Release()
		}
		moments = nil
		check(t, tables.Apply(number, unstored.Sorted()))
		unstored = nil
		machine.Stored(number)
		// The first scans of a new machine do not know what was written since their views.
		if number%40 == 0 {
			machine.Stop()
			machine, err = tables.Start(0, 0)
			check(t, err)
		}
	}
	machine.Stop()
	check(t, tables.Close())
}
