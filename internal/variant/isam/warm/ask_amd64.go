package warm

import "unsafe"

// ask starts the loading of at least one byte, and does not wait for it.
//
//go:noescape
func ask(start unsafe.Pointer, bytes int)
