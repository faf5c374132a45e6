package sqlite

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"sort"
)

// headsPerSample makes the heads between two samples two lines of memory.
const headsPerSample = 16

// fences divide the keys into parts: a run into blocks, a draft into strides, or the
// store into shelves. Fence i is above every key of the parts before i, and at or
// below every key of part i.
type fences struct {
	// A search compares numbers where it can. All fences but the first begin with
	// prefix, and heads has the eight bytes that follow in each.
	prefix  []byte
	heads   []uint64
	samples []uint64 // the last head of every headsPerSample

	text []byte
	ends []uint32 // of each fence in the text
}

func (f *fences) parts() int { return len(f.ends) }

func (f *fences) fence(i int) []byte {
	if i == 0 {
		return f.text[:f.ends[0]]
	}
	return f.text[f.ends[i-1]:f.ends[i]]
}

func (f *fences) addFence(key []byte) {
	f.text = append(f.text, key...)
	f.ends = append(f.ends, uint32(len(f.text)))
}

// index must follow the last addFence, and come before any search.
func (f *fences) index() {
	if f.parts() < 2 {
		return
	}
	f.prefix = bytes.Clone(f.fence(1)[:sharedPrefix(f.fence(1), f.fence(f.parts()-1))])
	f.heads = make([]uint64, f.parts()-1)
	for i := range f.heads {
		if f.heads[i] = f.head(f.fence(i + 1)); (i+1)%headsPerSample == 0 {
			f.samples = append(f.samples, f.heads[i])
		}
	}
}

// head returns a number that never falls as key rises, and to which one can be added.
func (f *fences) head(key []byte) (h uint64) {
	const highest = math.MaxUint64 - 1
	rest, ok := bytes.CutPrefix(key, f.prefix)
	switch {
	case ok && len(rest) >= 8:
		h = binary.BigEndian.Uint64(rest)
	case ok:
		for i, b := range rest {
			h |= uint64(b) << ((56 - 8*i) & 63)
		}
	case bytes.Compare(key, f.prefix) > 0:
		h = highest
	}
	return min(h, highest)
}

// countBelow searches sorted numbers without a branch that could be mispredicted.
func countBelow(sorted []uint64, limit uint64) (count int) {
	for n := len(sorted); n > 0; n /= 2 {
		step := (n + 1) / 2
		_, below := bits.Sub64(sorted[count+step-1], limit, 0)
		count += step & -int(below)
	}
	return count
}

// lowestPart returns a part that is at most headsPerSample before a head's.
func (f *fences) lowestPart(h uint64) int { return countBelow(f.samples, h) * headsPerSample }

// headsAfter returns the heads that choose among the parts from such a one on.
func (f *fences) headsAfter(lowest int) []uint64 {
	return f.heads[lowest:min(lowest+headsPerSample, len(f.heads))]
}

// partFor returns the one part that can hold key.
func (f *fences) partFor(key []byte) int {
	h := f.head(key)
	return f.partFrom(f.lowestPart(h), h, key)
}

// partFrom is the second half of partFor.
func (f *fences) partFrom(lowest int, h uint64, key []byte) int {
	first := lowest + countBelow(f.headsAfter(lowest), h)
	if first == len(f.heads) || f.heads[first] != h {
		return first
	}
	end := f.lowestPart(h + 1)
	end += countBelow(f.headsAfter(end), h+1)
	return first + sort.Search(end-first, func(i int) bool { return bytes.Compare(f.fence(first+i+1), key) > 0 })
}
