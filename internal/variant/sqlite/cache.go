package sqlite

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// An item's address is its sheet's number and its offset there, in units of
	// itemAlign. An item longer than sheetBytes gets a sheet of its own.
	sheetBytes        = 32 << 10
	itemAlign         = 8
	addressesPerSheet = sheetBytes / itemAlign
	// Sheets from this number on are on the heap, and the others in the region.
	firstHeapSheet     = 1 << 19
	smallestCacheBytes = 2 << 20
	// absentValueRoom lets an entry that is created take the item of its absence.
	absentValueRoom = 6
	// sweepsPerSheet bounds the work of one insertion. Pinned items can
	// therefore push a shard past its budget, until they are stored.
	sweepsPerSheet = 3
)

// cache maps keys to values, or to the fact that they have none. It is safe for
// concurrent use, and has no pointer for each item.
//
// It is also where the machine keeps its changes: an item that a round wrote is
// pinned until that round is stored. So whatever the cache has is the latest,
// and whatever it lacks the store has right.
type cache struct {
	seed maphash.Seed
	// firstIndex has every shard's index, but for the few that have outgrown it.
	firstIndex []uint64
	memory     []byte // the region's
	// stored is the highest pin that no longer holds.
	stored     atomic.Uint64
	shards     []shard // their number is a power of two
	firstCells uint64  // in each shard's first index
}

// shard appends items to sheets, and frees the oldest sheet when it has too many.
// The items on that sheet that are pinned, or were used again, are appended anew.
type shard struct {
	sync.Mutex
	// index is open-addressed and under three quarters full. Each cell is 32 bits
	// of hash and then an address, or 0.
	index []uint64
	items int

	region *region

	sheets      []sheet      // oldest first; the last is being filled
	spares      []uint32     // free sheets in the region
	onHeap      slab[[]byte] // long sheets, and those that the region had no room for
	heldBytes   int
	budgetBytes int
	_           [40]byte // keeps the locks of neighbours on different cache lines
}

type sheet struct {
	number    uint32
	usedBytes int
}

// item is a header, the key, and room for the value.
type item []byte

const (
	itemPin    = 0  // 8 bytes
	itemHash   = 8  // 4 bytes
	itemSize   = 12 // 3 bytes: the whole item's
	itemSlack  = 15 // 1 byte: room that the value does not use
	itemKeyLen = 16 // 2 bytes
	itemFlags  = 18
	itemKey    = 19

	flagExists   = 1
	flagUsed     = 2
	flagReplaced = 4
)

func (it item) pin() uint64  { return binary.LittleEndian.Uint64(it[itemPin:]) }
func (it item) hash() uint32 { return binary.LittleEndian.Uint32(it[itemHash:]) }
func (it item) size() int    { return int(binary.LittleEndian.Uint32(it[itemSize:]) & 0xffffff) }
func (it item) keyEnd() int  { return itemKey + int(binary.LittleEndian.Uint16(it[itemKeyLen:])) }
func (it item) value() []byte {
	return it[it.keyEnd() : it.size()-int(it[itemSlack])]
}

// set replaces the item's value if the new one fits.
func (it item) set(value []byte, exists bool, pin uint64) bool {
	slack := it.size() - it.keyEnd() - len(value)
	if slack < 0 || slack > 0xff {
		return false
	}
	binary.LittleEndian.PutUint64(it[itemPin:], pin)
	it[itemSlack] = byte(slack)
	if it[itemFlags] &^= flagExists; exists {
		it[itemFlags] |= flagExists
	}
	copy(it[it.keyEnd():], value)
	return true
}

// newCache makes a cache that will take about bytes of a region. All that is taken
// from that region must be multiples of sheetBytes.
func newCache(r *region, bytes, shards, bytesPerCell int) *cache {
	cells := powerOfTwoBelow(bytes / bytesPerCell / shards)
	c := &cache{seed: maphash.MakeSeed(), memory: r.bytes, shards: make([]shard, shards), firstCells: uint64(cells)}
	c.firstIndex = takeValues[uint64](r, cells*shards)
	for i := range c.shards {
		c.shards[i] = shard{index: c.firstIndex[i*cells:][:cells], region: r, budgetBytes: bytes/shards - 8*cells}
	}
	return c
}

func (c *cache) hash(key []byte) uint64 { return maphash.Bytes(c.seed, key) }

func (c *cache) shardOf(h uint64) uint64 { return h >> 32 & uint64(len(c.shards)-1) }

