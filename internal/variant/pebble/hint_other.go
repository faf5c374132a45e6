//go:build !amd64

package pebble

import "unsafe"

func hintLines(unsafe.Pointer, int) {}
