package store

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/record"
)

const (
	// cacheShards is so many that repacking one takes a fraction of a millisecond.
	cacheShards = 1024
	// maxCachedBytes keeps large values from pushing out hundreds of entries each.
	maxCachedBytes = 8 << 10
)

// A cache holds records, and the absence of records, by a keyed hash. It has no pointers for the
// collector to follow, takes memory only as it fills, and never changes a value that it has returned.
type cache struct {
	shards     [cacheShards]cacheShard
	shardBytes int
	// evicted is set before the cache first forgets a record.
	evicted atomic.Bool
	// isInUse is set before putIf first asks its condition. In a standby it never is.
	isInUse atomic.Bool
}

type cacheShard struct {
	mu sync.Mutex
	// slots is an open table whose length is 0 or a power of two, and which is never full.
	slots []cacheSlot
	taken int
	// log is only appended to, until repack replaces it.
	log record.Batch
}

type cacheSlot struct {
	// tag is part of the hash, and is 0 only in a free slot.
	tag uint32
	// entry is an offset in the log, with usedBit if the record has been read since the last eviction.
	entry uint32
}

const usedBit = 1 << 31

func newCache(limitBytes int64) *cache {
	// Slots, and room for the log to grow, take the other third.
	return &cache{shardBytes: int(limitBytes / cacheShards * 2 / 3)}
}

// isWhole says that the cache has every record that was ever put.
func (c *cache) isWhole() bool { return !c.evicted.Load() }

func (c *cache) lock(hash uint64) *cacheShard {
	s := &c.shards[hash>>32%cacheShards]
	s.mu.Lock()
	return s
}

func tagOf(hash uint64) uint32 { return uint32(hash) | 1<<31 }

func (s *cacheShard) record(slot cacheSlot) (change record.Change, encoded []byte) {
	from := s.log[slot.entry&^usedBit:]
	change, rest, _ := from.Next()
	return change, from[:len(from)-len(rest)]
}

// find returns the slot of a key, or nil.
func (s *cacheShard) find(hash uint64, key []byte) (*cacheSlot, record.Change) {
	tag := tagOf(hash)
	mask := uint32(len(s.slots) - 1)
	for i := tag & mask; len(s.slots) > 0 && s.slots[i].tag != 0; i = (i + 1) & mask {
		if s.slots[i].tag != tag {
			continue
		}
		change, _ := s.record(s.slots[i])
		if bytes.Equal(change.Key, key) {
			return &s.slots[i], change
		}
	}
	return nil, record.Change{}
}

func (s *cacheShard) insert(slot cacheSlot) {
	mask := uint32(len(s.slots) - 1)
	i := slot.tag & mask
	for s.slots[i].tag != 0 {
		i = (i + 1) & mask
	}
	s.slots[i] = slot
	s.taken++
}

func (c *cache) get(hash uint64, key []byte) (value []byte, known bool) {
	s := c.lock(hash)
	defer s.mu.Unlock()
	slot, change := s.find(hash, key)
	if slot == nil {
		return nil, false
	}
	// A store would take the line from every other core that has it.
	if slot.entry&usedBit == 0 {
		slot.entry |= usedBit
	}
	return valueOf(change), true
}

// put holds a record, or with a nil value its absence.
func (c *cache) put(hash uint64, key, value []byte) {
	s := c.lock(hash)
	defer s.mu.Unlock()
	c.store(s, hash, key, value)
}

// putIf is put, if the record is small and a condition holds while no other change can come between.
func (c *cache) putIf(condition func() bool, hash uint64, key, value []byte) {
	if !c.isInUse.Load() {
		c.isInUse.Store(true)
	}
	s := c.lock(hash)
	defer s.mu.Unlock()
	if len(value) <= maxCachedBytes && condition() {
		c.store(s, hash, key, value)
	}
}

// update is put for a key that the cache has, and otherwise does nothing.
func (c *cache) update(hash uint64, key, value []byte) {
	s := c.lock(hash)
	defer s.mu.Unlock()
	slot, _ := s.find(hash, key)
	if slot != nil {
		c.store(s, hash, key, value)
	}
}

func (c *cache) store(s *cacheShard, hash uint64, key, value []byte) {
	const headerBytes = 6
	needed := headerBytes + len(key) + len(value)
	if len(s.log)+needed > cap(s.log) || 4*(s.taken+1) > 3*len(s.slots) {
		c.repack(s, needed)
	}
	offset := uint32(len(s.log))
	s.log.Add(record.Change{Key: key, Value: value, Deleted: value == nil})
	slot, _ := s.find(hash, key)
	if slot == nil {
		s.insert(cacheSlot{tagOf(hash), offset})
	} else {
		slot.entry = slot.entry&usedBit | offset
	}
}

// repack drops superseded records and absences. If the shard is over its limit, it evicts too.
func (c *cache) repack(s *cacheShard, neededBytes int) {
	var usedBytes, unusedBytes int
	kept := make([]cacheSlot, 0, s.taken)
	for _, slot := range s.slots {
		if slot.tag == 0 {
			continue
		}
		change, encoded := s.record(slot)
		if change.Deleted {
			continue
		}
		kept = append(kept, slot)
		if slot.entry&usedBit != 0 {
			usedBytes += len(encoded)
		} else {
			unusedBytes += len(encoded)
		}
	}
	keptBytes := usedBytes + unusedBytes
	if keptBytes > c.shardBytes {
		c.evicted.Store(true)
		keptBytes = c.shardBytes * 7 / 8
		kept = s.evict(kept, min(usedBytes, keptBytes), max(keptBytes-usedBytes, 0))
	}
	log := make(record.Batch, 0, min(keptBytes+keptBytes/2, c.shardBytes+c.shardBytes/4)+neededBytes)
	s.slots = make([]cacheSlot, 1<<bits.Len(uint(len(kept)*3/2+1)))
	s.taken = 0
	for _, slot := range kept {
		_, encoded := s.record(slot)
		s.insert(cacheSlot{slot.tag, slot.entry&usedBit | uint32(len(log))})
		log = append(log, encoded...)
	}
	s.log = log
}

// evict keeps so many bytes of used records and of unused ones, and counts them all as unused from now on.
// Those that it drops are spread evenly over the slots, lest the rest crowd together.
func (s *cacheShard) evict(slots []cacheSlot, usedBytes, unusedBytes int) []cacheSlot {
	room := [2]int{unusedBytes, usedBytes}
	var kept []cacheSlot
	const strides = 16
	first := rand.IntN(strides)
	for stride := range strides {
		for i := (first + stride) % strides; i < len(slots); i += strides {
			_, encoded := s.record(slots[i])
			used := slots[i].entry / usedBit
			room[used] -= len(encoded)
			if room[used] >= 0 {
				kept = append(kept, cacheSlot{slots[i].tag, slots[i].entry &^ usedBit})
			}
		}
	}
	return kept
}
