//go:build !amd64

package bolt

import "unsafe"

func warmBytes(unsafe.Pointer, uintptr) {}
