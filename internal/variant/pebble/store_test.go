package pebble

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
)

var tiers = []string{"durable", "live"}

func openStore(dir string) (variant.Store, error) {
	return Open(variant.Options{Dir: dir, MemoryBytes: 64 << 20})
}

// applyAndClose applies and flushes checkpoints first to last. Each rewrites half
// of the inodes and leases of the one before.
func applyAndClose(t *testing.T, dir string, first, last uint64) {
	s, err := openStore(dir)
	check(t, err)
	for checkpoint := first; checkpoint <= last; checkpoint++ {
		var changes record.Batch
		for _, table := range []byte{tableInode, tableLease} {
			for number := checkpoint * 1000; number < checkpoint*1000+2000; number++ {
				changes.Put(key{table: table, number: number}.append(nil), fmt.Append(nil, checkpoint, "/", number))
			}
		}
		check(t, s.Apply(checkpoint, changes))
	}
	check(t, errors.Join(s.Flush(), s.Close()))
}

func readAll(dir string) (records record.Batch, oldest, newest uint64, err error) {
	s, err := openStore(dir)
	if err != nil {
		return nil, 0, 0, err
	}
	oldest, newest = s.Marks()
	err = s.Scan(nil, nil, func(key, value []byte) bool {
		records.Put(key, value)
		return true
	})
	return records, oldest, newest, errors.Join(err, s.Close())
}

func TestReplayMendsATornStore(t *testing.T) {
	for _, behind := range tiers {
		dir, old := t.TempDir(), t.TempDir()
		applyAndClose(t, old, 1, 2)
		applyAndClose(t, dir, 1, 5)
		want, _, _, err := readAll(dir)
		check(t, err)
		check(t, os.RemoveAll(filepath.Join(dir, behind)))
		check(t, os.Rename(filepath.Join(old, behind), filepath.Join(dir, behind)))

		// A second crash interrupts the first replay.
		for _, replay := range [][2]uint64{{3, 3}, {4, 5}} {
			if _, oldest, newest, err := readAll(dir); err != nil || oldest != replay[0]-1 || newest != 5 {
				t.Fatalf("%s behind: marks %d and %d (%v), want %d and 5", behind, oldest, newest, err, replay[0]-1)
			}
			applyAndClose(t, dir, replay[0], replay[1])
		}
		if got, oldest, _, err := readAll(dir); err != nil || oldest != 5 || !bytes.Equal(got, want) {
			t.Fatalf("%s behind: after the replay the mark is %d (%v), or the records differ", behind, oldest, err)
		}
	}
}

func TestDamageIsReported(t *testing.T) {
	damages := map[string]func(path string, content []byte) error{
		"removed":   func(path string, _ []byte) error { return os.Remove(path) },
		"truncated": func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/2)) },
		"flipped": func(path string, content []byte) error {
			content[len(content)/2] ^= 1
			return os.WriteFile(path, content, 0o600)
		},
	}
	for _, tier := range tiers {
		for name, damage := range damages {
			dir := t.TempDir()
			applyAndClose(t, dir, 1, 5)
			paths, err := filepath.Glob(filepath.Join(dir, tier, "*.sst"))
			check(t, err)
			for _, path := range paths {
				content, err := os.ReadFile(path)
				check(t, errors.Join(err, damage(path, content)))
			}
			if _, _, _, err := readAll(dir); !errors.Is(err, variant.ErrCorrupt) {
				t.Errorf("%s tier, files %s: got %v", tier, name, err)
			}
		}
	}
}
