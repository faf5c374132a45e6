package sqlite

import (
	"fmt"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// leadBytes is how much of a region is made ready before it is needed.
	leadBytes = 4 * hugePageBytes
)

// region is zeroed memory outside the Go heap, in huge pages if the kernel has
// them. The machine's tables are large and read at random, so with small pages
// most of a lookup is spent translating its addresses.
type region struct {
	bytes    []byte
	taken    atomic.Int64
	readying sync.WaitGroup
}

func mapRegion(size int) (*region, error) {
	b, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("sqlite: mapping %d bytes: %w", size, err)
	}
	_ = unix.Madvise(b, unix.MADV_HUGEPAGE) // without them it is only slower
	processAllowance.charge(size)
	return &region{bytes: b}, nil
}

// take returns the offset of n bytes that nobody has had, if there are so many.
func (r *region) take(n int) (offset int, ok bool) {
	end := int(r.taken.Add(int64(n)))
	offset = end - n
	// The first touch of a huge page is a pause, best taken by another goroutine.
	from, to := (offset+leadBytes)&^(hugePageBytes-1), min((end+leadBytes)&^(hugePageBytes-1), len(r.bytes))
	if offset == 0 {
		from = 0
	}
	if from < to {
		r.readying.Go(func() { _ = unix.Madvise(r.bytes[from:to], unix.MADV_POPULATE_WRITE) })
	}
	return offset, end <= len(r.bytes)
}

// takeValues takes n values that hold no pointers. The region must have room.
func takeValues[T any](r *region, n int) []T {
	var value T
	size := n * int(unsafe.Sizeof(value))
	offset, _ := r.take(size)
	return unsafe.Slice((*T)(unsafe.Pointer(&r.bytes[offset:][:size][0])), n)
}

func (r *region) unmap() {
	r.readying.Wait()
	_ = unix.Munmap(r.bytes) // fails only for memory that was not mapped
	processAllowance.charge(-len(r.bytes))
}
