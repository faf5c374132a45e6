// Package prefetch asks the processor for memory that will soon be used. Unlike a load, that holds up no later
// instruction, so the wait is spent on other work. It has no other effect: the memory may be nil, or be changing.
package prefetch

import "unsafe"

// Value asks for all of a value.
func Value[T any](p *T) { span(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Slice asks for the items of a slice.
func Slice[T any](s []T) {
	span(unsafe.Pointer(unsafe.SliceData(s)), uintptr(len(s))*unsafe.Sizeof(s[0]))
}

// String asks for the bytes of a string.
func String(s string) { span(unsafe.Pointer(unsafe.StringData(s)), uintptr(len(s))) }
