//go:build known

package wal

import (
	"testing"

	"ledgerline/internal/daemon/disk"
)

// TestNoSyncSucceedsOnceAnOlderSegmentIsDeleted is explained in journal/bugs/K31-full-disks-and-deleted-files.md.
func TestNoSyncSucceedsOnceAnOlderSegmentIsDeleted(t *testing.T) {
	dir := smallSegments{disk.Dir(t.TempDir())}
	log, err := Open(dir, "log", func(Location, []byte) error { return nil })
	must(t, err)
	defer log.Close()
	for n := 0; len(log.segments) < 3; n++ {
		_, err = log.Append(numbered(n))
		must(t, err, log.Sync())
	}
	must(t, dir.Remove(log.segments[1].name))
	_, err = log.Append([]byte("more"))
	if err == nil && log.Sync() == nil {
		t.Error("a sync vouched for a log that no restart will find whole")
	}
}