// lock returns the shard of a hash, locked, and the part of the hash that it uses.
func (c *cache) lock(h uint64) (*shard, uint32) {
	s := &c.shards[c.shardOf(h)]
	s.Lock()
	return s, uint32(h)
}

// get appends the value of key to dst. If the key is not known, dst is unchanged.
func (c *cache) get(key, dst []byte) (_ []byte, exists, known bool) {
	return c.getHashed(c.hash(key), key, dst)
}

func (c *cache) getHashed(h uint64, key, dst []byte) (_ []byte, exists, known bool) {
	s, hash := c.lock(h)
	if it, _ := s.find(hash, key); it != nil {
		if it[itemFlags]&flagUsed == 0 {
			it[itemFlags] |= flagUsed
		}
		dst, exists, known = append(dst, it.value()...), it[itemFlags]&flagExists != 0, true
	}
	s.Unlock()
	return dst, exists, known
}

// visit shows the value of key, if it is known, to a function that may alter it.
func (c *cache) visit(key []byte, wanted reuse, show func(value []byte)) {
	s, hash := c.lock(c.hash(key))
	defer s.Unlock()
	if it, _ := s.find(hash, key); it != nil {
		if wanted == again {
			it[itemFlags] |= flagUsed
		}
		show(it.value())
	}
}

// expect fetches the lock and the cell of key, and returns its hash.
func (c *cache) expect(key []byte) uint64 {
	h := c.hash(key)
	expect(&c.shards[c.shardOf(h)].Mutex)
	expect(c.firstCell(h, 0))
	return h
}

// firstCell returns the cell of the first index that a search reaches after some probes.
func (c *cache) firstCell(h, probes uint64) *uint64 {
	return &c.firstIndex[c.shardOf(h)*c.firstCells+(h+probes)&(c.firstCells-1)]
}

// expectItem fetches the item of a hash. It takes no lock, so it may see the index in
// any state.
func (c *cache) expectItem(h uint64, keyBytes int) {
	const usualValueBytes, longestProbe = 64, 8
	for probes := range uint64(longestProbe) {
		content := atomic.LoadUint64(c.firstCell(h, probes))
		if content == 0 {
			return
		}
		if offset := int(uint32(content)) * itemAlign; uint32(content>>32) == uint32(h) && offset < len(c.memory) {
			expectBytes(unsafe.Pointer(&c.memory[offset]), itemKey+keyBytes+usualValueBytes)
			return
		}
	}
}

// put sets what is known of key, and keeps it for as long as pin is above stored.
func (c *cache) put(key, value []byte, exists bool, pin uint64) {
	s, hash := c.lock(c.hash(key))
	it, cell := s.find(hash, key)
	if it == nil || !it.set(value, exists, pin) {
		if it != nil {
			it[itemFlags] |= flagReplaced
			s.unindex(cell)
		}
		s.insert(hash, key, len(value), c.stored.Load()).set(value, exists, pin)
	}
	s.Unlock()
}

// fill adds what the store said of key after a miss. The caller read stored
// before that miss. If it has not moved, any write since is still pinned here;
// if it has, such a write may have come and gone, and the value cannot be trusted.
func (c *cache) fill(key, value []byte, exists bool, stored uint64) {
	s, hash := c.lock(c.hash(key))
	if it, _ := s.find(hash, key); it == nil && c.stored.Load() == stored {
		s.insert(hash, key, max(len(value), absentValueRoom), stored).set(value, exists, 0)
	}
	s.Unlock()
}

func (s *shard) item(address uint32) item {
	if number := address / addressesPerSheet; number >= firstHeapSheet {
		return (*s.onHeap.at(slot(number - firstHeapSheet)))[address%addressesPerSheet*itemAlign:]
	}
	return s.region.bytes[int(address)*itemAlign:]
}

// find returns the item of key and its cell in the index, or nil.
func (s *shard) find(hash uint32, key []byte) (item, uint32) {
	mask := uint32(len(s.index) - 1)
	for i := hash & mask; s.index[i] != 0; i = (i + 1) & mask {
		if uint32(s.index[i]>>32) != hash {
			continue
		}
		if it := s.item(uint32(s.index[i])); bytes.Equal(it[itemKey:it.keyEnd()], key) {
			return it, i
		}
	}
	return nil, 0
}

// probe returns the first cell for hash that holds content.
func (s *shard) probe(hash uint32, content uint64) uint32 {
	mask := uint32(len(s.index) - 1)
	i := hash & mask
	for s.index[i] != content {
		i = (i + 1) & mask
	}
	return i
}

