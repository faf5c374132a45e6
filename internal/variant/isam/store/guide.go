package store

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"

	"ledgerline/internal/variant/isam/warm"
)

// guide finds the position of a key among sorted ones, and seldom has to look at any of those.
//
// They all begin with the stem, and heads has the eight bytes that follow it in each.
type guide struct {
	heads     []uint64
	stem      [16]byte
	stemBytes int
}

// cover shortens the stem, or makes one if there are no heads, so that it begins two keys and all between them.
// It reports whether the heads are still right.
func (g *guide) cover(first, last []byte) bool {
	common := first[:commonPrefix(first, last)]
	if len(g.heads) == 0 {
		g.stemBytes = copy(g.stem[:], common)
		return true
	}
	before := g.stemBytes
	g.stemBytes = commonPrefix(g.stem[:before], common)
	return g.stemBytes == before
}

// derive makes new heads for so many keys.
func (g *guide) derive(count int, keyAt func(int) []byte) {
	g.heads = make([]uint64, count)
	for i := range g.heads {
		g.heads[i] = g.headOf(keyAt(i))
	}
}

// headOf takes a key that begins with the stem. It never reverses the order of two.
func (g *guide) headOf(key []byte) uint64 {
	text := key[g.stemBytes:]
	if len(text) >= 8 {
		return binary.BigEndian.Uint64(text)
	}
	var head [8]byte
	copy(head[:], text)
	return binary.BigEndian.Uint64(head[:])
}

// rank returns the position of the first key that is not below the given one, and whether it is that one.
func (g *guide) rank(key []byte, keyAt func(int) []byte) (rank int, found bool) {
	switch bytes.Compare(key[:min(len(key), g.stemBytes)], g.stem[:g.stemBytes]) {
	case -1:
		return 0, false
	case +1:
		return len(g.heads), false
	}
	const usualTies = 3
	return g.breakTie(warm.Rank(g.heads, g.headOf(key)), usualTies, key, keyAt)
}

// search begins one for the first head that is not below a key's. It finds 0 for a key that lacks the stem.
func (g *guide) search(key []byte) warm.Search {
	if !bytes.HasPrefix(key, g.stem[:g.stemBytes]) {
		return warm.Search{}
	}
	return warm.NewSearch(g.heads, g.headOf(key))
}

// ties returns how many keys from a rank on have the head of a given one, up to a limit.
func (g *guide) ties(rank int, key []byte, most int) (count int) {
	if len(key) < g.stemBytes {
		return 0
	}
	head := g.headOf(key)
	for count < most && g.hasHead(rank+count, head) {
		count++
	}
	return count
}

func (g *guide) hasHead(rank int, head uint64) bool {
	return rank < len(g.heads) && g.heads[rank] == head
}

// skip returns the first position, from one on, whose head is not below the given one. It is probably within so many.
func (g *guide) skip(from, within int, head uint64) int {
	// Unlike the steps of a binary search, those of one stride wait for memory together.
	for stride := 1 << ((bits.Len(uint(within|1)) - 1) / 3 * 3); stride > 0; stride /= 8 {
		for from+stride <= len(g.heads) && g.heads[from+stride-1] < head {
			from += stride
		}
	}
	return from
}

// breakTie is rank for a key that is above all before from, and whose head is above none from there on. It is probably within so many.
func (g *guide) breakTie(from, within int, key []byte, keyAt func(int) []byte) (rank int, found bool) {
	head := g.headOf(key)
	compare := func(i int) int {
		if !g.hasHead(from+i, head) {
			return -1
		}
		return bytes.Compare(key, keyAt(from+i))
	}
	order := compare(0)
	if order <= 0 {
		return from, order == 0
	}
	for from++; compare(within) > 0; within = 2*within + 1 {
		from += within + 1
	}
	rank, found = sort.Find(within+1, compare)
	return from + rank, found
}
