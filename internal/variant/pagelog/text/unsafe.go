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
		prefetch(unsafe.StringData(s), uintptr(len(s)))
	}
}

// PrefetchAt is Prefetch for any value.
func PrefetchAt[T any](p *T) { prefetch((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// Atomic is a string that can be replaced while others read it. Its zero value is empty. It points at
// the string's length, which its bytes follow, so it costs one allocation and one load less than a *string.
type Atomic struct{ start atomic.Pointer[byte] }

const lengthBytes = 4

// Load returns the string.
func (a *Atomic) Load() string {
	start := a.start.Load()
	if start == nil {
		return ""
	}
	length := binary.LittleEndian.Uint32(unsafe.Slice(start, lengthBytes))
	return unsafe.String(start, lengthBytes+int(length))[lengthBytes:]
}

// Store joins some parts, which together are shorter than 4 GiB.
func (a *Atomic) Store(parts ...[]byte) {
	total := 0
	for _, part := range parts {
		total += len(part)
	}
	var length [lengthBytes]byte
	binary.LittleEndian.PutUint32(length[:], uint32(total))
	var whole strings.Builder
	whole.Grow(lengthBytes + total)
	whole.Write(length[:])
	for _, part := range parts {
		whole.Write(part)
	}
	a.start.Store(unsafe.StringData(whole.String()))
}

// Share gives a the string that another has.
func (a *Atomic) Share(other *Atomic) { a.start.Store(other.start.Load()) }

// IsSet reports whether anything was stored, without touching its memory.
func (a *Atomic) IsSet() bool { return a.start.Load() != nil }

// Clear undoes Store.
func (a *Atomic) Clear() { a.start.Store(nil) }

// Prefetch is for so many bytes at the string's start, which may be more than it has.
func (a *Atomic) Prefetch(bytes int) {
	start := a.start.Load()
	if start != nil {
		prefetch(start, uintptr(lengthBytes+bytes))
	}
}
