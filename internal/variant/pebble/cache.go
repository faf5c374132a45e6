package pebble

import (
	"math/bits"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const cacheShards = 64

// entry is what is known of a key: its value, or that it has no record.
type entry struct {
	value  string
	exists bool
}

// cache is a hash map from keys to entries, safe for concurrent use. It holds
// the records that were read lately, and pins every record that the machine has
// changed until that change is stored. Hence the invariant that all reads rest
// on: an entry in the cache is current, and for any other key the store is.
//
// The strings that it returns never change, and may be kept.
type cache struct {
	seed uint64 // secret, so that clients cannot aim names at one slot
	// released is the first round that is not stored. Changes of that round and
	// later ones are pinned.
	released atomic.Uint64
	shards   [cacheShards]shard
	tidied   atomic.Uint64 // counts the calls of tidy
}

func newCache(budgetBytes int) *cache {
	c := &cache{seed: rand.Uint64()}
	for i := range c.shards {
		c.shards[i].init(c, budgetBytes/cacheShards)
	}
	return c
}

func (k key) hash(seed uint64) uint64 {
	seed = bits.RotateLeft64((k.number^seed)*0x9e3779b97f4a7c15, 29) + uint64(k.table)
	if k.name == "" {
		return scatter(seed)
	}
	return xxh3.HashStringSeed(k.name, seed)
}

func (c *cache) hash(k key) uint64 { return k.hash(c.seed) }

func (c *cache) locate(k key) (*shard, tag) {
	h := c.hash(k)
	return &c.shards[h>>32%cacheShards], tagOf(h)
}

// get takes no lock when it finds the key.
func (c *cache) get(k key) (entry, bool) {
	s, t := c.locate(k)
	hit := s.index.Load().find(k, t)
	if hit.segmentID == 0 {
		// The search may have raced an eviction that was moving slots.
		s.mu.Lock()
		hit = s.index.Load().find(k, t)
		s.mu.Unlock()
	} else if hit.segmentID < s.agingBelow.Load() {
		s.refresh(k, t)
	}
	return hit.entry, hit.segmentID != 0
}

// change records what a round did to k.
func (c *cache) change(k key, e entry, round uint64) {
	s, t := c.locate(k)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.put(k, t, e, round+1)
}

// tidy evicts and allocates for the next shard in turn, so that Apply seldom has to.
func (c *cache) tidy() { c.shards[c.tidied.Add(1)%cacheShards].tidy() }

// fill offers what the store held for k, and returns a lasting entry. released
// must have been loaded before the store was read: if it has moved since, a newer
// change may have come and gone, and the offer is turned down.
func (c *cache) fill(k key, e entry, released uint64) entry {
	s, t := c.locate(k)
	s.mu.Lock()
	defer s.mu.Unlock()
	if hit := s.index.Load().find(k, t); hit.segmentID != 0 {
		return hit.entry
	}
	if c.released.Load() != released {
		return entry{strings.Clone(e.value), e.exists}
	}
	_, e = s.put(k, t, e, 0)
	return e
}

// peek is get for a caller that can do with a false miss.
func (c *cache) peek(k key) entry {
	s, t := c.locate(k)
	return s.index.Load().find(k, t).entry
}

// touch reads the slots of at most touchBatch keys, and then their items (see warm.go).
func (c *cache) touch(keys []key) {
	type target struct {
		index *index
		tag   tag
	}
	targets := make([]target, 0, touchBatch)
	for _, k := range keys {
		s, t := c.locate(k)
		x := s.index.Load()
		targets = append(targets, target{x, t})
		x.touch(t)
	}
	items := make([]*item, 0, touchBatch)
	for _, t := range targets {
		if it := t.index.guess(t.tag); it != nil {
			items = append(items, it)
			hint(it)
		}
	}
	touchItems(items)
}

// consume keeps the compiler from dropping the reads that made its argument.
//
//go:noinline
func consume(byte) {}
