package pebble

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// anyCall reads or changes a tiny tree, so that the same calls recur.
func anyCall(random *rand.Rand, ops ...meta.Op) meta.Call {
	directory := func() string { return fmt.Sprint("d", random.IntN(3)) }
	file := func() string { return fmt.Sprint(directory(), "/", random.IntN(30)) }
	r := meta.Request{Op: ops[random.IntN(len(ops))], Path: file(), ToPath: file(), Set: meta.SetMode, Mode: 0o777}
	switch {
	case r.Op == meta.OpList:
		r.Path, r.Name, r.Limit = directory(), []string{"", "2"}[random.IntN(2)], 1+random.Uint32N(20)
	case r.Op == meta.OpMkdir || random.IntN(50) == 0:
		r.Path, r.ToPath, r.Flags = directory(), directory(), meta.Exchange
		r.Mode = []uint32{0o777, 0o700}[random.IntN(2)]
	}
	var caller meta.Caller
	caller.UID = random.Uint32N(2)
	return meta.Call{Caller: caller, Request: r}
}

// Pages and resolutions outlive rounds and checkpoints, and are made while rounds run.
func TestPrefetchedReadsAreCurrent(t *testing.T) {
	followRounds(t, 600, func(random *rand.Rand, _ *machine) (writes, reads []meta.Call) {
		for range random.IntN(12) {
			writes = append(writes, anyCall(random,
				meta.OpMkdir, meta.OpCreate, meta.OpCreate, meta.OpLink, meta.OpUnlink, meta.OpRename, meta.OpSetAttr))
		}
		for range 40 {
			reads = append(reads, anyCall(random, meta.OpStat, meta.OpList))
		}
		return writes, reads
	})
}

// Stretches of a directory are emptied, and names come back into the gaps.
func TestListingsCrossGaps(t *testing.T) {
	const names = 1200
	nameOf := func(i int) string { return fmt.Sprintf("%04d", i/2) + "\x01"[:i%2] }
	gapsSeen := 0
	followRounds(t, 200, func(random *rand.Rand, m *machine) (writes, reads []meta.Call) {
		op := []meta.Op{meta.OpCreate, meta.OpUnlink}[random.IntN(2)]
		stride := []int{1, 1, 1, 150}[random.IntN(4)]
		for i, end := random.IntN(names), random.IntN(2*names); i < min(end, names); i += stride {
			writes = append(writes, meta.Call{Request: meta.Request{Op: op, Path: nameOf(i)}})
		}
		for range 6 {
			after := []string{"", nameOf(random.IntN(names))}[random.IntN(2)]
			reads = append(reads, meta.Call{Request: meta.Request{Op: meta.OpList, Name: after, Limit: 1 + random.Uint32N(30)}})
		}
		gapsSeen += len(m.tree.removals.list)
		return writes, reads
	})
	if gapsSeen == 0 {
		t.Error("no List found a gap")
	}
}

// followRounds runs a machine whose store lags. Each read must get what a machine with
// empty caches would answer.
func followRounds(t *testing.T, rounds uint64, next func(*rand.Rand, *machine) (writes, reads []meta.Call)) {
	start := func(s variant.Store) variant.Machine {
		m, err := s.Start(0, 0)
		check(t, err)
		return m
	}
	lagging, err := openStore(t.TempDir())
	check(t, err)
	defer lagging.Close()
	current, err := openStore(t.TempDir())
	check(t, err)
	defer current.Close()

	random, m := rand.New(rand.NewPCG(5, 6)), start(lagging)
	var unstored []record.Batch
	for number := uint64(1); number <= rounds; number++ {
		writes, reads := next(random, m.(*machine))
		round := variant.Round{Number: number, WallTime: int64(number), Writes: writes}
		var prefetching sync.WaitGroup
		prefetching.Go(func() { m.Prefetch(reads[:len(reads)/2]) })
		var out variant.Results
		check(t, m.Apply(&round, &out))
		check(t, current.Apply(number, out.Changes.Sorted()))
		if unstored = append(unstored, out.Changes.Sorted()); len(unstored) > 3 && random.IntN(4) == 0 {
			check(t, lagging.Apply(number-2, record.Merge(unstored[:len(unstored)-2]...)))
			m.Stored(number - 2)
			unstored = unstored[len(unstored)-2:]
		}
		fresh := start(current)
		compareReads(t, m, fresh, reads)
		fresh.Stop()
		prefetching.Wait()
	}
}

func compareReads(t *testing.T, m, fresh variant.Machine, reads []meta.Call) {
	for i := range reads {
		got, err := m.Read(&reads[i], nil)
		check(t, err)
		want, err := fresh.Read(&reads[i], nil)
		check(t, err)
		if !bytes.Equal(got, want) {
			t.Fatalf("%v of %s: got %x, want %x", reads[i].Op, reads[i].Path, got, want)
		}
	}
}
