package badger

import (
	"bytes"
	"math/bits"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/record"
)

const (
	cacheShards  = 16
	segmentBytes = 32 << 10 // more than any way and its shortcut
	bucketSlots  = 8        // one line of the processor's cache
	// A slot is the top bits of a key's hash and the record's position in its shard.
	positionBits = 50
	positionMask = 1<<positionBits - 1
	// cacheBytesPerBucket gives a slot to every 128 bytes of records.
	cacheBytesPerBucket = 128 * bucketSlots
)

// cache holds shortcuts by their ways. Each shard is a log of segments, of which
// the oldest is dropped for a new one. Bytes in the log never change, so readers
// take no lock and copy nothing, and the collector has few pointers to follow.
//
// A bucket has at most one slot for each tag, and belongs to one shard.
type cache struct {
	buckets []bucket
	shards  [cacheShards]shard
}

type bucket [bucketSlots]atomic.Uint64

type shard struct {
	segments []atomic.Pointer[segment] // by number, modulo their count
	newest   atomic.Uint64             // a segment's number

	_    [64]byte // keeps writers off the line that readers need
	mu   sync.Mutex
	head uint64 // the next position
	_    [64]byte
}

type segment struct {
	number uint64
	bytes  []byte // not an array's pointer, whose check for nil would read its first byte
}

func newCache(capacityBytes int64) *cache {
	c := &cache{buckets: make([]bucket, floorToPowerOfTwo(max(capacityBytes/cacheBytesPerBucket, cacheShards)))}
	for i := range c.shards {
		c.shards[i].segments = make([]atomic.Pointer[segment], floorToPowerOfTwo(max(capacityBytes/cacheShards/segmentBytes, 2)))
		c.shards[i].head = segmentBytes // so that an empty slot points at no segment
	}
	return c
}

func floorToPowerOfTwo(n int64) int { return 1 << (bits.Len64(uint64(n)) - 1) }

func (c *cache) bucket(hash uint64) *bucket { return &c.buckets[hash&uint64(len(c.buckets)-1)] }

func (s *shard) segment(number uint64) *atomic.Pointer[segment] {
	return &s.segments[number&uint64(len(s.segments)-1)]
}

// find returns the slot with the hash's tag and the log from its record on, or nil.
func (c *cache) find(hash uint64) (slot uint64, log record.Batch) {
	b := c.bucket(hash)
	for i := range b {
		if slot = b[i].Load(); (slot^hash)>>positionBits == 0 {
			number := slot & positionMask / segmentBytes
			if g := c.shards[hash%cacheShards].segment(number).Load(); g != nil && g.number == number {
				return slot, g.bytes[slot%segmentBytes:]
			}
			break
		}
	}
	return 0, nil
}

// get returns a key's value, or nil. A record that is read in the last
// quarter of its life moves to the head of the log.
func (c *cache) get(hash uint64, key []byte) []byte {
	slot, log := c.find(hash)
	cached, _, ok := log.Next()
	if !ok || !bytes.Equal(cached.Key, key) {
		return nil
	}
	s := &c.shards[hash%cacheShards]
	if age := s.newest.Load() - slot&positionMask/segmentBytes; age >= uint64(len(s.segments))*3/4 && s.mu.TryLock() {
		if present, _ := c.find(hash); present == slot {
			c.put(hash, cached)
		}
		s.mu.Unlock()
	}
	return cached.Value
}

// add returns a lasting copy of the value.
func (c *cache) add(hash uint64, key, value []byte) []byte {
	s := &c.shards[hash%cacheShards]
	s.mu.Lock()
	defer s.mu.Unlock()
	return c.put(hash, record.Change{Key: key, Value: value})
}

func roundUpToSegment(position uint64) uint64 {
	return (position + segmentBytes - 1) / segmentBytes * segmentBytes
}

// put needs the shard's lock. It takes the slot with the same tag, or else the oldest.
func (c *cache) put(hash uint64, change record.Change) (value []byte) {
	position, value := c.shards[hash%cacheShards].append(change)
	b := c.bucket(hash)
	victim := &b[0]
	for i := range b {
		slot := b[i].Load()
		if (slot^hash)>>positionBits == 0 {
			victim = &b[i]
			break
		}
		if slot&positionMask < victim.Load()&positionMask {
			victim = &b[i]
		}
	}
	victim.Store(hash&^positionMask | position)
	return value
}

func (s *shard) append(change record.Change) (position uint64, value []byte) {
	const maxHeaderBytes = 6
	if s.head%segmentBytes+uint64(maxHeaderBytes+len(change.Key)+len(change.Value)) > segmentBytes {
		s.head = roundUpToSegment(s.head)
	}
	position = s.head
	number := position / segmentBytes
	if position%segmentBytes == 0 {
		s.segment(number).Store(&segment{number, make([]byte, segmentBytes)})
		s.newest.Store(number)
	}
	log := record.Batch(s.segment(number).Load().bytes[position%segmentBytes:][:0])
	log.Add(change)
	s.head += uint64(len(log))
	return position, log[len(log)-len(change.Value) : len(log) : len(log)]
}

// touch brings the records with these hashes near the processor. The loads of
// each loop do not depend on one another, so their misses overlap. The result
// only keeps the compiler from dropping them.
func (c *cache) touch(hashes []uint64) (sum uint64) {
	for _, hash := range hashes {
		sum += c.bucket(hash)[0].Load()
	}
	logs := make([]record.Batch, 0, warmBatch)
	for _, hash := range hashes {
		if _, log := c.find(hash); log != nil {
			logs = append(logs, log)
		}
	}
	for _, log := range logs {
		sum += uint64(log[0])
	}
	var cached record.Change
	for _, log := range logs {
		takeChange(&cached, log)
		sum += firstByte(cached.Key[len(cached.Key)/2:]) + firstByte(cached.Value)
	}
	return sum
}
