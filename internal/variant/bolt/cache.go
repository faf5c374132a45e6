package bolt

import (
	"bytes"
	"encoding/binary"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	cacheShards       = 1024
	minShardBytes     = 4 << 10
	bucketBytes       = 64 // eight slots: one line of the processor's cache
	indexShare        = 8  // an eighth of a shard is buckets
	itemHeaderBytes   = 4
	maxItemBytes      = 2 << 10
	positionBits      = 48
	positionMask      = 1<<positionBits - 1
	noSlot            = -1
	absentValueLength = 0xffff
)

// cache holds the present value, or the absence, of recently used records of
// the namespace. It is never stale: the machine writes through it, and a fill
// that raced with a write is dropped. Its memory is mapped outside the Go heap,
// where it costs the collector nothing and needs no clearing.
type cache struct {
	memory []byte
	shards [cacheShards]cacheShard
}

// cacheShard appends items to a ring, overwriting the oldest. An item is its
// key's and value's lengths in 16 bits each, the key and the value. A slot of a
// bucket is 16 bits of a key's hash and the position of its item; no key has
// more than one slot.
type cacheShard struct {
	mu      sync.Mutex
	writes  uint32 // counts put, to detect races with fill
	head    uint64 // bytes ever appended, plus two laps so that zeroed slots have expired
	offset  int    // of head in the ring
	buckets []byte
	ring    []byte
	_       [48]byte // keeps neighbours off each other's lines
}

func newCache(totalBytes int) (*cache, error) {
	shardBytes := max(totalBytes/cacheShards/minShardBytes, 1) * minShardBytes
	memory, err := unix.Mmap(-1, 0, shardBytes*cacheShards, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	c := &cache{memory: memory}
	indexBytes := shardBytes / indexShare
	ringBytes := shardBytes - indexBytes
	indexes, rings := memory[:indexBytes*cacheShards], memory[indexBytes*cacheShards:]
	for i := range c.shards {
		s := &c.shards[i]
		s.buckets, s.ring = indexes[i*indexBytes:][:indexBytes], rings[i*ringBytes:][:ringBytes]
		s.head = 2 * uint64(ringBytes)
	}
	return c, nil
}

func (c *cache) release() {
	_ = unix.Munmap(c.memory) // fails only if it was released before
}

func (c *cache) shard(hash uint64) *cacheShard { return &c.shards[hash>>16%cacheShards] }

// get appends the key's value to dst. If it is unknown, ticket is for fill.
func (c *cache) get(dst, key []byte, hash uint64) (_ []byte, found presence, ticket uint32) {
	s := c.shard(hash)
	s.mu.Lock()
	bucket := s.bucket(hash)
	slot, item, age := s.find(bucket, key, hash)
	if slot != noSlot {
		start := len(dst)
		found = absent
		if length := int(binary.LittleEndian.Uint16(item[2:])); length != absentValueLength {
			dst, found = append(dst, item[itemHeaderBytes+len(key):][:length]...), present
		}
		if age > len(s.ring)/4*3 { // in use, so save it from being overwritten
			s.append(bucket[slot:], key, hash, dst[start:], found)
		}
	}
	ticket = s.writes
	s.mu.Unlock()
	return dst, found, ticket
}

// fill remembers what was found for a key after get had missed it.
func (c *cache) fill(key []byte, hash uint64, value []byte, found presence, ticket uint32) {
	s := c.shard(hash)
	s.mu.Lock()
	if s.writes == ticket {
		s.set(key, hash, value, found)
	}
	s.mu.Unlock()
}

// put records a change.
func (c *cache) put(key []byte, hash uint64, value []byte, found presence) {
	s := c.shard(hash)
	s.mu.Lock()
	s.writes++
	s.set(key, hash, value, found)
	s.mu.Unlock()
}

func (s *cacheShard) bucket(hash uint64) []byte {
	i := hash >> 32 * uint64(len(s.buckets)/bucketBytes) >> 32
	return s.buckets[i*bucketBytes:][:bucketBytes]
}

// age returns how many bytes were appended since a slot's item began.
func (s *cacheShard) age(slot uint64) int { return int((s.head - slot) & positionMask) }

// find returns the offset of the key's slot in its bucket, and the ring from
// its item on.
func (s *cacheShard) find(bucket, key []byte, hash uint64) (slot int, item []byte, age int) {
	for slot := 0; slot < bucketBytes; slot += 8 {
		word := binary.LittleEndian.Uint64(bucket[slot:])
		if uint16(word>>positionBits) != uint16(hash) || s.age(word) > len(s.ring) {
			continue
		}
		at := s.offset - s.age(word)
		if at < 0 {
			at += len(s.ring)
		}
		item := s.ring[at:]
		if bytes.Equal(item[itemHeaderBytes:][:binary.LittleEndian.Uint16(item)], key) {
			return slot, item, s.age(word)
		}
	}
	return noSlot, nil, 0
}

func (s *cacheShard) set(key []byte, hash uint64, value []byte, found presence) {
	bucket := s.bucket(hash)
	slot, item, _ := s.find(bucket, key, hash)
	switch {
	case itemHeaderBytes+len(key)+len(value) > maxItemBytes:
		if slot != noSlot {
			clear(bucket[slot:][:8])
		}
	case slot == noSlot:
		s.append(bucket[s.oldestSlot(bucket):], key, hash, value, found)
	case found == present && int(binary.LittleEndian.Uint16(item[2:])) == len(value):
		copy(item[itemHeaderBytes+len(key):], value)
	default:
		s.append(bucket[slot:], key, hash, value, found)
	}
}

func (s *cacheShard) oldestSlot(bucket []byte) (oldest int) {
	greatest := 0
	for slot := 0; slot < bucketBytes; slot += 8 {
		if age := s.age(binary.LittleEndian.Uint64(bucket[slot:])); age > greatest {
			oldest, greatest = slot, age
		}
	}
	return oldest
}

// append adds an item to the ring, and points slot at it.
func (s *cacheShard) append(slot, key []byte, hash uint64, value []byte, found presence) {
	size := itemHeaderBytes + len(key) + len(value)
	if left := len(s.ring) - s.offset; size > left {
		s.head, s.offset = s.head+uint64(left), 0
	}
	length := len(value)
	if found == absent {
		length = absentValueLength
	}
	item := s.ring[s.offset:]
	binary.LittleEndian.PutUint32(item, uint32(len(key))|uint32(length)<<16)
	copy(item[itemHeaderBytes:], key)
	copy(item[itemHeaderBytes+len(key):], value)
	binary.LittleEndian.PutUint64(slot, hash<<positionBits|s.head&positionMask)
	s.head, s.offset = s.head+uint64(size), s.offset+size
}
