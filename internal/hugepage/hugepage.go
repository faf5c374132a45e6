// Package hugepage puts the Go heap on huge pages.
//
// Executors and the load generator look things up at random in gigabytes, and in
// a virtual machine each such read on small pages spends longer finding the
// page than fetching the bytes. Most kernels give huge pages only to those who
// ask, and the Go runtime does not.
package hugepage

import (
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	pageBytes = 2 << 20

	// Every lookPeriod, the pages around the heap's end are touched: a few before it,
	// and as many beyond it as the heap has, up to aheadBytes.
	lookPeriod  = 20 * time.Millisecond
	behindBytes = 16 << 20
	aheadBytes  = 48 << 20
)

// Reserve asks for huge pages under the next so many bytes of heap. It grows the
// heap without touching it, marks those addresses, and frees them for reuse.
func Reserve(bytes int64) {
	start := mark(bytes)
	debug.FreeOSMemory()
	go touchAhead(start, bytes, heapBytes())
}

func mark(bytes int64) (start uintptr) {
	reserved := make([]byte, bytes)
	_ = unix.Madvise(reserved, unix.MADV_HUGEPAGE) // without them, the heap is only slower
	return uintptr(unsafe.Pointer(unsafe.SliceData(reserved)))
}

// touchAhead takes the faults of a growing heap, which would otherwise stall whoever
// allocates next: in a virtual machine the first touch of a huge page can take 7 ms.
// The runtime uses the lowest free addresses first, so the heap's size tells where it ends.
func touchAhead(start uintptr, reservedBytes, earlierBytes int64) {
	var lastEnd int64
	for range time.Tick(lookPeriod) {
		end := (heapBytes() - earlierBytes) &^ (pageBytes - 1)
		if end == lastEnd {
			continue
		}
		lastEnd = end
		for at := max(end-behindBytes, 0); at < min(end+min(end, aheadBytes), reservedBytes-pageBytes); at += pageBytes {
			// This changes no byte, and if it fails the fault comes later.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start+uintptr(at), pageBytes, unix.MADV_POPULATE_WRITE)
		}
	}
}

// heapBytes is what the heap has taken and not given back.
func heapBytes() (total int64) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	for _, s := range samples {
		total += int64(s.Value.Uint64())
	}
	return total
}
