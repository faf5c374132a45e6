package sqlite

import (
	"bytes"
	"encoding/binary"
	"sort"
)

// headsPerSample makes the heads between two samples a few lines of memory.
const headsPerSample = 32

// fences divide a run into its blocks. Fence i is text[starts[i]:starts[i+1]]:
// above every key of the blocks before i, and at or below every key of block i.
type fences struct {
	text   []byte
	starts []uint32

	// A search compares numbers where it can. All fences but the first begin with
	// prefix, and heads has the eight bytes that follow in each.
	prefix  []byte
	heads   []uint64
	samples []uint64 // every headsPerSample'th head
}

func (f *fences) blocks() int { return len(f.starts) - 1 }

func (f *fences) fence(i int) []byte { return f.text[f.starts[i]:f.starts[i+1]] }

// head returns the first eight bytes of b, padded with zeros.
func head(b []byte) uint64 {
	var padded [8]byte
	copy(padded[:], b)
	return binary.BigEndian.Uint64(padded[:])
}

// index prepares the fences for searching.
func (f *fences) index() {
	if f.blocks() < 2 {
		return
	}
	f.prefix = f.fence(1)[:sharedPrefix(f.fence(1), f.fence(f.blocks()-1))]
	f.heads = make([]uint64, f.blocks()-1)
	for i := range f.heads {
		if f.heads[i] = head(f.fence(i + 1)[len(f.prefix):]); i%headsPerSample == 0 {
			f.samples = append(f.samples, f.heads[i])
		}
	}
}

// headsBelow counts the heads that are less than h.
func (f *fences) headsBelow(h uint64) int {
	sample := sort.Search(len(f.samples), func(i int) bool { return f.samples[i] >= h })
	n := max(sample-1, 0) * headsPerSample
	for _, other := range f.heads[n:min(n+headsPerSample, len(f.heads))] {
		if other < h {
			n++
		}
	}
	return n
}

// blockFor returns the one block that can hold key.
func (f *fences) blockFor(key []byte) int {
	rest, ok := bytes.CutPrefix(key, f.prefix)
	if !ok {
		if bytes.Compare(key, f.prefix) < 0 {
			return 0
		}
		return len(f.heads)
	}
	h := head(rest)
	first := f.headsBelow(h)
	if first == len(f.heads) || f.heads[first] != h {
		return first
	}
	return first + sort.Search(len(f.heads)-first, func(i int) bool {
		return f.heads[first+i] != h || bytes.Compare(f.fence(first+i+1), key) > 0
	})
}
