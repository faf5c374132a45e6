//go:build amd64 || arm64

package warm

import "unsafe"

//go:noescape
func toRead(start unsafe.Pointer, length uintptr)

//go:noescape
func toWrite(start unsafe.Pointer, length uintptr)
