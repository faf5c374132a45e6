package store

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"ledgerline/internal/variant/lsm/layout"
)

const (
	shardBits = 9
	// leastShardBytes holds several of the largest items.
	leastShardBytes = 16 << 10
)

// directoryCache holds directory and parent records, so that a step of a path costs one probe and takes no lock.
// It has a few pointers for each shard, and none for a record.
type directoryCache struct {
	shards [1 << shardBits]shard
	// pages has each shard's. They lie apart from the locks, so that they fill few cache lines, which seldom change.
	pages      [1 << shardBits]atomic.Pointer[page]
	shardBytes int
}

// shard is changed under its lock. A reader uses whichever page it finds, since a page that has been replaced never changes again.
type shard struct {
	sync.Mutex
	// checkpoints counts the changes that came from the store's writer, so that a fetch can tell that it may be out of date.
	checkpoints atomic.Uint64
}

// page is an open hash table over items that are only ever appended. An item is written before its slot, and never again.
// An empty value says that there is no such record.
type page struct {
	slots []atomic.Uint64
	items []byte
	// usedBytes and usedSlots belong to the shard's lock. The second is short so that a page's head fits one cache line.
	usedBytes int
	usedSlots int32
	// partial says that some directory record of the shard is missing here. Parent records always may be.
	partial bool
}

// A slot is 0, or the low half of the key's hash, then a bit for an item that was read since the page was made, then its offset plus one.
const (
	tagShift   = 32
	readBit    = 1 << 31
	offsetMask = readBit - 1
)

func newDirectoryCache(bytes int64) *directoryCache {
	// A fifth is left for the slots.
	c := &directoryCache{shardBytes: max(int(bytes>>shardBits)*4/5, leastShardBytes)}
	for i := range c.shards {
		c.pages[i].Store(&page{slots: make([]atomic.Uint64, 1)})
	}
	return c
}

func (c *directoryCache) shardOf(hash uint64) *shard { return &c.shards[hash>>(64-shardBits)] }

func (c *directoryCache) pageOf(hash uint64) *atomic.Pointer[page] {
	return &c.pages[hash>>(64-shardBits)]
}

func (c *directoryCache) find(key layout.Key, hash uint64) (value []byte, known bool) {
	p := c.pageOf(hash).Load()
	slot, value := p.probe(key, hash)
	if value == nil {
		return nil, key.Table == layout.Directories && !p.partial
	}
	if slot.Load()&readBit == 0 {
		slot.Or(readBit)
	}
	if len(value) == 0 {
		return nil, true
	}
	return value, true
}

// fill fetches a record and keeps it, unless a checkpoint came to its shard meanwhile.
func (c *directoryCache) fill(key layout.Key, fetch func(layout.Key) ([]byte, error)) ([]byte, error) {
	hash := key.Hash()
	s := c.shardOf(hash)
	before := s.checkpoints.Load()
	value, err := fetch(key)
	if len(value) == 0 || err != nil {
		return value, err
	}
	s.Lock()
	defer s.Unlock()
	if s.checkpoints.Load() == before {
		c.put(s, key, hash, value)
	}
	return value, nil
}

// follow takes a change that the tree already has. An empty value is a deletion.
func (c *directoryCache) follow(key layout.Key, value []byte, isInUse bool) {
	hash := key.Hash()
	s := c.shardOf(hash)
	s.Lock()
	defer s.Unlock()
	s.checkpoints.Add(1)
	p := c.pageOf(hash).Load()
	_, cached := p.probe(key, hash)
	// Few directories are ever asked for by number, so a parent record comes in only when it is read, or made while a machine runs.
	if cached != nil || len(value) > 0 && (key.Table == layout.Directories || isInUse) {
		c.put(s, key, hash, value)
	}
}

// preload takes a directory while the store opens, and reports whether to go on. If not, the rest are taken to be missing.
func (c *directoryCache) preload(key layout.Key, value []byte, isLast bool) bool {
	c.follow(key, value, false)
	if !isLast && !c.pageOf(key.Hash()).Load().partial {
		return true
	}
	for i := range c.shards {
		c.pages[i].Load().partial = true
	}
	return false
}

func (c *directoryCache) put(s *shard, key layout.Key, hash uint64, value []byte) {
	room := itemBytes(key, value)
	p := c.pageOf(hash).Load()
	if p.usedBytes+room > len(p.items) || 4*int(p.usedSlots+1) > 3*len(p.slots) {
		p = p.rebuild(room, c.shardBytes)
		c.pageOf(hash).Store(p)
	}
	slot, _ := p.probe(key, hash)
	item := appendItem(p.items[p.usedBytes:p.usedBytes], key, value)
	p.publish(slot, hash<<tagShift|slot.Load()&readBit, len(item))
}

// publish points a slot at the item that has just been written.
func (p *page) publish(slot *atomic.Uint64, tag uint64, length int) {
	if slot.Load() == 0 {
		p.usedSlots++
	}
	slot.Store(tag | uint64(p.usedBytes+1))
	p.usedBytes += length
}

func (p *page) home(tag uint64) int {
	position, _ := bits.Mul64(tag<<tagShift, uint64(len(p.slots)))
	return int(position)
}

func (p *page) after(position int) int {
	if position+1 == len(p.slots) {
		return 0
	}
	return position + 1
}

// probe returns a key's slot and value, or the free slot that it would take and nil.
func (p *page) probe(key layout.Key, hash uint64) (*atomic.Uint64, []byte) {
	for at := p.home(hash); ; at = p.after(at) {
		slot := p.slots[at].Load()
		if slot == 0 {
			return &p.slots[at], nil
		}
		if uint32(slot>>tagShift) != uint32(hash) {
			continue
		}
		value := valueOfItem(p.items[slot&offsetMask-1:], key)
		if value != nil {
			return &p.slots[at], value
		}
	}
}

// item returns the bytes that a slot points to, or nil if they hold no record.
func (p *page) item(slot uint64) []byte {
	if slot == 0 {
		return nil
	}
	from := p.items[slot&offsetMask-1:]
	_, _, value, length := splitItem(from)
	if len(value) == 0 {
		return nil
	}
	return from[:length]
}

// rebuild returns a page with room to spare. If the records do not all fit, those that were read come first.
func (p *page) rebuild(room, limitBytes int) *page {
	var read, unread []uint64
	var totalBytes int
	for i := range p.slots {
		slot := p.slots[i].Load()
		item := p.item(slot)
		totalBytes += len(item)
		switch {
		case item == nil:
		case slot&readBit != 0:
			read = append(read, slot)
		default:
			unread = append(unread, slot)
		}
	}
	keptBytes := min(totalBytes, limitBytes*4/5)
	next := &page{
		slots:   make([]atomic.Uint64, 2*(len(read)+len(unread))+4),
		items:   make([]byte, keptBytes*5/4+2*room),
		partial: p.partial,
	}
	for _, slot := range append(read, unread...) {
		item := p.item(slot)
		if next.usedBytes+len(item) > keptBytes {
			next.partial = true
			break
		}
		at := next.home(slot >> tagShift)
		for next.slots[at].Load() != 0 {
			at = next.after(at)
		}
		next.publish(&next.slots[at], slot>>tagShift<<tagShift, copy(next.items[next.usedBytes:], item))
	}
	return next
}
