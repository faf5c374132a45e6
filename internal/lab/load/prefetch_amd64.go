package load

import "unsafe"

//go:noescape
func prefetchLines(at unsafe.Pointer, bytes uintptr)
