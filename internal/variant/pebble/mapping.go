package pebble

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A block of a mapped file is searched where the page cache has it, for a fraction
// of what a system call costs. But mapped pages count as the process's memory. So
// the busiest files are mapped, as far as the rest of the process leaves room.

const (
	tendPeriod = time.Second

	// Of Options.MemoryBytes, as divisors: what is left unused for the heap to grow
	// into before the next look, and the least and most that may be mapped.
	marginShare      = 10
	leastMappedShare = 20
	mostMappedShare  = 2
)

// mapping is a table file's place in memory. Only inUse and reads are for readers;
// the rest belongs to whoever holds durableTier.renewing.
type mapping struct {
	inUse atomic.Bool // if so, data is valid until the file is closed
	data  []byte

	_     [lineBytes]byte
	reads atomic.Uint64 // a sample, since the last look
	heat  float64       // recent reads for each byte
}

// use maps a file or gives its pages up. A file that cannot be mapped is just read.
func (m *mapping) use(f *tableFile, wanted bool) {
	if wanted && m.data == nil {
		m.data, _ = unix.Mmap(int(f.file.Fd()), 0, int(f.sizeBytes), unix.PROT_READ, unix.MAP_SHARED)
	}
	if m.inUse.Swap(wanted && m.data != nil) && !wanted {
		_ = unix.Madvise(m.data, unix.MADV_DONTNEED) // this fails only for a bad address
	}
}

func (m *mapping) close() {
	if m.data != nil {
		_ = unix.Munmap(m.data) // likewise
	}
}

// priority favours a file that is mapped, so that near equals do not take turns.
func (m *mapping) priority() float64 {
	if m.inUse.Load() {
		return 1.5*m.heat + 1e-12
	}
	return m.heat
}

// tendFiles keeps the right files mapped. It also readies them, even in a standby,
// so that a promotion need not.
func (t *durableTier) tendFiles() {
	for ticks := time.Tick(tendPeriod); ; {
		select {
		case <-t.closing:
			return
		case <-ticks:
		}
		t.renewing.Lock()
		for _, f := range t.view.Load().files.byPath {
			_ = f.ready() // the error stays, for whoever reads the file
			f.mapping.heat = f.mapping.heat*0.75 + float64(f.mapping.reads.Swap(0))/float64(f.sizeBytes)
		}
		t.mapBusiestFiles()
		t.renewing.Unlock()
	}
}

func (t *durableTier) mapBusiestFiles() {
	files := slices.SortedFunc(maps.Values(t.view.Load().files.byPath), func(a, b *tableFile) int {
		return cmp.Compare(b.mapping.priority(), a.mapping.priority())
	})
	roomBytes := t.memoryBytes / leastMappedShare
	if used, err := anonymousBytes(); err == nil {
		roomBytes = max(roomBytes, min(t.memoryBytes-t.memoryBytes/marginShare-used, t.memoryBytes/mostMappedShare))
	}
	for _, f := range files {
		roomBytes -= f.sizeBytes
		f.mapping.use(f, roomBytes >= 0)
	}
}

// anonymousBytes is the process's resident memory apart from files.
func anonymousBytes() (int64, error) {
	text, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return 0, err
	}
	var virtualPages, residentPages, filePages int64
	_, err = fmt.Sscan(string(text), &virtualPages, &residentPages, &filePages)
	return (residentPages - filePages) * int64(os.Getpagesize()), err
}
