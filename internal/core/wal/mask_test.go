package wal

import (
	"os"
	"slices"
	"strings"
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
	_, err = log.Append(noise(blockBytes-int(headerBytes)-frameBytes), bait, noise(blockBytes))
	must(t, err, log.Sync())
	block := make([]byte, blockBytes)
	_, readErr := log.last().file.ReadAt(block, blockBytes)
	_, writeErr := log.last().file.WriteAt(block, 0)
	must(t, readErr, writeErr)
	if slices.Contains(textsIn(t, folder), "forged") {
		t.Error("a client's bytes were read as a segment")
	}
}

// Release 0.7.0 wrote the folder under rules 7, in a segment of plainFormat and one of maskedFormat.
func TestALogKeepsItsRecordsOfEarlierFormats(t *testing.T) {
	path := t.TempDir()
	must(t, os.CopyFS(path, os.DirFS("testdata/release-0.7.0")))
	folder := osdisk.Dir(path)
	want := []string{strings.Repeat("plain", 20), strings.Repeat("masked", 20)}
	for _, text := range []string{"packed", "reopened"} {
		var places []Location
		log, err := Open(folder, dir, func(at Location, _ []byte) error {
			places = append(places, at)
			return nil
		})
		must(t, err)
		at, err := log.Append([]byte(text))
		must(t, err, log.Sync())
		want = append(want, text)
		for i, at := range append(places, at) {
			record, err := log.Record(at)
			must(t, err)
			if format := log.segments[i].format(); string(record) != want[i] || format != min(plainFormat+byte(i), Format) {
				t.Errorf("%q was read back as %q, in format %d", want[i], record, format)
			}
		}
		must(t, log.Close())
	}
	if got := textsIn(t, folder); !slices.Equal(got, want) {
		t.Errorf("the log has %q; want %q", got, want)
	}
}