// unindex empties a cell, and closes the gap so that no search stops short.
func (s *shard) unindex(gap uint32) {
	mask := uint32(len(s.index) - 1)
	for i := (gap + 1) & mask; s.index[i] != 0; i = (i + 1) & mask {
		if home := uint32(s.index[i] >> 32); (i-home)&mask >= (i-gap)&mask {
			s.index[gap], gap = s.index[i], i
		}
	}
	s.index[gap] = 0
	s.items--
}

func (s *shard) growIndex() {
	old := s.index
	s.index = make([]uint64, 2*len(old))
	for _, content := range old {
		if content != 0 {
			s.index[s.probe(uint32(content>>32), 0)] = content
		}
	}
}

// insert adds an item for a key that has none. Its value is yet to be set.
func (s *shard) insert(hash uint32, key []byte, valueBytes int, stored uint64) item {
	// Rounding up lets most values grow a little in place.
	size := (itemKey + len(key) + valueBytes + itemAlign - 1) &^ (itemAlign - 1)
	if !s.hasRoom(size) {
		for n := 0; n < sweepsPerSheet && len(s.sheets) > 1 && s.isFull(); n++ {
			s.sweep(stored)
		}
	}
	if s.items++; 4*s.items > 3*len(s.index) {
		s.growIndex()
	}
	it, address := s.allocate(size)
	binary.LittleEndian.PutUint32(it[itemHash:], hash)
	binary.LittleEndian.PutUint32(it[itemSize:], uint32(size))
	binary.LittleEndian.PutUint16(it[itemKeyLen:], uint16(len(key)))
	it[itemFlags] = 0
	copy(it[itemKey:], key)
	s.index[s.probe(hash, 0)] = uint64(hash)<<32 | uint64(address)
	return it
}

func (s *shard) isFull() bool {
	return s.heldBytes+2*sheetBytes > s.budgetBytes || 10*s.items > 7*len(s.index)
}

func (s *shard) hasRoom(size int) bool {
	return len(s.sheets) > 0 && s.sheets[len(s.sheets)-1].usedBytes+size <= sheetBytes
}

func (s *shard) allocate(size int) (item, uint32) {
	if !s.hasRoom(size) {
		size := max(size, sheetBytes)
		s.sheets = append(s.sheets, sheet{number: s.newSheet(size)})
		s.heldBytes += size
	}
	newest := &s.sheets[len(s.sheets)-1]
	address := newest.number*addressesPerSheet + uint32(newest.usedBytes/itemAlign)
	newest.usedBytes += size
	return s.item(address)[:size], address
}

func (s *shard) newSheet(size int) (number uint32) {
	if size == sheetBytes {
		if n := len(s.spares); n > 0 {
			number, s.spares = s.spares[n-1], s.spares[:n-1]
			return number
		}
		if offset, ok := s.region.take(sheetBytes); ok && offset/sheetBytes < firstHeapSheet {
			return uint32(offset / sheetBytes)
		}
	}
	return firstHeapSheet + uint32(s.onHeap.add(make([]byte, size)))
}

// sweep frees the oldest sheet.
func (s *shard) sweep(stored uint64) {
	oldest := s.sheets[0]
	s.sheets = s.sheets[1:]
	first := oldest.number * addressesPerSheet
	for address := first; address < first+uint32(oldest.usedBytes/itemAlign); {
		it := s.item(first)[(address-first)*itemAlign:]
		if it[itemFlags]&flagReplaced == 0 {
			s.keepOrEvict(it, address, stored)
		}
		address += uint32(it.size() / itemAlign)
	}
	s.heldBytes -= max(oldest.usedBytes, sheetBytes)
	if oldest.number < firstHeapSheet {
		s.spares = append(s.spares, oldest.number)
	} else {
		s.onHeap.remove(slot(oldest.number - firstHeapSheet))
	}
}

func (s *shard) keepOrEvict(it item, address uint32, stored uint64) {
	tag := uint64(it.hash()) << 32
	cell := s.probe(it.hash(), tag|uint64(address))
	if it[itemFlags]&flagUsed == 0 && it.pin() <= stored {
		s.unindex(cell)
		return
	}
	it[itemFlags] &^= flagUsed
	moved, address := s.allocate(it.size())
	copy(moved, it)
	s.index[cell] = tag | uint64(address)
}
