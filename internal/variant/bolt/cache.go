package bolt

import (
	"encoding/binary"
	"runtime"
	"sync/atomic"
	"unsafe"
)

const (
	lineWords         = 8 // of the processor's cache
	recordSetWords    = 4 * lineWords
	routeSetWords     = 8 * lineWords
	itemHeaderBytes   = 4
	absentValueLength = 0xffff
)

// A cache maps keys to values, or to their absence. It is never stale: a change
// is written through it, and a fill that raced with a change is dropped.
//
// A key's item lies in the one set that its hash picks, so a lookup waits for
// memory once. A set is a version, which is odd while the set is being written,
// and then items, newest first. An item is its key's and value's lengths in 16
// bits each, the key and the value; zero lengths end the list. Readers take no
// lock and write nothing: they copy the set, and check its version afterwards.
type cache struct {
	words    []atomic.Uint64
	setWords int
	sets     uint64
	floor    uint64 // a set whose version is lower counts as empty, so none needs clearing
}

// setCopy is room for the items of one set.
type setCopy [routeSetWords - 1]uint64

func newCache(words []atomic.Uint64, setWords int, floor uint64) cache {
	return cache{words: words, setWords: setWords, sets: uint64(len(words) / setWords), floor: floor}
}

func asBytes[W any](words []W) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), len(words)*int(unsafe.Sizeof(words[0])))
}

func (c *cache) set(hash uint64) []atomic.Uint64 {
	return c.words[int(hash>>32*c.sets>>32)*c.setWords:][:c.setWords]
}

// touch starts to bring a key's set into the processor's cache. Touching many
// before reading any makes their waits overlap.
func (c *cache) touch(hash uint64) {
	set := c.set(hash)
	for i := 0; i < len(set); i += lineWords {
		set[i].Load()
	}
}

// get appends the key's value to dst. The ticket is for fill.
func (c *cache) get(dst, key []byte, hash uint64) (_ []byte, found presence, ticket uint64) {
	set := c.set(hash)
	ticket = set[0].Load()
	var room setCopy
	words := set[1:]
	copied := room[:len(words)]
	for i := range words {
		copied[i] = words[i].Load()
	}
	if ticket%2 != 0 || ticket < c.floor || set[0].Load() != ticket {
		return dst, unknown, ticket
	}
	for items := asBytes(copied); ; {
		keyLen, size, found := firstItem(items)
		if found == unknown {
			return dst, unknown, ticket
		}
		if string(items[itemHeaderBytes:][:keyLen]) == string(key) {
			return append(dst, items[itemHeaderBytes+keyLen:size]...), found, ticket
		}
		items = items[size:]
	}
}

// firstItem measures the first of items. If there is none, found is unknown.
func firstItem(items []byte) (keyLen, size int, found presence) {
	if len(items) < itemHeaderBytes {
		return 0, 0, unknown
	}
	header := binary.LittleEndian.Uint32(items)
	keyLen, valueLen := int(uint16(header)), int(header>>16)
	switch {
	case keyLen == 0:
		return 0, 0, unknown
	case valueLen == absentValueLength:
		return keyLen, itemHeaderBytes + keyLen, absent
	}
	return keyLen, itemHeaderBytes + keyLen + valueLen, present
}

// fill remembers what was found for a key, unless its set has been written to
// since get gave out the ticket.
func (c *cache) fill(key []byte, hash uint64, value []byte, found presence, ticket uint64) bool {
	set := c.set(hash)
	if ticket%2 != 0 || !set[0].CompareAndSwap(ticket, ticket+1) {
		return false
	}
	items := asBytes(set[1:])
	if ticket < c.floor {
		clear(items)
	}
	insertItem(items, key, value, found)
	set[0].Store(max(ticket, c.floor) + 2)
	return true
}

// put records a change.
func (c *cache) put(key []byte, hash uint64, value []byte, found presence) {
	for !c.fill(key, hash, value, found, c.set(hash)[0].Load()) {
		runtime.Gosched()
	}
}

// insertItem puts an item first, if it fits at all, and after it the items of
// other keys for which room remains.
func insertItem(items, key, value []byte, found presence) {
	var room setCopy
	kept := asBytes(room[:])[:0:len(items)]
	if itemHeaderBytes+len(key)+len(value) <= len(items) {
		valueLen := len(value)
		if found == absent {
			valueLen = absentValueLength
		}
		kept = binary.LittleEndian.AppendUint32(kept, uint32(len(key))|uint32(valueLen)<<16)
		kept = append(append(kept, key...), value...)
	}
	for old := items; ; {
		keyLen, size, found := firstItem(old)
		if found == unknown {
			break
		}
		if size <= cap(kept)-len(kept) && string(old[itemHeaderBytes:][:keyLen]) != string(key) {
			kept = append(kept, old[:size]...)
		}
		old = old[size:]
	}
	copy(items, kept[:cap(kept)])
}
