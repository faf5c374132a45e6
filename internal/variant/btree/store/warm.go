package store

import (
	"runtime"
	"sync/atomic"

	"ledgerline/internal/core/record"
)

// warmBatch is how many lookups are warmed at a time: enough to fill the processor's queue of loads.
const warmBatch = 32

const lineBytes = 64

// Warm reads the memory that Peek will use for some keys of the filtered tables, and fills a hint for each. One by one,
// each lookup would wait for six cache misses in a row. Here each loop goes one pointer deeper for all of them, and
// is so short that the processor has its loads in flight together. The result means nothing.
func (t *Tree) Warm(keys [][]byte, hints []Hint) (sum uint64) {
	var hashes, unknownHashes [warmBatch]uint64
	var branches [warmBatch]*branch
	for len(keys) > 0 {
		some := keys[:min(len(keys), warmBatch)]
		keys = keys[len(some):]
		for i, key := range some {
			hashes[i] = t.HashBy(&hints[i], key)
		}
		isCached, warmth := t.warmCaches(some, hashes[:len(some)])
		unknown := 0
		for i, key := range some {
			if !isCached[i] && (key[0] != directoryTable || !t.directories.isWhole()) {
				branches[unknown] = t.branchBy(&hints[i], key)
				unknownHashes[unknown] = hashes[i]
				unknown++
			}
		}
		sum += warmth + warmFilters(branches[:unknown], unknownHashes[:unknown])
		hints = hints[len(some):]
	}
	return sum
}

// warmCaches also guesses which of at most warmBatch keys are in a cache.
func (t *Tree) warmCaches(keys [][]byte, hashes []uint64) (isCached [warmBatch]bool, sum uint64) {
	var tables [warmBatch]*cacheTable
	var homes [warmBatch]*atomic.Uint64
	for i, hash := range hashes {
		tables[i] = t.cacheOf(keys[i]).tableOf(hash)
	}
	for i, hash := range hashes {
		homes[i] = &tables[i].slots[int(tagOf(hash))&(len(tables[i].slots)-1)]
	}
	for _, home := range homes[:len(hashes)] {
		sum += home.Load()
	}
	var records [warmBatch][]byte
	found := 0
	for i, hash := range hashes {
		slot, _ := tables[i].probe(tagOf(hash), tagOf(hash))
		if slot != 0 {
			isCached[i] = true
			records[found] = tables[i].log[slot.offset():]
			found++
		}
	}
	for _, logged := range records[:found] {
		sum += uint64(logged[0])
	}
	// Only a record itself says where it ends, and what lies beyond may be being written.
	for i, logged := range records[:found] {
		_, rest, _ := record.Batch(logged).Next()
		records[i] = logged[:len(logged)-len(rest)]
	}
	for _, logged := range records[:found] {
		sum += uint64(logged[len(logged)/2]) + uint64(logged[len(logged)-1])
	}
	return isCached, sum
}

func warmFilters(branches []*branch, hashes []uint64) (sum uint64) {
	var all [warmBatch]*contents
	for i, b := range branches {
		all[i] = b.contents.Load()
	}
	found := all[:len(branches)]
	for _, c := range found {
		sum += uint64(len(c.buffer.log) + len(c.buffer.filter))
	}
	for i, c := range found {
		if c.buffer.filter != nil {
			word, _ := filterBits(hashes[i], len(c.buffer.filter))
			sum += c.buffer.filter[word].Load()
		}
		if c.extent != nil {
			sum += uint64(len(c.extent.index) + len(c.extent.filter))
		}
	}
	for i, c := range found {
		if c.extent != nil {
			word, _ := filterBits(hashes[i], len(c.extent.filter)/8)
			sum += uint64(c.extent.filter[8*word]) + uint64(c.extent.index[0])
		}
	}
	return sum
}

// warmIndexes reads the fences of some windows' extents, unless those are so long that a search reads far less.
func warmIndexes(windows []window) {
	var sum uint64
	for i := range windows {
		if e := windows[i].extent; e != nil {
			sum += warmAll(e.index[:min(len(e.index)-len(e.filter), 12*lineBytes)])
		}
	}
	runtime.KeepAlive(sum)
}

// warm reads the changes at some positions, which lie in the log in the order in which they came.
func (b *buffer) warm(first, end int) (sum uint64) {
	last := len(b.log) - 1
	for _, e := range b.order[first:end] {
		at := int(e.offset)
		sum += uint64(b.log[at]) + uint64(b.log[min(at+lineBytes, last)]) + uint64(b.log[min(at+2*lineBytes, last)])
	}
	return sum
}

// warmAll reads memory in order, which costs a fraction of reading it at random.
func warmAll(memory []byte) (sum uint64) {
	for i := 0; i < len(memory); i += lineBytes {
		sum += uint64(memory[i])
	}
	return sum
}
