package badger

import (
	"encoding/binary"
	"sort"
)

// abbreviate returns the eight bytes of a key that follow the first skip. Among
// keys that agree in those, the abbreviation never falls as the key rises.
func abbreviate(key []byte, skip int) (head uint64) {
	if len(key) >= skip+8 {
		return binary.BigEndian.Uint64(key[skip:])
	}
	for i := skip; i < len(key); i++ {
		head |= uint64(key[i]) << (56 - 8*(i-skip))
	}
	return head
}

// landmark is a key's abbreviation and an offset. The abbreviation is in halves,
// since there are millions and a whole one would be padded.
type landmark struct{ high, low, offset uint32 }

const landmarkBytes = 12

func newLandmark(head uint64, offset int) landmark {
	return landmark{uint32(head >> 32), uint32(head), uint32(offset)}
}

func (l landmark) head() uint64 { return uint64(l.high)<<32 | uint64(l.low) }

// landmarks ascend. They are searched from a guess, which for inode numbers is
// mostly in the right line of the processor's cache.
type landmarks struct {
	list        []landmark
	first, last uint64 // heads
}

func newLandmarks(list []landmark) landmarks {
	if len(list) == 0 {
		return landmarks{}
	}
	return landmarks{list, list[0].head(), list[len(list)-1].head()}
}

// guess returns where a head would be if they were evenly spread. There must be some.
func (l *landmarks) guess(head uint64) int {
	if head <= l.first {
		return 0
	}
	if head >= l.last {
		return len(l.list) - 1
	}
	return int(float64(head-l.first) / float64(l.last-l.first) * float64(len(l.list)-1))
}

// equal returns the range of those with a head. If it is empty, it is where that would go.
func (l *landmarks) equal(head uint64) (from, to int) {
	list := l.list
	if len(list) == 0 {
		return 0, 0
	}
	from = l.guess(head)
	to = from
	for step := 1; from > 0 && list[from-1].head() >= head; step *= 2 {
		from, to = max(from-step, 0), from-1
	}
	for step := 1; to < len(list) && list[to].head() < head; step *= 2 {
		from, to = to+1, min(to+step, len(list))
	}
	from += sort.Search(to-from, func(i int) bool { return list[from+i].head() >= head })
	switch rest := list[from:]; {
	case len(rest) == 0 || rest[0].head() != head:
		return from, from
	case len(rest) == 1 || rest[1].head() != head:
		return from, from + 1
	default:
		return from, from + sort.Search(len(rest), func(i int) bool { return rest[i].head() > head })
	}
}
