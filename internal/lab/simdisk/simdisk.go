// Package simdisk is a disk in memory that keeps the promises of disk.FS and no
// others: a power cut forgets or tears whatever was not synced, and no later sync
// makes up for one that failed.
package simdisk

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"ledgerline/internal/core/disk"
)

// sectorBytes is the unit in which a write is torn. It is smaller than a real
// sector, so that short writes tear too.
const sectorBytes = 64

// Op is an operation that changes the disk.
type Op string

// The operations that Disk.Before is told of.
const (
	Create Op = "create"
	Write  Op = "write"
	Sync   Op = "sync"
	Rename Op = "rename"
	Remove Op = "remove"
)

// Disk is one node's folder, for one goroutine at a time.
type Disk struct {
	// Before, unless nil, is called ahead of each change. It may take its time,
	// and its error takes the place of the change.
	Before func(op Op, name string) error

	segmentBytes int64
	files        map[string]*file
	// salts are the same in every run, so that a seed replays.
	salts rand.PCG
}

// New returns an empty disk, on which logs are cut into segments of that size.
func New(segmentBytes int64) *Disk {
	return &Disk{segmentBytes: segmentBytes, files: map[string]*file{}}
}

func (d *Disk) before(op Op, name string) error {
	if d.Before == nil {
		return nil
	}
	return d.Before(op, name)
}

// Open implements disk.FS.
func (d *Disk) Open(name string) (disk.File, error) {
	if d.files[name] == nil {
		if err := d.before(Create, name); err != nil {
			return nil, err
		}
		d.files[name] = &file{disk: d, name: name}
	}
	return d.files[name], nil
}

// List implements disk.FS.
func (d *Disk) List(dir string) (names []string, err error) {
	for name := range d.files {
		if rest, ok := strings.CutPrefix(name, dir+"/"); ok || dir == "." {
			first, _, _ := strings.Cut(rest, "/")
			names = append(names, first)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// Rename implements disk.FS.
func (d *Disk) Rename(from, to string) error {
	f := d.files[from]
	if f == nil {
		return fs.ErrNotExist
	}
	if err := d.before(Rename, from); err != nil {
		return err
	}
	delete(d.files, from)
	d.files[to], f.name = f, to
	return nil
}

// Remove implements disk.FS.
func (d *Disk) Remove(name string) error {
	if err := d.before(Remove, name); err != nil {
		return err
	}
	maps.DeleteFunc(d.files, func(path string, _ *file) bool { return within(path, name) })
	return nil
}

// SegmentBytes implements disk.FS.
func (d *Disk) SegmentBytes() int64 { return d.segmentBytes }

// HoldsRoom implements disk.FS. A simulated disk has no blocks.
func (d *Disk) HoldsRoom() bool { return false }

// Salt implements disk.FS.
func (d *Disk) Salt() uint64 { return d.salts.Uint64() }

func within(path, name string) bool {
	rest, ok := strings.CutPrefix(path, name)
	return ok && (rest == "" || rest[0] == '/')
}

func (d *Disk) inOrder() (files []*file) {
	for _, name := range slices.Sorted(maps.Keys(d.files)) {
		files = append(files, d.files[name])
	}
	return files
}

// CutPower leaves each file with none, all, or any of its unsynced sectors.
func (d *Disk) CutPower(random *rand.Rand) {
	for _, f := range d.inOrder() {
		survival := []float64{0, 0, 0.5, 0.9, 1}[random.IntN(5)]
		for _, e := range f.unsynced {
			for start := e.start; start < e.end; {
				end := min(start-start%sectorBytes+sectorBytes, e.end)
				if random.Float64() < survival {
					f.durable = writeAt(f.durable, f.cached[start:end], start)
				}
				start = end
			}
		}
		f.cached, f.unsynced = bytes.Clone(f.durable), nil
	}
}

// Backup returns a disk that holds what has been synced to this one.
func (d *Disk) Backup() *Disk {
	backup := New(d.segmentBytes)
	backup.salts = d.salts
	for name, f := range d.files {
		backup.files[name] = &file{disk: backup, name: name, cached: bytes.Clone(f.durable), durable: bytes.Clone(f.durable)}
	}
	return backup
}

// Synced returns a disk with what has been synced of one folder. Nothing that is done to it changes this one's course.
func (d *Disk) Synced(dir string) *Disk {
	synced := New(d.segmentBytes)
	for name, f := range d.files {
		if within(name, dir) {
			synced.files[name] = &file{disk: synced, name: name, cached: bytes.Clone(f.durable)}
		}
	}
	return synced
}

// Corrupt turns over one synced bit, if there is any, and names its file.
func (d *Disk) Corrupt(random *rand.Rand) (name string) {
	files := slices.DeleteFunc(d.inOrder(), func(f *file) bool { return len(f.durable) == 0 })
	if len(files) == 0 {
		return ""
	}
	f := files[random.IntN(len(files))]
	at, bit := random.IntN(len(f.durable)), byte(1)<<random.IntN(8)
	f.durable[at] ^= bit
	f.cached[at] ^= bit
	return f.name
}

// Bytes is the size of all the files in a folder.
func (d *Disk) Bytes(dir string) (size int) {
	for path, f := range d.files {
		if within(path, dir) {
			size += len(f.cached)
		}
	}
	return size
}

// Holds reports whether these bytes have been synced to some file in a folder.
func (d *Disk) Holds(dir string, data []byte) bool {
	for path, f := range d.files {
		if within(path, dir) && bytes.Contains(f.durable, data) {
			return true
		}
	}
	return false
}

// file is its contents as readers see them, and as a power cut would leave them.
// The two differ only in the unsynced extents, and where a sync has failed.
type file struct {
	disk            *Disk
	name            string
	cached, durable []byte
	unsynced        []extent
}

type extent struct{ start, end int }

func writeAt(contents, p []byte, offset int) []byte {
	contents = append(contents, make([]byte, max(offset+len(p)-len(contents), 0))...)
	copy(contents[offset:], p)
	return contents
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	if n = copy(p, f.cached[min(int(offset), len(f.cached)):]); n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.disk.before(Write, f.name); err != nil {
		return 0, err
	}
	f.cached = writeAt(f.cached, p, int(offset))
	f.unsynced = append(f.unsynced, extent{int(offset), int(offset) + len(p)})
	return len(p), nil
}

func (f *file) Sync() error {
	if err := f.disk.before(Sync, f.name); err != nil {
		f.LoseUnsynced()
		return err
	}
	for _, e := range f.unsynced {
		f.durable = writeAt(f.durable, f.cached[e.start:e.end], e.start)
	}
	f.unsynced = f.unsynced[:0]
	return nil
}

// LoseUnsynced does what Linux does when a sync fails: readers still see the bytes,
// but they reach the disk only if they are written again.
func (f *file) LoseUnsynced() { f.unsynced = f.unsynced[:0] }

// Truncate is durable at once, which is as harsh as a real disk can be.
func (f *file) Truncate(size int64) error {
	if err := f.Sync(); err != nil {
		return err
	}
	f.cached, f.durable = f.cached[:size], f.durable[:min(size, int64(len(f.durable)))]
	return nil
}

func (f *file) Size() (int64, error) { return int64(len(f.cached)), nil }

func (f *file) Close() error { return nil }

// CheckName has nothing to find, since nobody but its node removes a simulated file.
func (f *file) CheckName() error { return nil }

func (f *file) Allocate(int64) error { return nil }

func (f *file) Pace() {}
