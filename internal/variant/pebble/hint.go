package pebble

import "unsafe"

// lineBytes is the size of a line of the processor's cache.
const lineBytes = 64

// hint asks the processor to fetch what p points to. Unlike a read, it is not waited
// for, even by the next atomic write.
func hint[T any](p *T) { hintLines(unsafe.Pointer(p), 1) }

func hintString(s string) { hintLines(unsafe.Pointer(unsafe.StringData(s)), len(s)) }
