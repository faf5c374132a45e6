package bolt

import "unsafe"

// Finding a record is mostly waiting for memory, one load after another. So work
// goes in stages over many records: each stage warms, for all of them, what the
// next will read, and the processor overlaps the waits.

// warm starts to bring a value into the processor's cache. It reads nothing and
// does not wait, so p may be nil, or belong to another goroutine.
func warm[T any](p *T) {
	if p != nil {
		warmBytes(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// warmAll warms the elements of a slice.
func warmAll[T any](s []T) {
	if len(s) > 0 {
		warmBytes(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}
