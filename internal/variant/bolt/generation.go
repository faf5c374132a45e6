package bolt

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/record"
)

const (
	// A generation is sized to its load, but kept small enough to be made in a moment.
	minGenerationChanges = 256
	maxGenerationChanges = 32 << 10
	typicalItemBytes     = 80

	itemHeadBytes = 10
	refUnitBytes  = 4
	refBits       = 20
	// minUnsorted is the number of a family's items that a reader sorts just for itself.
	minUnsorted = 4
)

// A generation is a log of the changes during some consecutive rounds. Apply only
// appends to it and points slots at what it appended, so readers need no lock.
//
// An item of the log is its tick less firstTick and its sibling, in 32 bits each,
// its key's length in 16, the key, and what appendValue writes. The items whose keys
// have one prefix and a name are a family, and an item's sibling is the one before
// it there. Apply keeps no order: a family is sorted by those who list it.
type generation struct {
	log       []byte
	items     slots    // the newest item of each key
	families  slots    // the newest item of each family
	sorted    sync.Map // from a family's slot to a *sortedFamily
	firstTick tick
	_         [64]byte

	// These belong to Apply.
	usedBytes, count int
	lastRound        uint64
	lastTick         tick
}

// An itemRef is an item's offset in the log, in units of refUnitBytes.
type itemRef uint32

const noItem itemRef = 0

// slots is a table with linear probing, at most half full. A slot is an itemRef
// below some bits of its hash.
type slots []atomic.Uint32

func (t slots) home(hash uint64) *atomic.Uint32 { return &t[int(hash>>32)&(len(t)-1)] }

func slotTag(hash uint64) uint32 { return uint32(hash>>32) >> refBits << refBits }

// find returns the slot whose item matches, or else the free one that would get it.
func (t slots) find(hash uint64, matches func(itemRef) bool) (*atomic.Uint32, itemRef) {
	for at := int(hash >> 32); ; at++ {
		slot := &t[at&(len(t)-1)]
		content := slot.Load()
		if content == 0 {
			return slot, noItem
		}
		if ref := itemRef(content ^ slotTag(hash)); ref < 1<<refBits && matches(ref) {
			return slot, ref
		}
	}
}

// newGeneration returns a generation with room for first, and about so many changes.
func newGeneration(now tick, changes int, first *record.Change) *generation {
	changes = min(max(1<<bits.Len(uint(changes)), minGenerationChanges), maxGenerationChanges)
	return &generation{
		log:   make([]byte, changes*typicalItemBytes+maxItemBytes(first)),
		items: make(slots, 2*changes), families: make(slots, 2*changes),
		firstTick: now, usedBytes: refUnitBytes,
	}
}

func maxItemBytes(c *record.Change) int {
	return itemHeadBytes + len(c.Key) + binary.MaxVarintLen32 + len(c.Value)
}

func (g *generation) hasRoom(c *record.Change) bool {
	return 2*g.count < len(g.items) && g.usedBytes+maxItemBytes(c) <= len(g.log)
}

func (g *generation) put(now tick, k recordKey, hash uint64, c *record.Change) {
	var family *atomic.Uint32
	ref, sibling := itemRef(g.usedBytes/refUnitBytes), noItem
	if k.name != "" {
		family, sibling = g.findFamily(k)
	}
	log := binary.LittleEndian.AppendUint64(g.log[:g.usedBytes], uint64(now-g.firstTick)|uint64(sibling)<<32)
	log = append(binary.LittleEndian.AppendUint16(log, uint16(len(c.Key))), c.Key...)
	log = appendValue(log, c.Value, c.Deleted)
	g.usedBytes, g.count = (len(log)+refUnitBytes-1)&^(refUnitBytes-1), g.count+1
	warmAll(g.log[min(len(log)+warmAheadBytes, len(g.log)):min(len(log)+warmAheadBytes+2*typicalItemBytes, len(g.log))])

	slot, _ := g.findItem(k, hash)
	slot.Store(slotTag(hash) | uint32(ref))
	if family != nil {
		family.Store(slotTag(familyHash(k)) | uint32(ref))
	}
}

