package pebble

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"unsafe"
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
	older        []segment // than the newest; their ids are consecutive
	newest       segment
	_            [64]byte
}

// segment is a stretch of a shard's log.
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

// item is the header of an item in a segment: the key's number (8 bytes), table (1)
// and name's length (2), and the value's length plus one or 0 for no record (4).
// The name and the value follow it.
type item [itemHeaderBytes]byte

func itemBytes(k key, e entry) int { return itemHeaderBytes + len(k.name) + len(e.value) }

// whole returns the header with what follows it.
func (it *item) whole() string {
	valueBytes := max(int(binary.LittleEndian.Uint32(it[11:]))-1, 0)
	return unsafe.String(&it[0], itemHeaderBytes+int(binary.LittleEndian.Uint16(it[9:]))+valueBytes)
}

func (it *item) decode() (k key, e entry) {
	whole, nameEnd := it.whole(), itemHeaderBytes+int(binary.LittleEndian.Uint16(it[9:]))
	k = key{it[8], binary.LittleEndian.Uint64(it[:]), whole[itemHeaderBytes:nameEnd]}
	return k, entry{whole[nameEnd:], binary.LittleEndian.Uint32(it[11:]) > 0}
}

func (g *segment) item(offset int) (key, entry) { return (*item)(g.data[offset:]).decode() }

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
	s.newest.id = 1
	s.index.Store(&index{slots: make([]atomic.Uint64, 256), segments: make([]segmentCell, 32)})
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
	g := &s.newest
	g.pin = max(g.pin, pin)
	offset := g.add(k, e)
	hit := x.find(k, t)
	if hit.segmentID == 0 {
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
	if hit := s.index.Load().find(k, t); hit.segmentID != 0 && hit.segmentID < s.newest.id {
		s.put(k, t, hit.entry, s.older[hit.segmentID-s.older[0].id].pin)
	}
}

func (s *shard) openSegment(sizeBytes int) {
	s.sizeBytes += sizeBytes
	// A few evictions at a time win back an excess without a long pause.
	for freed := 0; s.sizeBytes > s.budgetBytes && freed < 2*sizeBytes && len(s.older) > 0; {
		if s.older[0].pin > s.cache.released.Load() {
			break
		}
		freed += len(s.older[0].data)
		s.evict(&s.older[0])
		s.older[0], s.older = segment{}, s.older[1:]
	}
	s.older = append(s.older, s.newest)
	s.newest = segment{id: s.newest.id + 1, data: make([]byte, sizeBytes)}
	x := s.index.Load()
	if len(s.older) >= len(x.segments) {
		x = x.withMoreSegments()
		s.index.Store(x)
	}
	x.segment(s.newest.id).set(s.newest.id, &s.newest.data[0])
	if s.sizeBytes > s.budgetBytes*3/4 {
		s.agingBelow.Store(s.older[len(s.older)/3].id)
	}
}

func (s *shard) evict(g *segment) {
	x := s.index.Load()
	leaving := make([]slot, 0, touchBatch)
	for offset := 0; offset < g.usedBytes; leaving = leaving[:0] {
		for offset < g.usedBytes && len(leaving) < cap(leaving) {
			k, e := g.item(offset)
			leaving = append(leaving, slotOf(tagOf(s.cache.hash(k)), g.id, offset))
			offset += itemBytes(k, e)
		}
		for _, l := range leaving {
			x.touch(l.tag())
		}
		for _, l := range leaving {
			if x.remove(l) {
				s.keys--
			}
		}
	}
	x.segment(g.id).set(0, nil)
	s.sizeBytes -= len(g.data)
}
