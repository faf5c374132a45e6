package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/pagecache"
)

// withSections returns tables that write nothing, and seem to have so many full sections. 50,000 are 200 GB.
func withSections(b testing.TB, count int) *Tables {
	dir := b.TempDir()
	t, err := Open(variant.Options{Dir: dir, MemoryBytes: 8 << 30, Reader: pagecache.New(dir), Writer: new(countingDevice)}, Schema{})
	check(b, err)
	close(t.stop)
	t.running.Wait()
	t.memoryBytes = 1 << 40
	sections := layout{{}}
	for i := range count {
		sections = append(sections, &section{low: keyIn(i), primary: &area{rows: 50_000, pageBlocks: t.sectionBytes / blockBytes}})
	}
	t.edition.Store(editionOf(sections))
	return t
}

func keyIn(section int) []byte { return binary.BigEndian.AppendUint64([]byte{'e'}, uint64(section)) }

func TestAnAppendCopiesOnlyTheSectionsThatItChanges(t *testing.T) {
	tables := withSections(t, 100)
	before := tables.edition.Load()
	var batch record.Batch
	batch.Put(keyIn(7), []byte("row"))
	batch.Put([]byte("f"), make([]byte, tables.sectionBytes))
	tables.layout()[100].primary.lastKey = keyIn(99) // so the second row begins a section
	check(t, tables.Append(0, batch))

	after := tables.edition.Load()
	for i, s := range before.sections {
		if (after.sections[i] == s) == (i == 8) || len(s.pending.log) > 0 {
			t.Errorf("section %d is shared: %v, and had %d bytes pending", i, after.sections[i] == s, len(s.pending.log))
		}
	}
	if len(after.sections) != 102 || !reflect.DeepEqual(after, editionOf(after.sections)) || !reflect.DeepEqual(before, editionOf(before.sections)) {
		t.Error("the owners or the sums of an edition are not those of its sections")
	}
}

// BenchmarkManySections has a small piece of a resync, and a checkpoint whose rows are scattered.
func BenchmarkManySections(b *testing.B) {
	for _, count := range []int{500, 5000, 50_000} {
		for _, touched := range []int{1, 10_000} {
			b.Run(fmt.Sprintf("sections=%d/touched=%d", count, touched), func(b *testing.B) {
				t := withSections(b, count)
				b.ReportAllocs()
				for b.Loop() {
					var batch record.Batch
					for range touched {
						batch.Put(binary.BigEndian.AppendUint32(keyIn(rand.IntN(count)), rand.Uint32()), make([]byte, 80))
					}
					check(b, t.Append(0, batch.Sorted()))
				}
			})
		}
	}
}
