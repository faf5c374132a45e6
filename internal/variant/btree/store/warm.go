package store

import (
	"sync/atomic"

	"ledgerline/internal/variant/btree/prefetch"
)

// warmBatch is how many lookups are warmed at a time: enough to fill the processor's queue of loads.
const warmBatch = 32

const (
	// changesAhead is how far ahead of a walk through a buffer its changes are asked for.
	changesAhead     = 8
	usualChangeBytes = 112
	usualValueBytes  = 64
)

// Warm asks for the memory that Peek will use for some keys of the filtered tables, and fills a hint for each. One by one,
// each lookup would wait for six cache misses in a row. Here each loop goes one pointer deeper for all of them.
func (t *Tree) Warm(keys [][]byte, hints []Hint) {
	var hashes, unknownHashes [warmBatch]uint64
	var branches [warmBatch]*branch
	for len(keys) > 0 {
		some := keys[:min(len(keys), warmBatch)]
		keys = keys[len(some):]
		for i, key := range some {
			hashes[i] = t.HashBy(&hints[i], key)
		}
		isCached := t.warmCaches(some, hashes[:len(some)])
		unknown := 0
		for i, key := range some {
			if !isCached[i] && (key[0] != directoryTable || !t.directories.isWhole()) {
				branches[unknown] = t.branchBy(&hints[i], key)
				prefetch.Value(&branches[unknown].contents)
				unknownHashes[unknown] = hashes[i]
				unknown++
			}
		}
		warmFilters(branches[:unknown], unknownHashes[:unknown])
		hints = hints[len(some):]
	}
}

// warmCaches also guesses which of at most warmBatch keys are in a cache.
func (t *Tree) warmCaches(keys [][]byte, hashes []uint64) (isCached [warmBatch]bool) {
	var tables [warmBatch]*cacheTable
	for i, hash := range hashes {
		tables[i] = t.cacheOf(keys[i]).tableOf(hash)
	}
	for i, hash := range hashes {
		prefetch.Value(tables[i].home(hash))
	}
	for i, hash := range hashes {
		slot, _ := tables[i].probe(tagOf(hash), tagOf(hash))
		if slot != 0 {
			isCached[i] = true
			warmFront(tables[i].log[slot.offset():], len(keys[i])+usualValueBytes)
		}
	}
	return isCached
}

func (t *cacheTable) home(hash uint64) *atomic.Uint64 {
	return &t.slots[int(tagOf(hash))&(len(t.slots)-1)]
}

// warmForPut asks for the memory that putting a record will write.
func (c *cache) warmForPut(hash uint64, key []byte) {
	t := c.tableOf(hash)
	prefetch.Value(&c.shards[shardOf(hash)])
	prefetch.Value(t.home(hash))
	warmFront(t.log[t.logged.Load():], len(key)+usualValueBytes)
}

func warmFront(memory []byte, bytes int) { prefetch.Slice(memory[:min(bytes, len(memory))]) }

func warmFilters(branches []*branch, hashes []uint64) {
	var all [warmBatch]*contents
	for i, b := range branches {
		all[i] = b.contents.Load()
		prefetch.Value(all[i])
	}
	found := all[:len(branches)]
	for i, c := range found {
		if c.buffer.filter != nil {
			word, _ := filterBits(hashes[i], len(c.buffer.filter))
			prefetch.Value(&c.buffer.filter[word])
		}
		for _, e := range c.layers() {
			prefetch.Value(&e.filter)
		}
	}
	for i, c := range found {
		for _, e := range c.layers() {
			word, _ := filterBits(hashes[i], len(e.filter)/8)
			prefetch.Value(&e.filter[8*word])
		}
	}
}

// warmIndexes asks for the fences of some windows' extents, unless those are so long that a search reads far less.
func warmIndexes(windows []window) {
	for i := range windows {
		if e := windows[i].spans[0].extent; e != nil {
			warmFront(e.index[:len(e.index)-len(e.filter)], 1024)
		}
	}
}

// warm asks for the front of the change at a position, if there is one. Changes lie in the log in the order in which they came.
func (b *buffer) warm(position, bytes int) {
	if position < len(b.order) {
		warmFront(b.log[b.order[position].offset:], bytes)
	}
}
