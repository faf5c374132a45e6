// Package hugepage puts the Go heap on huge pages.
//
// Executors and the load generator look things up at random in gigabytes, and in
// a virtual machine each such read on small pages spends longer finding the
// page than fetching the bytes. Most kernels give huge pages only to those who
// ask, and the Go runtime does not.
package hugepage

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Reserve asks for huge pages under the next so many bytes of heap. It grows the
// heap without touching it, marks those addresses, and frees them for reuse.
// From then on it fetches those pages just before the heap needs them. A program calls it once.
func Reserve(bytes int64) {
	start := mark(bytes)
	debug.FreeOSMemory()
	r := &reservation{start: start, bytes: bytes, otherBytes: readHeap().heldBytes}
	go r.keepAhead()
}

// mark returns an address and no pointer, which would keep the space from being freed.
func mark(bytes int64) uintptr {
	space := Untouched(bytes)
	_ = unix.Madvise(space, unix.MADV_HUGEPAGE) // without them, the heap is only slower
	return uintptr(unsafe.Pointer(unsafe.SliceData(space)))
}

// Untouched takes so many bytes of heap, and touches only the first. Nobody may
// read them, since they are not cleared.
//
// A slice from make would not do: the runtime clears all of that if any page of
// it was in use before, which takes seconds for a gigabyte. A Builder's is never cleared.
func Untouched(bytes int64) []byte {
	var space strings.Builder
	space.Grow(int(bytes))
	space.WriteByte(0) // an empty string has no address
	return unsafe.Slice(unsafe.StringData(space.String()), bytes)
}
