//go:build !amd64

package prefetch

import (
	"runtime"
	"unsafe"
)

// span makes plain loads, whose results nothing waits for.
//
//go:norace
func span(start unsafe.Pointer, bytes uintptr) {
	const lineBytes = 64
	var sum byte
	for at := uintptr(0); at < bytes && start != nil; at += lineBytes {
		sum += *(*byte)(unsafe.Add(start, at))
	}
	runtime.KeepAlive(sum)
}
