package store

import (
	"encoding/binary"
	"math"
	"slices"

	"ledgerline/internal/variant/isam/warm"
)

// edition is a published layout. It seldom has to look at any section to find that of a key.
type edition struct {
	sections layout
	// owners has ownerOf each section's low.
	owners []uint64
	// These are sums over the sections, so that an Append need look only at those which it changes.
	storedBytes, pendingBytes int
}

func editionOf(sections layout) *edition {
	e := &edition{sections: sections, owners: make([]uint64, len(sections))}
	for i, s := range sections {
		e.owners[i] = ownerOf(s.low)
		e.storedBytes += s.storedBytes()
		e.pendingBytes += s.pending.memoryBytes()
	}
	return e
}

// successor returns a copy, in which sections may be replaced or inserted.
func (e edition) successor() *edition {
	e.sections = slices.Clone(e.sections)
	return &e
}

// insert takes an empty section.
func (e *edition) insert(at int, s *section) {
	e.sections = slices.Insert(e.sections, at, s)
	e.owners = slices.Insert(slices.Clip(e.owners), at, ownerOf(s.low))
}

// ownerOf squeezes a key's table and first number into one word, which is never the highest. It never reverses the order of two keys.
func ownerOf(key []byte) uint64 {
	var padded [secondNumberAt]byte
	if len(key) < len(padded) {
		copy(padded[:], key)
		key = padded[:]
	}
	return uint64(key[0])<<56 | min(binary.BigEndian.Uint64(key[1:]), math.MaxUint64>>8-1)
}

// from returns the sections from that of a key on.
func (e *edition) from(key []byte) layout {
	owner := ownerOf(key)
	last := warm.Rank(e.owners, owner+1) - 1
	if e.owners[last] < owner {
		return e.sections[last:]
	}
	first := warm.Rank(e.owners, owner)
	return e.sections[first+e.sections[first:last+1].find(key):]
}

func (t *Tables) layout() layout { return t.edition.Load().sections }
