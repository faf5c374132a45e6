package load

import (
	"cmp"
	"encoding/binary"
	"io"
	"sync"
	"sync/atomic"
	"unsafe"
)

const chunkLen = 1 << 16

// A table is a growing array whose elements never move, so that it can be read
// while it grows. T holds no pointers: the garbage collector does not look
// inside, and the table can be saved as raw bytes.
type table[T any] struct {
	growing sync.Mutex
	length  atomic.Uint32
	// skipped is the number of elements at the start that are counted, but not held.
	skipped uint32
	_       [64]byte // so that growth does not take the chunks from their readers' caches
	chunks  [1 << 32 / chunkLen]*[chunkLen]T
}

func (t *table[T]) len() uint32 { return t.length.Load() }

func (t *table[T]) at(i uint32) *T { return &t.chunks[i/chunkLen][i%chunkLen] }

// skip makes an empty table begin at element n.
func (t *table[T]) skip(n uint32) {
	t.skipped = n
	t.length.Store(n)
}

// extend adds n zero elements and returns the index of the first.
func (t *table[T]) extend(n uint32) uint32 {
	t.growing.Lock()
	defer t.growing.Unlock()
	first := t.len()
	for chunk := first / chunkLen; chunk*chunkLen < first+n; chunk++ {
		if t.chunks[chunk] == nil {
			t.chunks[chunk] = new([chunkLen]T)
		}
	}
	t.length.Store(first + n)
	return first
}

// growAhead allocates and touches the next chunk, which would hold up extend's
// caller for milliseconds.
func (t *table[T]) growAhead() {
	t.growing.Lock()
	next := &t.chunks[(t.len()+chunkLen-1)/chunkLen]
	missing := *next == nil
	t.growing.Unlock()
	if missing {
		chunk := new([chunkLen]T)
		clear(chunk[:])
		t.growing.Lock()
		defer t.growing.Unlock()
		*next = cmp.Or(*next, chunk)
	}
}

func (t *table[T]) save(w io.Writer) error {
	if err := binary.Write(w, binary.LittleEndian, t.len()); err != nil {
		return err
	}
	return t.eachChunk(w.Write)
}

// restore overwrites the table with a saved one that is at least as long.
func (t *table[T]) restore(r io.Reader) error {
	var length uint32
	if err := binary.Read(r, binary.LittleEndian, &length); err != nil {
		return err
	}
	t.extend(max(length, t.len()) - t.len())
	return t.eachChunk(func(raw []byte) (int, error) { return io.ReadFull(r, raw) })
}

func (t *table[T]) eachChunk(transfer func([]byte) (int, error)) error {
	for _, chunk := range t.chunks[:(t.len()+chunkLen-1)/chunkLen] {
		raw := unsafe.Slice((*byte)(unsafe.Pointer(chunk)), unsafe.Sizeof(*chunk))
		if _, err := transfer(raw); err != nil {
			return err
		}
	}
	return nil
}
