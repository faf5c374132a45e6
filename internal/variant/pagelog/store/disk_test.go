package store

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/variant"
)

// memoryDisk is a Disk and a variant.Reader that knows what has been synced.
type memoryDisk struct {
	mu             sync.Mutex
	names, durable map[string]*memoryFile
	// changing, unless nil, is called with the lock held before each change.
	changing     func()
	writtenBytes int64
	// pressed has what Press was last given.
	pressed atomic.Value
}

type memoryFile struct {
	disk        *memoryDisk
	data        []byte
	syncedBytes int
	// stale is what the file held before it was overwritten.
	stale []byte
}

func newMemoryDisk() *memoryDisk {
	return &memoryDisk{names: map[string]*memoryFile{}, durable: map[string]*memoryFile{}}
}

// afterPowerCut needs the lock. Each name that was not synced is old or new, and what was not synced of a file is cut short and spoilt.
func (d *memoryDisk) afterPowerCut(random *rand.Rand) *memoryDisk {
	after := newMemoryDisk()
	either := maps.Clone(d.names)
	maps.Copy(either, d.durable)
	for _, name := range slices.Sorted(maps.Keys(either)) {
		file := []*memoryFile{d.names[name], d.durable[name]}[random.IntN(2)]
		if file == nil {
			continue
		}
		data := slices.Clone(file.data[:file.syncedBytes+random.IntN(len(file.data)-file.syncedBytes+1)])
		clear(data[file.syncedBytes+(len(data)-file.syncedBytes)/2:])
		data = append(data, file.stale[min(len(data), len(file.stale)):]...)
		after.names[name] = &memoryFile{after, data, len(data), nil}
	}
	after.durable = maps.Clone(after.names)
	return after
}

func (d *memoryDisk) change(make func()) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.changing != nil {
		d.changing()
	}
	make()
	return nil
}

func (d *memoryDisk) List() ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.names)), nil
}

func (d *memoryDisk) Open(name string) (io.ReadCloser, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.names[name] == nil {
		return nil, os.ErrNotExist
	}
	return io.NopCloser(bytes.NewReader(d.names[name].data)), nil
}

func (d *memoryDisk) Check(name string) error {
	_, err := d.Open(name)
	return expected(name, err)
}

func (d *memoryDisk) Create(name string) (Appender, error) {
	file := &memoryFile{disk: d}
	return file, d.change(func() { d.names[name] = file })
}

func (d *memoryDisk) Overwrite(name string) (Appender, error) {
	var file *memoryFile
	err := d.change(func() {
		file = d.names[name]
		file.stale = append(file.data, file.stale[min(len(file.data), len(file.stale)):]...)
		file.data = nil
		file.syncedBytes = 0
	})
	return file, err
}

func (d *memoryDisk) Rename(from, to string) error {
	return d.change(func() {
		d.names[to] = d.names[from]
		delete(d.names, from)
	})
}

func (d *memoryDisk) Remove(name string) error { return d.change(func() { delete(d.names, name) }) }

func (d *memoryDisk) Sync() error { return d.change(func() { d.durable = maps.Clone(d.names) }) }

func (d *memoryDisk) Press(share float64) { d.pressed.Store(share) }

func (f *memoryFile) Write(p []byte) (int, error) {
	return len(p), f.disk.change(func() {
		f.data = append(f.data, p...)
		f.disk.writtenBytes += int64(len(p))
	})
}

func (f *memoryFile) Sync() error { return f.disk.change(func() { f.syncedBytes = len(f.data) }) }

func (f *memoryFile) Close() error { return nil }

type memoryReader struct{ disk *memoryDisk }

func (r memoryReader) Open(name string) (variant.File, error) {
	r.disk.mu.Lock()
	defer r.disk.mu.Unlock()
	if r.disk.names[name] == nil {
		return nil, os.ErrNotExist
	}
	return r.disk.names[name], nil
}

func (memoryReader) Buffer(blocks int) []byte { return make([]byte, blocks*variant.BlockBytes) }

func (r memoryReader) Read(batch []variant.Read) error {
	r.disk.mu.Lock()
	defer r.disk.mu.Unlock()
	for i, read := range batch {
		data := read.File.(*memoryFile).data
		batch[i].Filled = copy(read.Into, data[min(int(read.Offset), len(data)):])
	}
	return nil
}
