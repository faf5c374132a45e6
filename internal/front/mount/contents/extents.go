package contents

import (
	"bytes"
	"slices"
	"sort"
)

// roughExtents is how many separate ranges a set keeps, where it may cover more than it was given.
const roughExtents = 1 << 13

// Extents is a set of a file's bytes. It is sorted, and its extents neither overlap nor touch.
type Extents []Extent

// from returns the index of the first extent that ends at or after an offset.
func (s Extents) from(offset int64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].End >= offset })
}

// Overlaps reports whether any byte of an extent is in the set.
func (s Extents) Overlaps(e Extent) bool {
	i := s.from(e.Start + 1)
	return e.Start < e.End && i < len(s) && s[i].Start < e.End
}

// Add puts an extent's bytes in the set.
func (s *Extents) Add(added Extent) {
	if added.Start >= added.End {
		return
	}
	set := *s
	first := set.from(added.Start)
	next := first
	for ; next < len(set) && set[next].Start <= added.End; next++ {
		added.Start = min(added.Start, set[next].Start)
		added.End = max(added.End, set[next].End)
	}
	*s = slices.Replace(set, first, next, added)
}

// Cover is Add for a set that must stay small. Once that is full, it takes in the gap to a neighbour too.
func (s *Extents) Cover(added Extent) {
	s.Add(added)
	set := *s
	if len(set) > roughExtents {
		i := min(max(set.from(added.Start), 1), len(set)-1)
		s.Add(Extent{set[i-1].End, set[i].Start})
	}
}

// Remove takes an extent's bytes out of the set.
func (s *Extents) Remove(removed Extent) {
	set := *s
	if !set.Overlaps(removed) {
		return
	}
	first := set.from(removed.Start + 1)
	next := first
	for next < len(set) && set[next].Start < removed.End {
		next++
	}
	before, after := Extent{set[first].Start, removed.Start}, Extent{removed.End, set[next-1].End}
	*s = slices.Delete(set, first, next)
	s.Add(before)
	s.Add(after)
}

// Within returns the bytes that are in both sets.
func (s Extents) Within(other Extents) (both Extents) {
	for _, e := range s {
		for _, o := range other[other.from(e.Start):] {
			if o.Start >= e.End {
				break
			}
			both.Add(Extent{max(e.Start, o.Start), min(e.End, o.End)})
		}
	}
	return both
}

// differingRuns returns where two runs of bytes differ, which both begin at an offset. The second may be the longer.
func differingRuns(a, b []byte, offset int64) (runs Extents) {
	if bytes.Equal(a, b[:len(a)]) {
		return nil
	}
	for i := 0; i < len(a); i++ {
		start := i
		for i < len(a) && a[i] != b[i] {
			i++
		}
		if start < i {
			runs = append(runs, Extent{offset + int64(start), offset + int64(i)})
		}
	}
	return runs
}

// Differences covers the bytes in which two copies differ, and all from the first that cannot be read. Bytes beyond the end of either count as zeros.
func Differences(a, b *Copy) (found Extents) {
	end := max(a.size, b.size)
	for offset := int64(0); offset < end; offset += chunkBytes {
		length := min(chunkBytes, end-offset)
		inA, errA := readPadded(a, offset, length)
		inB, errB := readPadded(b, offset, length)
		if errA != nil || errB != nil {
			found.Cover(Extent{offset, end})
			break
		}
		runs := differingRuns(inA, inB, offset)
		if len(runs) > 1 && len(found)+len(runs) > roughExtents/2 {
			runs = Extents{runs.span()} // this leaves room for the changes that lie far from these
		}
		for _, run := range runs {
			found.Cover(run)
		}
	}
	return found
}

// span reaches from the first byte of a set, which must have one, to its last.
func (s Extents) span() Extent { return Extent{s[0].Start, s[len(s)-1].End} }

// FirstDifference returns the first byte of a set in which two copies differ, or that cannot be read.
func FirstDifference(a, b *Copy, compared Extents) (offset int64, found bool) {
	for _, e := range compared {
		for offset = e.Start; offset < e.End; offset += chunkBytes {
			length := min(chunkBytes, e.End-offset)
			inA, errA := readPadded(a, offset, length)
			inB, errB := readPadded(b, offset, length)
			if errA != nil || errB != nil {
				return offset, true
			}
			if runs := differingRuns(inA, inB, offset); len(runs) > 0 {
				return runs[0].Start, true
			}
		}
	}
	return 0, false
}
