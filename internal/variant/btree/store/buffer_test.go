package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"ledgerline/internal/core/record"
)

// A spool that is given only a buffer's news must still add up to the buffer, however often that is compacted.
func TestCompactingKeepsTrackOfWhatIsSpooled(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	b := newBranch(nil, contents{})
	var all, spool record.Batch
	keptNames := 0
	for step := range 3000 {
		var batch record.Batch
		batch.Put(keyOf(random.IntN(1+step/3)), fmt.Append(nil, step))
		batch.Delete(keyOf(random.IntN(1 + step/3)))
		batch = batch.Sorted()
		all = append(all, batch...)
		before := b.spooled
		b.take(batch, secret{}, 0.2, time.Time{})
		if b.spooled.name == 0 || b.spooled.isStale {
			b.spooled = spooling{}
			spool = nil
		} else if b.spooled != before {
			keptNames++
		}
		if random.IntN(50) > 0 {
			continue
		}
		buffer := b.contents.Load().buffer
		spool = buffer.appendSince(spool, b.spooled.logBytes)
		b.spooled = spooling{name: 1, logBytes: len(buffer.log)}
		if !bytes.Equal(spool.Sorted(), all.Sorted()) {
			t.Fatalf("step %d: the spool differs from the changes", step)
		}
	}
	if keptNames == 0 {
		t.Error("every compaction had the buffer spooled anew")
	}
}

func TestTheMemoryOfIndexesIsCountedThroughDrainsAndReopening(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	dir := t.TempDir()
	want := records{}
	for turn := range uint64(2) {
		tree, err := Open(optionsFor(t, dir))
		check(t, err)
		for checkpoint := range uint64(15) {
			check(t, tree.Apply(15*turn+checkpoint+1, want.change(random, 40_000)))
		}
		got, err := scanAll(tree)
		check(t, err)
		if !maps.Equal(got, want) {
			t.Error("the records differ")
		}
		check(t, tree.Close())
		var indexedBytes int64
		for b := range tree.level.Load().all() {
			for _, e := range b.contents.Load().layers() {
				indexedBytes += e.memory()
			}
		}
		if indexedBytes == 0 || tree.indexedBytes != indexedBytes {
			t.Errorf("%d bytes are counted, but the indexes have %d", tree.indexedBytes, indexedBytes)
		}
	}
}
