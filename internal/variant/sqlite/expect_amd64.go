package sqlite

import "unsafe"

//go:noescape
func expectBytes(first unsafe.Pointer, n int)
