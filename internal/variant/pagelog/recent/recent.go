// Package recent keeps copies of the store's records that plans have lately asked for. Finding one costs two
// misses of the processor's cache, where the store's index, delta and page cost about ten, and often a read of the disk.
package recent

import (
	"encoding/binary"
	"math/bits"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/text"
)

const (
	chunkBytes = 64 << 10
	// An entry is the lengths of a key and a value in two bytes each, and then both.
	headerBytes   = 4
	maxEntryBytes = 512
	// ringPerBucket gives a slot to each entry of 48 bytes.
	ringPerBucket = 8 * 48
	tagBits       = 16
	// stageChanges is how many changes Follow takes through its stages together.
	stageChanges = 32
	// Prefetching runs so far ahead, in the records that are added and in the ring.
	aheadRecords = 8
	aheadBytes   = 1 << 10
)

// Record has an empty value if the store has none with its key. Its hash is the mixer's of the key.
type Record struct {
	Hash       uint64
	Key, Value string
	// Find sets these. An old record will soon be overwritten, unless it is added again.
	Found, Old bool
}

// Epoch counts the checkpoints that a cache has followed.
type Epoch uint64

// Cache is a ring of entries, in which the newest overwrite the oldest, with a hash table over it. Neither holds a pointer.
// Any number of goroutines may use it. Only Follow waits for another, since a plan can always ask the store instead.
type Cache struct {
	mixer *keyed.Mixer
	// epoch changes under mu.
	epoch atomic.Uint64

	mu      sync.RWMutex
	buckets []bucket
	// chunks are made as the ring first reaches them. No entry lies in two.
	chunks []*[chunkBytes]byte
	// head is the position of the next entry. Positions only rise.
	head, ringBytes uint64
}

// bucket is one line of the processor's cache.
type bucket [8]slot

// slot is an entry's position, and beneath it some bits of its hash. It is 0 if it is free.
type slot uint64

func (s slot) position() uint64 { return uint64(s >> tagBits) }

// New returns an empty cache that takes about so much memory once it is full.
func New(mixer *keyed.Mixer, bytes int64) *Cache {
	chunks := max(bytes/7*6/chunkBytes, 1)
	ringBytes := uint64(chunks) * chunkBytes
	return &Cache{
		mixer: mixer, buckets: make([]bucket, ringBytes/ringPerBucket), chunks: make([]*[chunkBytes]byte, chunks),
		ringBytes: ringBytes,
	}
}

// Epoch must be read before the store is asked for what Add will be given.
func (c *Cache) Epoch() Epoch { return Epoch(c.epoch.Load()) }

func (c *Cache) bucket(hash uint64) *bucket {
	i, _ := bits.Mul64(hash, uint64(len(c.buckets)))
	return &c.buckets[i]
}

// Prefetch starts to load what Find will look at first.
func (c *Cache) Prefetch(hash uint64) { text.PrefetchAt(c.bucket(hash)) }

// age wraps as positions do, once they have used up a slot's bits.
func (c *Cache) age(s slot) uint64 { return (c.head - s.position()) << tagBits >> tagBits }

func (c *Cache) mayHold(s slot, hash uint64) bool {
	return uint16(s) == uint16(hash) && s != 0 && c.age(s) <= c.ringBytes
}

func (c *Cache) chunk(position uint64) **[chunkBytes]byte {
	return &c.chunks[position/chunkBytes%uint64(len(c.chunks))]
}

// entry returns the bytes from an entry's start to the end of its chunk.
func (c *Cache) entry(s slot) []byte {
	position := c.head - c.age(s)
	return (*c.chunk(position))[position%chunkBytes:]
}

func (c *Cache) prefetchEntry(hash uint64, keyBytes int) {
	const usualValueBytes = 40
	for _, s := range c.bucket(hash) {
		if c.mayHold(s, hash) {
			entry := c.entry(s)
			text.Prefetch(text.Of(entry[:min(len(entry), headerBytes+keyBytes+usualValueBytes)]))
		}
	}
}

