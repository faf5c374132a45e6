package bolt

import (
	"encoding/binary"
	"math/bits"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	setWords          = 32
	itemHeaderBytes   = 4
	absentValueLength = 0xffff
	hugePageBytes     = 2 << 20
	maxRest           = 50 * time.Millisecond
	// The cache of routes has a byte for so many of the namespace.
	bytesPerRouteByte = 8
)

// A cache maps keys to values, or to their absence. It may return any value that
// was ever put for a key, so what it holds must either never change, or show by
// itself whether it is still true.
//
// It lies outside the Go heap, where it costs the collector nothing. Only its ready
// part is used, which the store touches ahead of time and in step with the
// namespace. So no round waits for a huge page, and a small store stays small.
type cache struct {
	mapped      []byte
	sets        []cacheSet
	readyBytes  atomic.Int64
	wantedBytes atomic.Int64
}

// A key's item lies in the one set that its hash picks, so a lookup waits for
// memory once. An item is its key's and value's lengths in 16 bits each, the key
// and the value; zero lengths end the list. Readers take no lock and write
// nothing: they copy the items, and check the version afterwards.
type cacheSet struct {
	version atomic.Uint64               // odd while the set is being written
	items   [setWords - 1]atomic.Uint64 // newest first
}

// setCopy is room for the items of one set.
type setCopy [setWords - 1]uint64

func newCache(bytes int) (*cache, error) {
	bytes = max(bytes/hugePageBytes, 1) * hugePageBytes
	mapped, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	c := &cache{mapped: mapped, sets: unsafe.Slice((*cacheSet)(unsafe.Pointer(&mapped[0])), bytes/8/setWords)}
	// The first step is on small pages, which are quick to get when first used.
	c.readyBytes.Store(hugePageBytes)
	adviseHugePages(mapped[hugePageBytes:])
	return c, nil
}

func (c *cache) release() error {
	takeFromHeap(hugePageBytes - int(c.readyBytes.Load()))
	return unix.Munmap(c.mapped)
}

func asBytes[W any](words []W) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), len(words)*int(unsafe.Sizeof(words[0])))
}

func (c *cache) set(hash uint64) *cacheSet {
	return &c.sets[hash>>32*uint64(c.readyBytes.Load()/8/setWords)>>32]
}

func (c *cache) warm(hash uint64) { warm(c.set(hash)) }

// get appends the key's value to dst.
func (c *cache) get(dst, key []byte, hash uint64) ([]byte, presence) {
	set := c.set(hash)
	version := set.version.Load()
	var copied setCopy
	for i := range copied {
		copied[i] = set.items[i].Load()
	}
	if version%2 != 0 || set.version.Load() != version {
		return dst, unknown
	}
	for items := asBytes(copied[:]); ; {
		keyLen, size, found := firstItem(items)
		if found == unknown {
			return dst, unknown
		}
		if string(items[itemHeaderBytes:][:keyLen]) == string(key) {
			return append(dst, items[itemHeaderBytes+keyLen:size]...), found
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

// put remembers a value, unless it is too large or somebody else is writing its set.
func (c *cache) put(key []byte, hash uint64, value []byte, found presence) {
	set := c.set(hash)
	items, version := asBytes(set.items[:]), set.version.Load()
	if itemHeaderBytes+len(key)+len(value) <= len(items) && version%2 == 0 && set.version.CompareAndSwap(version, version+1) {
		insertItem(items, key, value, found)
		set.version.Store(version + 2)
	}
}

// insertItem puts an item first, and after it the items of other keys for which
// room remains.
func insertItem(items, key, value []byte, found presence) {
	valueLen := len(value)
	if found == absent {
		valueLen = absentValueLength
	}
	var room setCopy
	kept := binary.LittleEndian.AppendUint32(asBytes(room[:])[:0], uint32(len(key))|uint32(valueLen)<<16)
	kept = append(append(kept, key...), value...)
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

// want asks for a size, and returns the one that the cache will have. Growing loses
// the items, so it goes by doubling. A cache never shrinks.
func (c *cache) want(bytes int) int {
	bytes = min(hugePageBytes<<bits.Len(uint(max(bytes, 0)/hugePageBytes)), len(c.mapped))
	c.wantedBytes.Store(max(c.wantedBytes.Load(), int64(bytes)))
	return int(c.wantedBytes.Load())
}

// nextGrowth chooses the job of making more of a cache ready, if that is due.
func (s *store) nextGrowth() func() error {
	s.routes.want(measure(s.view.Load().namespace).bytes / bytesPerRouteByte)
	for _, c := range []*cache{s.routes, s.records} {
		if wanted := c.wantedBytes.Load(); wanted > c.readyBytes.Load() {
			return func() error { return c.grow(int(wanted), s.sleep) }
		}
	}
	return nil
}

// grow has the kernel provide pages, using half a core at most.
func (c *cache) grow(bytes int, sleep func(time.Duration) error) error {
	ready := int(c.readyBytes.Load())
	for from := ready; from < bytes; from += hugePageBytes {
		began := time.Now()
		for at := from; at < from+hugePageBytes; at += os.Getpagesize() {
			c.mapped[at] = 0
		}
		if err := sleep(min(time.Since(began), maxRest)); err != nil {
			return err
		}
	}
	takeFromHeap(bytes - ready)
	c.readyBytes.Store(int64(bytes))
	return nil
}
