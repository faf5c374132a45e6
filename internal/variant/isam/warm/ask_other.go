//go:build !amd64

package warm

import "unsafe"

// ask reads a byte of each line. Returning their sum from a real call keeps the compiler from dropping the reads.
//
//go:norace
//go:noinline
func ask(start unsafe.Pointer, bytes int) byte {
	const lineBytes = 64
	sum := *(*byte)(unsafe.Add(start, bytes-1))
	for at := 0; at < bytes; at += lineBytes {
		sum += *(*byte)(unsafe.Add(start, at))
	}
	return sum
}
