// Package warm has the processor wait for many lines of memory at once, which it would otherwise wait
// for one by one. A line that is in none of its caches costs as much as a thousand instructions.
//
// This is the variant's only use of unsafe. It reads single bytes within objects that it was given, and nothing depends on their values.
package warm

import (
	"math/bits"
	"unsafe"
)

const (
	lineBytes = 64
	// mostLines bounds what is loaded of one object.
	mostLines = 32
)

// List is the lines that are wanted. Its zero value is empty.
type List struct {
	lines    []*byte
	searches []search
	// sum keeps the compiler from dropping the loads.
	sum byte
}

// search is what is left of a binary search.
type search struct {
	sorted []uint64
	sought uint64
}

// Search adds the lines that slices.BinarySearch would look at.
func (l *List) Search(sorted []uint64, sought uint64) {
	l.searches = append(l.searches, search{sorted, sought})
}

// Object adds the lines of one object, unless that is nil.
func Object[T any](l *List, object *T) {
	if object != nil {
		l.add(unsafe.Pointer(object), int(unsafe.Sizeof(*object)))
	}
}

// Slice adds the lines of some elements.
func Slice[T any](l *List, elements []T) {
	l.add(unsafe.Pointer(unsafe.SliceData(elements)), len(elements)*int(unsafe.Sizeof(elements[0])))
}

// String adds the lines of a string.
func (l *List) String(s string) { l.add(unsafe.Pointer(unsafe.StringData(s)), len(s)) }

func (l *List) add(start unsafe.Pointer, bytes int) {
	if bytes == 0 {
		return
	}
	l.lines = append(l.lines, (*byte)(start))
	secondLine := lineBytes - int(uintptr(start)%lineBytes)
	for at := secondLine; at < min(bytes, mostLines*lineBytes); at += lineBytes {
		l.lines = append(l.lines, (*byte)(unsafe.Add(start, at)))
	}
}

// Load reads the lines and empties the list. Others may be writing to them.
func (l *List) Load() {
	const lineNumbers = lineBytes / 8
	l.loadLines()
	// The searches go in step, until each is within a line or two.
	for len(l.searches) > 0 {
		left := l.searches[:0]
		for _, s := range l.searches {
			if len(s.sorted) > lineNumbers {
				left = append(left, s)
				l.lines = append(l.lines, (*byte)(unsafe.Pointer(&s.sorted[len(s.sorted)/2])))
			} else {
				Slice(l, s.sorted)
			}
		}
		clear(l.searches[len(left):])
		l.searches = left
		l.loadLines()
		for i := range left {
			left[i].halve()
		}
	}
}

// halve has no branch to guess wrong.
func (s *search) halve() {
	middle := len(s.sorted) / 2
	_, below := bits.Sub64(s.sorted[middle], s.sought, 0)
	upper := -int(below)
	s.sorted = s.sorted[(middle+1)&upper : middle+(len(s.sorted)-middle)&upper]
}

//go:norace
func (l *List) loadLines() {
	sum := l.sum
	for _, line := range l.lines {
		sum += *line
	}
	l.sum = sum
	clear(l.lines)
	l.lines = l.lines[:0]
}
