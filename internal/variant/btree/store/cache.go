package store

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/btree/prefetch"
)

const (
	// cacheShards is so many that repacking one takes a fraction of a millisecond.
	cacheShards = 1024
	// maxCachedBytes keeps large values from pushing out hundreds of entries each. In a small cache each
	// would cost a repacking too, so one with more than usualBytes may take only one of shardParts.
	maxCachedBytes, usualBytes = 8 << 10, 512
	shardParts                 = 16
)

// A cache holds records, and the absence of records, by a keyed hash. It has no pointers for the
// collector to follow, takes memory only as it fills, and never changes a value that it has returned.
// Reading takes no lock, so the loads of several lookups can be in flight together.
type cache struct {
	// tables are what readers see of the shards. One that has been replaced stays as it was.
	tables     [cacheShards]atomic.Pointer[cacheTable]
	shards     [cacheShards]cacheShard
	shardBytes int
	// evicted is set before the cache first forgets a record.
	evicted atomic.Bool
	// isInUse is set before putIf first asks its condition. In a standby it never is.
	isInUse atomic.Bool
	// memory is that of all the tables.
	memory atomic.Int64
}

// A cacheShard is what the writers of a table need.
type cacheShard struct {
	mu sync.Mutex
	// taken counts the slots in use.
	taken int
}

type cacheTable struct {
	// slots is an open table of cacheSlots, whose length is a power of two, and which is never full.
	slots []atomic.Uint64
	// log is filled from the front. A record is written before its slot.
	log    record.Batch
	logged atomic.Int64
}

// A cacheSlot is 0 if it is free. Its upper half is a tag, which is part of the hash. Its lower
// is an offset in the log, with usedBit if the record has been read since the last eviction.
type cacheSlot uint64

const usedBit = 1 << 31

func (s cacheSlot) tag() uint32 { return uint32(s >> 32) }

func (s cacheSlot) offset() int { return int(s & (usedBit - 1)) }

func (s cacheSlot) movedTo(offset int) cacheSlot { return s&^(usedBit-1) | cacheSlot(offset) }

var emptyTable = &cacheTable{slots: make([]atomic.Uint64, 1)}

func newCache(limitBytes int64) *cache {
	// Slots, and room for the log to grow, take the other third.
	c := &cache{shardBytes: int(limitBytes / cacheShards * 2 / 3)}
	for i := range c.tables {
		c.tables[i].Store(emptyTable)
	}
	return c
}

// isWhole says that the cache has every record that was ever put.
func (c *cache) isWhole() bool { return !c.evicted.Load() }

func shardOf(hash uint64) uint64 { return hash >> 32 % cacheShards }

func (c *cache) tableOf(hash uint64) *cacheTable { return c.tables[shardOf(hash)].Load() }

func (c *cache) lock(hash uint64) *cacheShard {
	s := &c.shards[shardOf(hash)]
	s.mu.Lock()
	return s
}

func tagOf(hash uint64) uint32 { return uint32(hash) | 1<<31 }

func (t *cacheTable) memory() int64 { return int64(len(t.log) + 8*len(t.slots)) }

func (t *cacheTable) record(slot cacheSlot) (change record.Change, encoded []byte) {
	from := t.log[slot.offset():]
	change, rest, _ := from.Next()
	return change, from[:len(from)-len(rest)]
}

// probe returns the first slot from a position on that is free or has a tag, and its position.
func (t *cacheTable) probe(tag, position uint32) (cacheSlot, uint32) {
	for ; ; position++ {
		position &= uint32(len(t.slots) - 1)
		slot := cacheSlot(t.slots[position].Load())
		if slot == 0 || slot.tag() == tag {
			return slot, position
		}
	}
}

// find returns the slot of a key, or else the free one in which it belongs.
func (t *cacheTable) find(tag uint32, key []byte) (slot cacheSlot, position uint32, change record.Change) {
	for slot, position = t.probe(tag, tag); slot != 0; slot, position = t.probe(tag, position+1) {
		change, _ = t.record(slot)
		if bytes.Equal(change.Key, key) {
			break
		}
	}
	return slot, position, change
}

