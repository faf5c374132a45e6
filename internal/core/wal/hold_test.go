package wal

import (
	"errors"
	"math"
	"slices"
	"syscall"
	"testing"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/lab/simdisk"
)

// greedyDisk has a neighbour who, once it has filled the disk, takes every block that is freed.
type greedyDisk struct {
	disk.FS
	full bool
	// allocated has the bytes that each file has blocks for.
	allocated map[string]int64
}

func newGreedyDisk() *greedyDisk {
	return &greedyDisk{FS: simdisk.New(testSegmentBytes), allocated: map[string]int64{}}
}

func (d *greedyDisk) HoldsRoom() bool { return true }

func (d *greedyDisk) Open(name string) (disk.File, error) {
	file, err := d.FS.Open(name)
	return greedyFile{file, d, name}, err
}

func (d *greedyDisk) Remove(name string) error {
	delete(d.allocated, name)
	return d.FS.Remove(name)
}

type greedyFile struct {
	disk.File
	disk *greedyDisk
	name string
}

func (f greedyFile) Allocate(size int64) error {
	if size <= f.disk.allocated[f.name] {
		return nil
	}
	if f.disk.full {
		return syscall.ENOSPC
	}
	f.disk.allocated[f.name] = size
	return nil
}

func (f greedyFile) WriteAt(p []byte, offset int64) (int, error) {
	err := f.Allocate(offset + int64(len(p)))
	if err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}

func (f greedyFile) Truncate(size int64) error {
	f.disk.allocated[f.name] = min(size, f.disk.allocated[f.name])
	return f.File.Truncate(size)
}

func appendAndSync(l *Log, n int) error {
	_, err := l.Append(numbered(n))
	return errors.Join(err, l.Sync())
}

func TestALogGoesOnInTheRoomThatItHolds(t *testing.T) {
	const perSegment = 3
	for _, trims := range []bool{false, true} {
		for before := range 2 * perSegment * segmentsPerHeld * maxSpares {
			d := newGreedyDisk()
			l, err := Open(d, dir, nil)
			must(t, err)
			for n := range before {
				must(t, appendAndSync(l, n))
				if trims && n%40 == 39 {
					must(t, l.Trim(math.MaxUint64))
				}
			}
			d.full = true
			synced := before
			for appendAndSync(l, synced) == nil {
				synced++
			}
			if owed := perSegment * min(1+before/perSegment/segmentsPerHeld, maxSpares); synced-before < owed {
				t.Fatalf("after %d records, a full disk took %d more, and not %d", before, synced-before, owed)
			}
			var found []int
			must(t, Read(d, dir, func(_ Location, record []byte) error {
				found = append(found, number(t, record))
				return nil
			}))
			if !slices.Contains(found, before) || found[len(found)-1] != synced-1 {
				t.Fatalf("records %d to %d were synced on a full disk, but the log has %v", before, synced-1, found)
			}
		}
	}
}

func TestRestartsDoNotAddToTheRoomThatALogHolds(t *testing.T) {
	const restarts = 20
	d := newGreedyDisk()
	for range restarts {
		l, err := Open(d, dir, nil)
		must(t, err)
		must(t, l.Sync(), l.Close())
	}
	var total int64
	for _, bytes := range d.allocated {
		total += bytes
	}
	if most := 2*testSegmentBytes + restarts*2*headerBytes; total > most {
		t.Errorf("the log takes %d bytes, and should take at most %d", total, most)
	}
}
