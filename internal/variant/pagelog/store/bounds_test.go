package store

import (
	"fmt"
	"runtime"
	"testing"

	"ledgerline/internal/core/record"
)

// ascendingRecords are the checkpoint of some number, whose keys all follow those of the one before.
func ascendingRecords(number uint64, count, valueBytes int) (changes record.Batch) {
	for i := range count {
		changes.Put(fmt.Appendf(nil, "e%06d-%06d", number, i), make([]byte, valueBytes))
	}
	return changes
}

func openWithMemory(t *testing.T, disk *memoryDisk, memoryBytes int64) *Store {
	t.Helper()
	s, err := Open(Options{Disk: disk, Reader: memoryReader{disk}, MemoryBytes: memoryBytes})
	must(t, err)
	return s
}

// The lock of the log stands for a writer that lags.
func TestOnePageHoldsOnlyItsShareOfTheDeltas(t *testing.T) {
	const memoryBytes = 256 << 20
	disk := newMemoryDisk()
	s := openWithMemory(t, disk, memoryBytes)
	s.logMu.Lock()
	done := make(chan error, 1)
	go func() {
		var err error
		for number := uint64(1); number <= 80 && err == nil; number++ {
			err = s.Apply(number, ascendingRecords(number, 250, 4000))
		}
		done <- err
	}()
	for disk.pressed.Load() != 1.0 && len(done) == 0 {
		runtime.Gosched()
	}
	heldBytes := s.tables['e'].find("e").delta().size()
	s.logMu.Unlock()
	must(t, <-done)
	must(t, s.Close())
	if heldBytes > memoryBytes/16 {
		t.Errorf("one delta had %d bytes", heldBytes)
	}
}

func TestNoRoomIsKeptFromALargeDelta(t *testing.T) {
	s := openWithMemory(t, newMemoryDisk(), 1<<30)
	s.logMu.Lock()
	must(t, s.Apply(1, ascendingRecords(1, 4000, 4000)))
	s.beginPass()
	must(t, s.finishPass())
	s.logMu.Unlock()
	settle(t, s)
	must(t, s.Close())
	g := s.log
	for name, bytes := range map[string]int{
		"deltas": cap(s.builder.changes), "frames": cap(s.gathered), "pages": cap(g.rewriter.builders[0].pages), "writes": cap(g.unwritten) + cap(g.loose),
	} {
		if bytes > stepBytes {
			t.Errorf("%d bytes are kept for %s", bytes, name)
		}
	}
}

// Each pass seals a segment, and under a light load none is ever full.
func TestSmallSegmentsAreJoined(t *testing.T) {
	const passes, records = 300, 100
	disk := newMemoryDisk()
	s := openWithMemory(t, disk, 1<<30)
	for number := uint64(1); number <= passes; number++ {
		must(t, s.Apply(number, ascendingRecords(number, records, 200)))
		settle(t, s)
		must(t, s.Flush())
	}
	if open := len(s.segments.names()); open > passes/4 {
		t.Errorf("%d segments are open after %d passes", open, passes)
	}
	state, err := contents(s)
	must(t, err)
	must(t, s.Close())
	if len(state) != passes*records {
		t.Errorf("%d records are left", len(state))
	}
	if liveBytes := s.log.liveBytes.Load(); disk.writtenBytes > 6*liveBytes {
		t.Errorf("%d bytes were written for %d", disk.writtenBytes, liveBytes)
	}
}
