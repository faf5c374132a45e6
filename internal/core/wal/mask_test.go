package wal

import (
	"slices"
	"testing"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/daemon/osdisk"
)

func textsIn(t *testing.T, folder disk.FS) (texts []string) {
	must(t, Read(folder, dir, func(_ Location, record []byte) error {
		texts = append(texts, string(record))
		return nil
	}))
	return texts
}

// A record holds a whole log of a client's making, at the start of a block. The disk puts that block in the place of the first.
func TestAMisplacedBlockNeverPassesForAHeader(t *testing.T) {
	const blockBytes = 4096
	workshop, folder := osdisk.Dir(t.TempDir()), osdisk.Dir(t.TempDir())
	forgery, err := Open(workshop, dir, nil)
	must(t, err)
	_, err = forgery.Append([]byte("forged"))
	must(t, err, forgery.Sync(), forgery.Close())
	bait, err := disk.ReadFile(workshop, forgery.last().name)
	must(t, err)

	log, err := Open(folder, dir, nil)
	must(t, err)
	defer log.Close()
	must(t, log.Mask())
	_, err = log.Append(make([]byte, blockBytes-headerBytes-frameBytes), bait, make([]byte, blockBytes))
	must(t, err, log.Sync())
	block := make([]byte, blockBytes)
	_, readErr := log.last().file.ReadAt(block, blockBytes)
	_, writeErr := log.last().file.WriteAt(block, 0)
	must(t, readErr, writeErr)
	if slices.Contains(textsIn(t, folder), "forged") {
		t.Error("a client's bytes were read as a segment")
	}
}

func TestALogStaysMaskedAndKeepsItsPlainRecords(t *testing.T) {
	folder := osdisk.Dir(t.TempDir())
	want := []string{"plain", "masked", "reopened", "again"}
	for i, text := range want {
		log, err := Open(folder, dir, func(Location, []byte) error { return nil })
		must(t, err)
		if text == "masked" {
			must(t, log.Mask())
		}
		at, err := log.Append([]byte(text))
		must(t, err, log.Sync())
		record, err := log.Record(at)
		must(t, err, log.Close())
		if string(record) != text || (log.last().mask != nil) != (i > 0) {
			t.Errorf("%q was read back as %q, in format %d", text, record, log.last().format())
		}
	}
	if got := textsIn(t, folder); !slices.Equal(got, want) {
		t.Errorf("the log has %q; want %q", got, want)
	}
}
