package executor

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/simdisk"
)

// Nothing is trimmed while a variant rebuilds its only copy, and then everything is at once.
func TestALongBacklogOfJournalFilesIsFreedSoonAndInSmallSteps(t *testing.T) {
	const (
		backlogFiles = 80
		keptFiles    = 9
		limit        = 45 * node.Second
	)
	r := newRig(t)
	h := r.host.(*Host)
	fs := r.env.Disk()
	filler := make([]byte, fs.SegmentBytes())
	for round := range uint64(backlogFiles) {
		err := h.journal.append(&wire.JournalEntry{Number: round + 1, Hash: filler})
		if err != nil {
			t.Fatal(err)
		}
	}
	h.tidyJournal(func() error { return h.journal.trim(0) }) // an instance's first trim is not paced
	h.tidyJournal(func() error { return h.journal.trim(backlogFiles) })
	r.settle()

	files, before := r.journalSize()
	if files < backlogFiles-1 {
		t.Fatalf("the trim left only %d files", files)
	}
	for start := h.ticks; files > keptFiles; {
		if h.ticks-start > limit {
			t.Fatalf("%d files are left after %v", files, limit.Duration())
		}
		r.settle()
		var after int64
		files, after = r.journalSize()
		if before-after > fs.SegmentBytes()/16 {
			t.Fatalf("two ticks freed %d bytes", before-after)
		}
		before = after
	}
}

func (r *rig) journalSize() (files int, bytes int64) {
	folder := r.env.Disk().(*simdisk.Disk)
	names, err := folder.List(journalDir)
	if err != nil {
		r.t.Fatal(err)
	}
	return len(names), int64(folder.Bytes(journalDir))
}
