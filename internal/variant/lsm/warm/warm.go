// Package warm asks the processor for memory that will soon be used, and does not wait for it.
//
// These are hints. They read nothing and cannot fault, so the memory may be nil, or be changing under another goroutine.
// Those that end in ToWrite also take the lines from other processors, which a store would otherwise wait for.
package warm

import "unsafe"

// Line asks for the cache line in which something begins.
func Line[T any](at *T) { toRead(unsafe.Pointer(at), 1) }

// Object asks for all of something.
func Object[T any](at *T) { toRead(unsafe.Pointer(at), unsafe.Sizeof(*at)) }

// ObjectToWrite is Object for something that will be changed.
func ObjectToWrite[T any](at *T) { toWrite(unsafe.Pointer(at), unsafe.Sizeof(*at)) }

// List asks for all of a list.
func List[T any](list []T) {
	if len(list) > 0 {
		toRead(unsafe.Pointer(&list[0]), uintptr(len(list))*unsafe.Sizeof(list[0]))
	}
}

// ListToWrite is List for one that will be changed.
func ListToWrite[T any](list []T) {
	if len(list) > 0 {
		toWrite(unsafe.Pointer(&list[0]), uintptr(len(list))*unsafe.Sizeof(list[0]))
	}
}

// RoomToWrite asks for the room of a buffer's first items, as far as it has any.
func RoomToWrite[T any](buffer []T, items int) { ListToWrite(buffer[:min(cap(buffer), items)]) }

// Text asks for all of a string.
func Text(text string) {
	if text != "" {
		toRead(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text)))
	}
}

// Closure asks for the first of what a condition has captured.
func Closure[T any](condition func(T) bool) {
	toRead(*(*unsafe.Pointer)(unsafe.Pointer(&condition)), 1)
}
