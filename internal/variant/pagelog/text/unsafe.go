package text

import (
	"encoding/binary"
	"strings"
	"sync/atomic"
	"unsafe"
)

// Of returns b as a string without copying it. The bytes must not change while the string is in use.
func Of(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// Bytes returns the bytes of s without copying them. They must only be read.
func Bytes(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// Prefetch has the processor start to load a string, and does not wait. A miss of its cache costs as much as
// a thousand instructions, so whoever has many lookups to make takes them one stage at a time, with this in between.
func Prefetch(s string) {
	if s != "" {
		prefetch(uintptr(unsafe.Pointer(unsafe.StringData(s))), uintptr(len(s)))
	}
}

// PrefetchAt is Prefetch for any value.
func PrefetchAt[T any](p *T) { prefetch(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// Atomic is a string that can be replaced or extended while others read it. Its zero value is empty. It points at a trailer that
// follows the string, with its length and the room after the trailer, so it costs one allocation and one load less than a *string.
type Atomic struct{ end atomic.Pointer[trailer] }

// TrailerBytes lie between a string and what Extend adds to it.
const TrailerBytes = 8

type trailer [TrailerBytes]byte

func (t *trailer) length() int { return int(binary.LittleEndian.Uint32(t[:])) }

func (t *trailer) room() int { return int(binary.LittleEndian.Uint32(t[4:])) }

// Load returns the string.
func (a *Atomic) Load() string {
	end := a.end.Load()
	if end == nil {
		return ""
	}
	return unsafe.String((*byte)(unsafe.Add(unsafe.Pointer(end), -end.length())), end.length())
}

// Footprint returns the memory that it holds.
func (a *Atomic) Footprint() int {
	end := a.end.Load()
	if end == nil {
		return 0
	}
	return end.length() + TrailerBytes + end.room()
}

func bytesFor(parts [][]byte) int {
	total := TrailerBytes
	for _, part := range parts {
		total += len(part)
	}
	return total
}

// Store joins some parts, and leaves at least so much room to extend them. Together these are shorter than 4 GiB.
func (a *Atomic) Store(roomBytes int, parts ...[]byte) {
	// Unlike make, a builder does not clear its memory.
	var whole strings.Builder
	whole.Grow(bytesFor(parts) + roomBytes)
	whole.WriteByte(0) // an empty string has no address
	a.fill(unsafe.Slice(unsafe.StringData(whole.String()), whole.Cap()), 0, parts)
}

// Extend adds some parts if there is room, and reports whether it has. Of those that share a string, only one may ever extend it.
func (a *Atomic) Extend(parts ...[]byte) bool {
	end := a.end.Load()
	if end == nil || end.room() < bytesFor(parts) {
		return false
	}
	room := unsafe.Slice(&end[0], TrailerBytes+end.room())[TrailerBytes:]
	a.fill(room, end.length()+TrailerBytes, parts)
	return true
}

// fill is given memory that nobody has seen, and how much of the string comes before it.
func (a *Atomic) fill(room []byte, length int, parts [][]byte) {
	for _, part := range parts {
		length += len(part)
		room = room[copy(room, part):]
	}
	binary.LittleEndian.PutUint32(room, uint32(length))
	binary.LittleEndian.PutUint32(room[4:], uint32(len(room)-TrailerBytes))
	a.end.Store((*trailer)(room))
}

// Share gives a the string that another has.
func (a *Atomic) Share(other *Atomic) { a.end.Store(other.end.Load()) }

// IsSet reports whether anything was stored, without touching its memory.
func (a *Atomic) IsSet() bool { return a.end.Load() != nil }

// Clear undoes Store.
func (a *Atomic) Clear() { a.end.Store(nil) }

// Prefetch is for so many bytes at the string's end, which may be more than it has.
func (a *Atomic) Prefetch(bytes int) {
	end := a.end.Load()
	if end != nil {
		prefetch(uintptr(unsafe.Pointer(end))-uintptr(bytes), uintptr(bytes+TrailerBytes))
	}
}
