//go:build !amd64

package sqlite

import "unsafe"

func expectBytes(unsafe.Pointer, int) {}
