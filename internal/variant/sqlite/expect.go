package sqlite

import "unsafe"

// expect has the processor fetch a value that will soon be used, and does not wait
// for it. The machine's tables are far larger than the processor's caches, so most
// of its time would otherwise go to waiting for one line after another.
func expect[T any](value *T) { expectBytes(unsafe.Pointer(value), int(unsafe.Sizeof(*value))) }

func expectString(s string) { expectBytes(unsafe.Pointer(unsafe.StringData(s)), len(s)) }

func expectSlice[T any](values []T) {
	var value T
	expectBytes(unsafe.Pointer(unsafe.SliceData(values)), len(values)*int(unsafe.Sizeof(value)))
}
