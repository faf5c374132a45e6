// Package warm asks for lines of memory ahead of their use, so that the processor waits for many at once and works
// meanwhile. A line that is in none of its caches costs as much as a thousand instructions.
//
// This is the variant's only use of unsafe and of assembly. It names lines within objects that it was given, which
// others may be writing to, and nothing depends on what they hold.
package warm

import "unsafe"

// mostBytes bounds what is asked for of one slice or string.
const mostBytes = 4096

// Object asks for one object, unless that is nil.
func Object[T any](object *T) {
	if object != nil {
		ask(unsafe.Pointer(object), int(unsafe.Sizeof(*object)))
	}
}

// Slice asks for some elements.
func Slice[T any](elements []T) {
	if len(elements) > 0 {
		ask(unsafe.Pointer(&elements[0]), min(len(elements)*int(unsafe.Sizeof(elements[0])), mostBytes))
	}
}

// String asks for a string.
func String(s string) {
	if s != "" {
		ask(unsafe.Pointer(unsafe.StringData(s)), min(len(s), mostBytes))
	}
}
