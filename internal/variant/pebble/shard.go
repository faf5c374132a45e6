package pebble

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
)

// A shard of the cache is a log of items, cut into segments, and an index into
// it. Items are only appended, and leave with the oldest segment; one that is
// read in the oldest third of the log is appended again. Segments hold no
// pointers and are never reused, so readers need neither a lock nor a copy.
type shard struct {
	index      atomic.Pointer[index]
	agingBelow atomic.Uint64 // the segments below this one will be evicted soon
	_          [48]byte      // keeps the writers' fields off the readers' cache line

	mu           sync.Mutex // held for every change, to the index too
	cache        *cache
	budgetBytes  int // exceeded only while the oldest segment is pinned
	segmentBytes int
	sizeBytes    int
	keys         int
	oldest       uint64
	newest       *segment
	_            [64]byte
}

// segment is a stretch of a shard's log. An item is the key's number (8 bytes),
// table (1) and name's length (2), the value's length plus one or 0 for no
// record (4), the name and the value.
type segment struct {
	id   uint64
	data []byte

	usedBytes int
	pin       uint64 // evictable once cache.released has reached this
}

const (
	itemHeaderBytes = 15
	maxSegmentBytes = 64 << 10
)

func itemBytes(k key, e entry) int { return itemHeaderBytes + len(k.name) + len(e.value) }

func storedItemBytes(item []byte) int {
	return itemHeaderBytes + int(binary.LittleEndian.Uint16(item[9:])) + max(int(binary.LittleEndian.Uint32(item[11:]))-1, 0)
}

func (g *segment) item(offset int) (k key, e entry) {
	b := g.data[offset:]
	nameEnd := itemHeaderBytes + int(binary.LittleEndian.Uint16(b[9:]))
	k = key{b[8], binary.LittleEndian.Uint64(b), borrow(b[itemHeaderBytes:nameEnd])}
	if n := int(binary.LittleEndian.Uint32(b[11:])); n > 0 {
		e = entry{borrow(b[nameEnd : nameEnd+n-1]), true}
	}
	return k, e
}

func (g *segment) add(k key, e entry) (offset int) {
	offset = g.usedBytes
	g.usedBytes += itemBytes(k, e)
	b := g.data[offset:]
	binary.LittleEndian.PutUint64(b, k.number)
	b[8] = k.table
	binary.LittleEndian.PutUint16(b[9:], uint16(len(k.name)))
	if e.exists {
		binary.LittleEndian.PutUint32(b[11:], uint32(len(e.value)+1))
	}
	copy(b[itemHeaderBytes:], k.name)
	copy(b[itemHeaderBytes+len(k.name):], e.value)
	return offset
}

func (s *shard) init(c *cache, budgetBytes int) {
	s.cache, s.budgetBytes = c, budgetBytes
	s.segmentBytes = min(max(budgetBytes/16, 256), maxSegmentBytes)
	s.newest = &segment{}
	x := &index{slots: make([]atomic.Uint64, 256), segments: make([]atomic.Pointer[segment], 64)}
	x.segment(0).Store(s.newest)
	s.index.Store(x)
}

// put appends an item, and returns it as the log holds it.
func (s *shard) put(k key, t tag, e entry, pin uint64) (key, entry) {
	if size := itemBytes(k, e); s.newest.usedBytes+size > len(s.newest.data) {
		s.openSegment(max(size, s.segmentBytes))
	}
	x := s.index.Load()
	if s.keys*4 >= len(x.slots)*3 {
		x = x.withMoreSlots()
		s.index.Store(x)
	}
	g := s.newest
	g.pin = max(g.pin, pin)
	offset := g.add(k, e)
	hit := x.find(k, t)
	if hit.segment == nil {
		s.keys++
	}
	x.slots[hit.position].Store(uint64(slotOf(t, g.id, offset)))
	return g.item(offset)
}

// refresh saves k from eviction, unless that would mean waiting.
func (s *shard) refresh(k key, t tag) {
	if !s.mu.TryLock() {
		return
	}
	defer s.mu.Unlock()
	if hit := s.index.Load().find(k, t); hit.segment != nil {
		s.put(k, t, hit.entry, hit.segment.pin)
	}
}

func (s *shard) openSegment(sizeBytes int) {
	s.sizeBytes += sizeBytes
	// A few evictions at a time win back an excess without a long pause.
	for freed := 0; s.sizeBytes > s.budgetBytes && freed < 2*sizeBytes && s.oldest < s.newest.id; {
		g := s.index.Load().segment(s.oldest).Load()
		if g.pin > s.cache.released.Load() {
			break
		}
		s.evict(g)
		freed += len(g.data)
	}
	s.newest = &segment{id: s.newest.id + 1, data: make([]byte, sizeBytes)}
	x := s.index.Load()
	if s.newest.id-s.oldest >= uint64(len(x.segments)) {
		x = x.withMoreSegments()
		s.index.Store(x)
	}
	x.segment(s.newest.id).Store(s.newest)
	if s.sizeBytes > s.budgetBytes*3/4 {
		s.agingBelow.Store(s.oldest + (s.newest.id-s.oldest)/3)
	}
}

func (s *shard) evict(g *segment) {
	x := s.index.Load()
	for offset := 0; offset < g.usedBytes; {
		k, e := g.item(offset)
		if _, t := s.cache.locate(k); x.remove(slotOf(t, g.id, offset)) {
			s.keys--
		}
		offset += itemBytes(k, e)
	}
	x.segment(g.id).Store(nil)
	s.sizeBytes -= len(g.data)
	s.oldest++
}
