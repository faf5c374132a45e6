//go:build !amd64

package load

import "unsafe"

func prefetchLines(unsafe.Pointer, uintptr) {}
