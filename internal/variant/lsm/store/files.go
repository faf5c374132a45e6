package store

import (
	"math/bits"
	"slices"
	"sync"

	"ledgerline/internal/variant/lsm/layout"
)

const (
	filesInSet = 8
	// fileSlotBytes holds an entry with a long name, or with a small xattr or two. A larger record is not kept.
	fileSlotBytes = 192
)

// fileCache holds records of files that were lately read. A checkpoint only removes from it, since the tree keeps new records in memory for a while.
type fileCache []fileSet

// fileSet replaces its records by the clock algorithm. It fills one cache line.
type fileSet struct {
	sync.Mutex
	// tags has part of each key's hash, or 0 for no record.
	tags  [filesInSet]uint32
	slots *[filesInSet][fileSlotBytes]byte
	// changes counts those that checkpoints made to its keys, so that a fetch can tell that it may be out of date.
	changes uint32
	// used has a bit for each record that was read since the hand last passed it.
	used, hand uint8
	_          [8]byte
}

func newFileCache(bytes int64) fileCache { return make(fileCache, bytes/(filesInSet*fileSlotBytes)+1) }

func (c fileCache) bytes() int64 { return int64(len(c)) * filesInSet * fileSlotBytes }

func (c fileCache) locate(hash uint64) (set *fileSet, tag uint32) {
	position, _ := bits.Mul64(hash, uint64(len(c)))
	return &c[position], uint32(hash) | 1
}

// get returns a record from the cache, or else fetches it and keeps it.
func (c fileCache) get(key layout.Key, fetch func(layout.Key) ([]byte, error)) ([]byte, error) {
	set, tag := c.locate(key.Hash())
	value, changes := set.find(key, tag)
	if value != nil {
		return value, nil
	}
	value, err := fetch(key)
	if len(value) > 0 && itemBytes(key, value) <= fileSlotBytes && err == nil {
		set.keep(key, tag, value, changes)
	}
	return value, err
}

func (s *fileSet) find(key layout.Key, tag uint32) (value []byte, changes uint32) {
	s.Lock()
	defer s.Unlock()
	at := slices.Index(s.tags[:], tag)
	if at >= 0 {
		s.used |= 1 << at
		value = slices.Clone(valueOfItem(s.slots[at][:], key))
	}
	return value, s.changes
}

func (s *fileSet) keep(key layout.Key, tag uint32, value []byte, changes uint32) {
	s.Lock()
	defer s.Unlock()
	if s.changes != changes || slices.Contains(s.tags[:], tag) {
		return
	}
	if s.slots == nil {
		s.slots = new([filesInSet][fileSlotBytes]byte)
	}
	at := slices.Index(s.tags[:], 0)
	for ; at < 0; s.hand = (s.hand + 1) % filesInSet {
		if s.used&(1<<s.hand) == 0 {
			at = int(s.hand)
		}
		s.used &^= 1 << s.hand
	}
	s.tags[at] = tag
	appendItem(s.slots[at][:0], key, value)
}

// forget takes the hash of a key whose change the tree already has.
func (c fileCache) forget(hash uint64) {
	set, tag := c.locate(hash)
	set.Lock()
	defer set.Unlock()
	set.changes++
	at := slices.Index(set.tags[:], tag)
	if at >= 0 {
		set.tags[at] = 0
		set.used &^= 1 << at
	}
}

// An item of either cache is a table, a major number, a name and a value.
func appendItem(dst []byte, key layout.Key, value []byte) []byte {
	return layout.Writer(dst).Byte(byte(key.Table)).Uint(key.Major).String(key.Name()).Bytes(value)
}

// itemBytes is no less than an item's length.
func itemBytes(key layout.Key, value []byte) int {
	const mostHeaderBytes = 16
	return mostHeaderBytes + len(key.Name()) + len(value)
}

// valueOfItem returns nil if the item is another key's.
func valueOfItem(item []byte, key layout.Key) []byte {
	major, name, value, _ := splitItem(item)
	if item[0] == byte(key.Table) && major == key.Major && string(name) == key.Name() {
		return value
	}
	return nil
}

// splitItem looks at no byte past the item, as a layout.Reader may, since the next item may be being written.
func splitItem(from []byte) (major uint64, name, value []byte, length int) {
	major, at := layout.UintAt(from, 1)
	nameBytes, nameAt := layout.UintAt(from, at)
	valueBytes, valueAt := layout.UintAt(from, nameAt+int(nameBytes))
	length = valueAt + int(valueBytes)
	return major, from[nameAt : nameAt+int(nameBytes)], from[valueAt:length:length], length
}
