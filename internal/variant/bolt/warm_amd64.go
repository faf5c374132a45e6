package bolt

import "unsafe"

//go:noescape
func warmBytes(from unsafe.Pointer, length uintptr)
