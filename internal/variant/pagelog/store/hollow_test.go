package store

import (
	"fmt"
	"testing"

	"ledgerline/internal/core/record"
)

// A page holds only a few large records, and so never has many deletions.
func TestPagesWhoseRecordsAreAllDeletedGoAtOnce(t *testing.T) {
	const count = 2000
	var puts, deletions record.Batch
	for i := range count {
		key := fmt.Appendf(nil, "t%05d", i)
		puts.Add(record.Change{Key: key, Value: make([]byte, 1200)})
		deletions.Add(record.Change{Key: key, Deleted: true})
	}
	disk := newMemoryDisk()
	s, err := Open(Options{Disk: disk, Reader: memoryReader{disk}, MemoryBytes: 1 << 30})
	must(t, err)
	defer s.Close()
	must(t, s.Load(puts))
	must(t, s.Apply(1, deletions))
	must(t, s.withLog(func() error {
		_, err := s.tend()
		return err
	}))
	if left := s.PagedRecords('t'); left > spareDeletions {
		t.Fatalf("a scan would read %d of %d deleted records", left, count)
	}
}