// lookUp returns a key's slot, or nil, and its value in the ring.
func (c *Cache) lookUp(hash uint64, key string) (*slot, []byte) {
	b := c.bucket(hash)
	for i, s := range b {
		if !c.mayHold(s, hash) {
			continue
		}
		entry := c.entry(s)
		valueAt := headerBytes + binary.LittleEndian.Uint16(entry)
		if text.Of(entry[headerBytes:valueAt]) == key {
			return &b[i], entry[valueAt:][:binary.LittleEndian.Uint16(entry[2:])]
		}
	}
	return nil, nil
}

// Find gives the records that it has their values, as copies in an arena.
func (c *Cache) Find(records []Record, values *text.Arena) {
	locked := c.mu.TryRLock()
	if !locked {
		return
	}
	defer c.mu.RUnlock()
	for i := range records {
		c.prefetchEntry(records[i].Hash, len(records[i].Key))
	}
	for i := range records {
		r := &records[i]
		s, value := c.lookUp(r.Hash, r.Key)
		if s == nil {
			continue
		}
		r.Found = true
		r.Value = values.Copy(text.Of(value))
		r.Old = c.isOld(*s)
	}
}

func (c *Cache) isOld(s slot) bool { return c.age(s) > c.ringBytes/2 }

// Add keeps some records, unless a checkpoint has been followed since they were read.
func (c *Cache) Add(records []Record, read Epoch) {
	locked := len(records) > 0 && c.mu.TryLock()
	if !locked {
		return
	}
	defer c.mu.Unlock()
	if read != c.Epoch() {
		return
	}
	for i := range records {
		c.Prefetch(records[min(i+aheadRecords, len(records)-1)].Hash)
		r := &records[i]
		s, value := c.lookUp(r.Hash, r.Key)
		// What was found here may be older than the epoch, if Follow had yet to reach it.
		switch {
		case s == nil && !r.Found:
			c.write(c.oldest(c.bucket(r.Hash)), r)
		case s != nil && c.isOld(*s) && text.Of(value) == r.Value:
			c.write(s, r)
		}
	}
}

func (c *Cache) oldest(b *bucket) *slot {
	oldest := &b[0]
	for i := range b {
		if b[i] == 0 {
			return &b[i]
		}
		if c.age(b[i]) > c.age(*oldest) {
			oldest = &b[i]
		}
	}
	return oldest
}

// write leaves the slot free if the record is too long.
func (c *Cache) write(s *slot, r *Record) {
	bytes := uint64(headerBytes + len(r.Key) + len(r.Value))
	if bytes > maxEntryBytes {
		*s = 0
		return
	}
	left := chunkBytes - c.head%chunkBytes
	if bytes > left {
		c.head += left
	}
	chunk := c.chunk(c.head)
	if *chunk == nil {
		*chunk = new([chunkBytes]byte)
	}
	text.Prefetch(text.Of((*chunk)[min(c.head%chunkBytes+aheadBytes, chunkBytes-bytes):][:bytes]))
	entry := (*chunk)[c.head%chunkBytes:][:0]
	entry = binary.LittleEndian.AppendUint16(entry, uint16(len(r.Key)))
	entry = binary.LittleEndian.AppendUint16(entry, uint16(len(r.Value)))
	_ = append(append(entry, r.Key...), r.Value...)
	*s = slot(c.head<<tagBits) | slot(uint16(r.Hash))
	c.head += bytes
}

// Follow makes a checkpoint's changes to the records that it has. It is called once the store shows them all.
func (c *Cache) Follow(changes record.Batch) {
	c.mu.Lock()
	c.epoch.Add(1)
	c.mu.Unlock()
	staged := make([]Record, 0, stageChanges)
	for change := range changes.All() {
		key := text.Of(change.Key)
		hash := c.mixer.Key(key)
		c.Prefetch(hash)
		staged = append(staged, Record{Hash: hash, Key: key, Value: text.Of(change.Value)})
		if len(staged) == stageChanges {
			c.revise(staged)
			staged = staged[:0]
		}
	}
	c.revise(staged)
}

func (c *Cache) revise(records []Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range records {
		c.prefetchEntry(records[i].Hash, len(records[i].Key))
	}
	for i := range records {
		r := &records[i]
		s, value := c.lookUp(r.Hash, r.Key)
		switch {
		case s == nil:
		case len(value) == len(r.Value):
			copy(value, r.Value)
		default:
			c.write(s, r)
		}
	}
}
