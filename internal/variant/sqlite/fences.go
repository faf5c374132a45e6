package sqlite

import (
	"bytes"
	"encoding/binary"
	"slices"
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

// headsNear returns the heads among which h falls, and how many come before them.
func (f *fences) headsNear(h uint64) (before int, near []uint64) {
	sample, _ := slices.BinarySearch(f.samples, h)
	before = max(sample-1, 0) * headsPerSample
	return before, f.heads[before:min(before+headsPerSample, len(f.heads))]
}

func (f *fences) expectHeads(key []byte) {
	if rest, ok := bytes.CutPrefix(key, f.prefix); ok {
		_, near := f.headsNear(head(rest))
		expectSlice(near)
	}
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
	first, near := f.headsNear(h)
	for _, other := range near {
		if other < h {
			first++
		}
	}
	if first == len(f.heads) || f.heads[first] != h {
		return first
	}
	return first + sort.Search(len(f.heads)-first, func(i int) bool {
		return f.heads[first+i] != h || bytes.Compare(f.fence(first+i+1), key) > 0
	})
}
