// Package hugepage puts the Go heap on huge pages.
//
// Executors and the load generator look things up at random in gigabytes, and in
// a virtual machine each such read on small pages spends longer finding the
// page than fetching the bytes. Most kernels give huge pages only to those who
// ask, and the Go runtime does not.
package hugepage

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// Reserve asks for huge pages under the next so many bytes of heap. It grows the
// heap without touching it, marks those addresses, and frees them for reuse.
func Reserve(bytes int64) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // without them, the heap is only slower
	debug.FreeOSMemory()
}