func (g *generation) findItem(k recordKey, hash uint64) (*atomic.Uint32, itemRef) {
	return g.items.find(hash, func(ref itemRef) bool { return k.is(g.key(ref)) })
}

func familyHash(k recordKey) uint64 { return scatter(k.number ^ secret[1]) }

func (g *generation) findFamily(k recordKey) (*atomic.Uint32, itemRef) {
	return g.families.find(familyHash(k), func(ref itemRef) bool {
		key := g.key(ref)
		return keyNumber(key) == k.number && key[0] == k.table
	})
}

func (g *generation) item(ref itemRef) []byte { return g.log[ref*refUnitBytes:] }

func (g *generation) tick(ref itemRef) tick {
	return g.firstTick + tick(binary.LittleEndian.Uint32(g.item(ref)))
}

func (g *generation) sibling(ref itemRef) itemRef {
	return itemRef(binary.LittleEndian.Uint32(g.item(ref)[4:]))
}

func (g *generation) key(ref itemRef) []byte {
	item := g.item(ref)
	return item[itemHeadBytes:][:binary.LittleEndian.Uint16(item[8:])]
}

func (g *generation) value(ref itemRef) ([]byte, presence) {
	d := decoder{data: g.item(ref), at: itemHeadBytes + len(g.key(ref))}
	return d.value()
}

// A sortedFamily holds, by ascending key, the last item of each key up to newest.
// It is never modified.
type sortedFamily struct {
	newest itemRef
	refs   []itemRef
}

// sortFamily returns the family of k in two parts that are each sorted. The items
// in newer, for which it uses scratch, hide those in older.
func (g *generation) sortFamily(k recordKey, scratch []itemRef) (newer, older []itemRef) {
	slot, newest := g.findFamily(k)
	if newer = scratch[:0]; newest == noItem {
		return newer, nil
	}
	var known sortedFamily
	if kept, ok := g.sorted.Load(slot); ok {
		known = *kept.(*sortedFamily)
	}
	for ref := newest; ref > known.newest; ref = g.sibling(ref) {
		newer = append(newer, ref)
	}
	// Sorting again and again must cost no more than copying the rest now and then.
	worthKeeping := len(newer) > minUnsorted && len(newer)*len(newer) > len(known.refs)/minUnsorted
	slices.SortFunc(newer, func(a, b itemRef) int { return cmp.Or(bytes.Compare(g.key(a), g.key(b)), cmp.Compare(b, a)) })
	newer = slices.CompactFunc(newer, func(a, b itemRef) bool { return bytes.Equal(g.key(a), g.key(b)) })
	if !worthKeeping {
		return newer, known.refs
	}
	older = g.merge(newer, known.refs)
	g.sorted.Store(slot, &sortedFamily{newest, older})
	return newer[:0], older
}

func (g *generation) merge(newer, older []itemRef) []itemRef {
	merged := make([]itemRef, 0, len(newer)+len(older))
	for _, ref := range newer {
		at, hidden := g.search(older, g.key(ref))
		if merged, older = append(append(merged, older[:at]...), ref), older[at:]; hidden {
			older = older[1:]
		}
	}
	return append(merged, older...)
}

func (g *generation) search(refs []itemRef, key []byte) (int, bool) {
	return slices.BinarySearchFunc(refs, key, func(ref itemRef, key []byte) int { return bytes.Compare(g.key(ref), key) })
}

// itemCursor is a cursor on sorted items.
type itemCursor struct {
	g      *generation
	refs   []itemRef
	change record.Change
}

func (g *generation) seek(refs []itemRef, start []byte) itemCursor {
	at, _ := g.search(refs, start)
	return itemCursor{g: g, refs: refs[at:]}
}

func (c *itemCursor) next() (*record.Change, error) {
	if len(c.refs) == 0 {
		return nil, nil
	}
	value, found := c.g.value(c.refs[0])
	c.change = record.Change{Key: c.g.key(c.refs[0]), Value: value, Deleted: found == absent}
	c.refs = c.refs[1:]
	return &c.change, nil
}