func (c *cache) get(hash uint64, key []byte) (value []byte, known bool) {
	t := c.tableOf(hash)
	slot, position, change := t.find(tagOf(hash), key)
	if slot == 0 {
		return nil, false
	}
	// A store would take the line from every other core that has it. One that a writer undoes costs only a chance to stay.
	if slot&usedBit == 0 {
		t.slots[position].Or(usedBit)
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
	if len(value) <= min(maxCachedBytes, max(usualBytes, c.shardBytes/shardParts)) && condition() {
		c.store(s, hash, key, value)
	}
}

// update is put for a key that the cache has, and otherwise does nothing.
func (c *cache) update(hash uint64, key, value []byte) {
	s := c.lock(hash)
	defer s.mu.Unlock()
	slot, _, _ := c.tableOf(hash).find(tagOf(hash), key)
	if slot != 0 {
		c.store(s, hash, key, value)
	}
}

func (c *cache) store(s *cacheShard, hash uint64, key, value []byte) {
	const headerBytes = 6
	needed := headerBytes + len(key) + len(value)
	t := c.tableOf(hash)
	if int(t.logged.Load())+needed > len(t.log) || 4*(s.taken+1) > 3*len(t.slots) {
		t = c.repack(s, t, needed)
		c.tables[shardOf(hash)].Store(t)
	}
	slot, position, _ := t.find(tagOf(hash), key)
	if slot == 0 {
		slot = cacheSlot(tagOf(hash)) << 32
		s.taken++
	}
	logged := int(t.logged.Load())
	log := t.log[:logged]
	log.Add(record.Change{Key: key, Value: value, Deleted: value == nil})
	t.slots[position].Store(uint64(slot.movedTo(logged)))
	t.logged.Store(int64(len(log)))
}

// repack returns a table without superseded records and absences. If the shard is over its limit, it evicts too.
func (c *cache) repack(s *cacheShard, old *cacheTable, neededBytes int) *cacheTable {
	// Memory comes far faster in order than at random.
	prefetch.Slice(old.log[:old.logged.Load()])
	var usedBytes, unusedBytes int
	kept := make([]cacheSlot, 0, s.taken)
	for i := range old.slots {
		slot := cacheSlot(old.slots[i].Load())
		if slot == 0 {
			continue
		}
		change, encoded := old.record(slot)
		if change.Deleted {
			continue
		}
		kept = append(kept, slot)
		if slot&usedBit != 0 {
			usedBytes += len(encoded)
		} else {
			unusedBytes += len(encoded)
		}
	}
	keptBytes := usedBytes + unusedBytes
	if keptBytes > c.shardBytes {
		c.evicted.Store(true)
		keptBytes = c.shardBytes * 7 / 8
		kept = old.evict(kept, min(usedBytes, keptBytes), max(keptBytes-usedBytes, 0))
	}
	// Spare room is memory that the buffers lack, but a shard that evicts will be repacked again and again.
	roomBytes := keptBytes / 2
	if c.isWhole() {
		roomBytes = min(roomBytes, c.shardBytes/16)
	}
	log := newLog(min(keptBytes+roomBytes, c.shardBytes+c.shardBytes/4) + neededBytes)
	t := &cacheTable{slots: make([]atomic.Uint64, 1<<bits.Len(uint(len(kept)*3/2+1))), log: log[:cap(log)]}
	c.memory.Add(t.memory() - old.memory())
	s.taken = len(kept)
	logged := 0
	for _, slot := range kept {
		_, encoded := old.record(slot)
		// No slot has the tag 0, so this finds a free one.
		_, position := t.probe(0, slot.tag())
		t.slots[position].Store(uint64(slot.movedTo(logged)))
		logged += copy(t.log[logged:], encoded)
	}
	t.logged.Store(int64(logged))
	return t
}

// evict keeps so many bytes of used records and of unused ones, and counts them all as unused from now on.
// Those that it drops are spread evenly over the slots, lest the rest crowd together.
func (t *cacheTable) evict(slots []cacheSlot, usedBytes, unusedBytes int) []cacheSlot {
	room := [2]int{unusedBytes, usedBytes}
	var kept []cacheSlot
	const strides = 16
	first := rand.IntN(strides)
	for stride := range strides {
		for i := (first + stride) % strides; i < len(slots); i += strides {
			_, encoded := t.record(slots[i])
			used := slots[i] / usedBit % 2
			room[used] -= len(encoded)
			if room[used] >= 0 {
				kept = append(kept, slots[i]&^usedBit)
			}
		}
	}
	return kept
}
