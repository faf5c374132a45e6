package pebble

import (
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
	older        []segment // than the newest; their ids are consecutive
	newest       segment
	spare        atomic.Pointer[[]byte] // for the next segment; it needs no lock
	_            [64]byte
}

// segment is a stretch of a shard's log.
type segment struct {
	id   uint64
	data []byte

	usedBytes int
	pin       uint64 // evictable once cache.released has reached this
}

const maxSegmentBytes = 32 << 10

func (g *segment) item(offset int) (key, entry) { return (*item)(g.data[offset:]).decode() }

func (g *segment) add(k key, e entry) (offset int) {
	offset = g.usedBytes
	g.usedBytes += itemBytes(k, e)
	writeItem(g.data[offset:], k, e)
	if ahead := g.data[g.usedBytes:]; len(ahead) > 0 {
		hintString(borrow(ahead[:min(len(ahead), 3*lineBytes)]))
	}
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

// tidy does ahead of time what opening the next segment would have to.
func (s *shard) tidy() {
	if s.spare.Load() != nil {
		return
	}
	s.spare.Store(new(make([]byte, s.segmentBytes)))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.makeRoom(s.segmentBytes)
}

// makeRoom evicts a little at a time, which wins back an excess without a long pause.
func (s *shard) makeRoom(sizeBytes int) {
	for freed := 0; s.sizeBytes+sizeBytes > s.budgetBytes && freed < 2*sizeBytes && len(s.older) > 0; {
		if s.older[0].pin > s.cache.released.Load() {
			break
		}
		freed += len(s.older[0].data)
		s.evict(&s.older[0])
		s.older[0], s.older = segment{}, s.older[1:]
	}
}

func (s *shard) allocate(sizeBytes int) []byte {
	if spare := s.spare.Swap(nil); spare != nil && len(*spare) == sizeBytes {
		return *spare
	}
	return make([]byte, sizeBytes)
}

func (s *shard) openSegment(sizeBytes int) {
	s.makeRoom(sizeBytes)
	s.sizeBytes += sizeBytes
	s.older = append(s.older, s.newest)
	s.newest = segment{id: s.newest.id + 1, data: s.allocate(sizeBytes)}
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
