package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/core/record"
)

// eagerCheckpoint is what testdata/eager was given, from 1 to 3. The page of table e was rewritten after the second, and the power was cut after the third.
func eagerCheckpoint(number uint64) (changes record.Batch) {
	for _, table := range []byte("ep") {
		for n := 0; n < 40; n += int(number) {
			changes.Add(record.Change{Key: []byte(keyOf(table, n)), Value: fmt.Appendf(nil, "value %d of %d", number, n), Deleted: number > 1 && n%5 == 0})
		}
	}
	return changes
}

func eagerDisk(t *testing.T) *memoryDisk {
	disk := newMemoryDisk()
	paths, err := filepath.Glob("testdata/eager/*")
	must(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		must(t, err)
		disk.names[filepath.Base(path)] = &memoryFile{disk, data, len(data), nil}
	}
	disk.durable = maps.Clone(disk.names)
	return disk
}

// Later values reach only a page, so the old frames must not be replayed over that. The other table's are still only in those frames.
func TestAnEagerStoreIsReadAndCarriedOn(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	want := map[string]string{}
	for number := range uint64(3) {
		follow(want, eagerCheckpoint(number+1))
	}
	disk := eagerDisk(t)
	var cuts []*memoryDisk
	disk.changing = func() { cuts = append(cuts, disk.afterPowerCut(random)) }
	s := mustOpen(t, disk)
	later := put(keyOf('e', 3), "only in a page")
	must(t, s.Apply(4, later))
	rewriteNow(t, s, keyOf('e', 3))
	must(t, s.Flush())
	cuts = append(cuts, cutPower(t, disk, random))
	must(t, s.Close())
	follow(want, later)
	for _, cut := range append(cuts, disk) {
		s := mustOpen(t, cut.afterPowerCut(random))
		oldest, _ := s.Marks()
		if oldest == 3 {
			must(t, s.Apply(4, later))
		}
		got, err := contents(s)
		must(t, err)
		abandon(t, s)
		if oldest < 3 || !maps.Equal(got, want) {
			t.Fatalf("from checkpoint %d, it has %q", oldest, got)
		}
	}
}
