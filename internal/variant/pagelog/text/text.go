// Package text builds and reads the strings in which this variant keeps keys and values.
// They are strings so that nothing can change one that another goroutine still holds.
package text

import "encoding/binary"

const (
	chunkBytes = 16 << 10
	// maxReusedBytes is the most memory that Reset keeps.
	maxReusedBytes = 256 << 10
	// spareBytes is the least room that Begin gives. Nearly every key and value fits in it.
	spareBytes = 512
)

// Arena makes many short strings with few allocations. A string stays valid for as long as anybody holds it, or until Reset.
type Arena struct {
	used []byte
	// leftBytes is the size of the chunks before that one.
	leftBytes int
}

// Begin returns an empty slice to append to. Nothing else may use the arena until End.
func (a *Arena) Begin() []byte {
	if cap(a.used)-len(a.used) < spareBytes {
		a.leftBytes += cap(a.used)
		a.used = make([]byte, 0, chunkBytes)
	}
	return a.used[len(a.used):]
}

// End turns what was appended since Begin into a string.
func (a *Arena) End(built []byte) string {
	if len(built) <= cap(a.used)-len(a.used) {
		a.used = a.used[:len(a.used)+len(built)]
	}
	return Of(built)
}

// Reset ends every string that the arena has made, and makes room for as many in one piece.
// Memory that is used again is still in the processor's cache, and costs the collector nothing.
func (a *Arena) Reset() {
	if a.leftBytes > 0 {
		a.used = make([]byte, 0, min(a.leftBytes+cap(a.used), maxReusedBytes))
	}
	*a = Arena{used: a.used[:0]}
}

// Copy returns a copy of s.
func (a *Arena) Copy(s string) string { return a.End(append(a.Begin(), s...)) }

// AppendUint appends v as unsigned LEB128.
func AppendUint(dst []byte, v uint64) []byte { return binary.AppendUvarint(dst, v) }

// AppendInt appends v in zigzag form.
func AppendInt(dst []byte, v int64) []byte { return binary.AppendVarint(dst, v) }

// AppendString appends the length of s, and s.
func AppendString(dst []byte, s string) []byte { return append(AppendUint(dst, uint64(len(s))), s...) }

// Fields is what is left of an encoded value. Past its end it gives zeros.
type Fields string

// Take consumes n bytes.
func (f *Fields) Take(n uint64) string {
	n = min(n, uint64(len(*f)))
	taken := (*f)[:n]
	*f = (*f)[n:]
	return string(taken)
}

// Byte consumes one byte.
func (f *Fields) Byte() byte {
	if *f == "" {
		return 0
	}
	b := (*f)[0]
	*f = (*f)[1:]
	return b
}

// Uint undoes AppendUint.
func (f *Fields) Uint() (v uint64) {
	s := *f
	for i := range len(s) {
		v |= uint64(s[i]&0x7f) << (7 * uint(i) & 63)
		if s[i] < 0x80 {
			*f = s[i+1:]
			return v
		}
	}
	*f = ""
	return 0
}

// Skip consumes some numbers, and returns them as they are written.
func (f *Fields) Skip(numbers int) string {
	s := string(*f)
	i := 0
	for ; numbers > 0 && i < len(s); i++ {
		numbers -= int(^s[i] >> 7)
	}
	*f = Fields(s[i:])
	return s[:i]
}

// Int undoes AppendInt.
func (f *Fields) Int() int64 {
	v := f.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Text undoes AppendString.
func (f *Fields) Text() string { return f.Take(f.Uint()) }

// Number returns the big-endian number in the first eight bytes of s.
func Number(s string) uint64 { return binary.BigEndian.Uint64(Bytes(s)) }

// SharedPrefix returns the number of bytes with which both strings begin.
func SharedPrefix(a, b string) (n int) {
	most := min(len(a), len(b))
	for n+8 <= most && a[n:n+8] == b[n:n+8] {
		n += 8
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}
