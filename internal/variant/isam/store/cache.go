package store

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync"

	"ledgerline/internal/variant/isam/warm"
)

const (
	cacheShards = 64
	cacheWays   = 4
	// An entry is its area, the lengths of its name and its content, the name and the content.
	entryHeaderBytes = 16
)

// cache keeps what was read from areas. Areas never change, so nothing in it is ever wrong.
// It holds no pointers, and takes most of its memory only when it is first used.
type cache struct {
	ringBytes uint64
	shards    *[cacheShards]cacheShard
	// sets belong to the shards in turn.
	sets []cacheSet
}

// cacheShard writes entries around a ring, over the oldest. One that is used when it is old is written again.
//
// head counts the bytes ever written. The entry at a position is whole while head is at most one ring ahead.
type cacheShard struct {
	mu   sync.Mutex
	ring []byte
	head uint64
	// Each shard has a line of memory to itself.
	_ [24]byte
}

// cacheSet has, for each entry, its position above eight bits of its hash.
type cacheSet [cacheWays]uint64

func newCache(totalBytes, usualEntryBytes int) *cache {
	ringBytes := totalBytes / cacheShards
	sets := ringBytes/usualEntryBytes/2 + 1
	return &cache{uint64(ringBytes), new([cacheShards]cacheShard), make([]cacheSet, cacheShards*sets)}
}

// locate is given the keyed hash of a name.
func (c *cache) locate(id areaID, hash uint64) (shard *cacheShard, set *cacheSet, tag uint8) {
	hash += uint64(id) * 0x9e3779b97f4a7c15
	i, _ := bits.Mul64(hash, uint64(len(c.sets)))
	return &c.shards[i%cacheShards], &c.sets[i], uint8(hash)
}

func (c *cache) warmSet(id areaID, hash uint64) {
	s, set, _ := c.locate(id, hash)
	warm.Object(s)
	warm.Object(set)
}

// warmEntry waits unless warmSet came well before it.
func (c *cache) warmEntry(id areaID, hash uint64) {
	const askedBytes = 160
	s, set, tag := c.locate(id, hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, slot := range set {
		if uint8(slot) == tag && s.ring != nil {
			entry := s.ring[slot>>8%c.ringBytes:]
			warm.Slice(entry[:min(askedBytes, len(entry))])
		}
	}
}

// get appends the content to dst.
func (c *cache) get(dst []byte, id areaID, name []byte, hash uint64) (extended []byte, found bool) {
	s, set, tag := c.locate(id, hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ring == nil {
		return dst, false
	}
	for way, slot := range set {
		age := s.head - slot>>8
		if uint8(slot) != tag || age > c.ringBytes {
			continue
		}
		entry := s.ring[slot>>8%c.ringBytes:]
		nameEnd := entryHeaderBytes + binary.LittleEndian.Uint32(entry[8:])
		if areaID(binary.LittleEndian.Uint64(entry)) != id || !bytes.Equal(entry[entryHeaderBytes:nameEnd], name) {
			continue
		}
		extended = append(dst, entry[nameEnd:][:binary.LittleEndian.Uint32(entry[12:])]...)
		if age > c.ringBytes/2 {
			set[way] = s.write(id, name, extended[len(dst):])<<8 | uint64(tag)
		}
		return extended, true
	}
	return dst, false
}

func (c *cache) put(id areaID, name []byte, hash uint64, content []byte) {
	if uint64(entryHeaderBytes+len(name)+len(content)) > c.ringBytes/2 {
		return
	}
	s, set, tag := c.locate(id, hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ring == nil {
		s.ring = make([]byte, c.ringBytes)
		// So that an unused slot is too old.
		s.head = 2 * c.ringBytes
	}
	oldest := 0
	for way, slot := range set {
		if slot < set[oldest] {
			oldest = way
		}
	}
	set[oldest] = s.write(id, name, content)<<8 | uint64(tag)
}

func (s *cacheShard) write(id areaID, name, content []byte) (position uint64) {
	length := uint64(entryHeaderBytes + len(name) + len(content))
	ringBytes := uint64(len(s.ring))
	room := ringBytes - s.head%ringBytes
	if room < length {
		s.head += room
	}
	position = s.head
	s.head += length
	entry := s.ring[position%ringBytes:]
	binary.LittleEndian.PutUint64(entry, uint64(id))
	binary.LittleEndian.PutUint32(entry[8:], uint32(len(name)))
	binary.LittleEndian.PutUint32(entry[12:], uint32(len(content)))
	copy(entry[entryHeaderBytes:], name)
	copy(entry[entryHeaderBytes+len(name):], content)
	return position
}
