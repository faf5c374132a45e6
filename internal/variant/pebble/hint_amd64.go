package pebble

import "unsafe"

//go:noescape
func hintLines(first unsafe.Pointer, sizeBytes int)
