package rules

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/variant/isam/live"
)

// atlas remembers the places and traits of directories, by place and by number. It holds no pointers, and is read
// without a lock, so a step of a path costs two lines of memory. Only plans add to it.
//
// An entry that the index leads to has been true from its asOf until now. A write that moves, removes or changes a directory
// first takes it out of the index and notes its epoch in the directory's slot, and no plan of an earlier epoch can put it back.
type atlas struct {
	seed maphash.Seed
	salt uint64
	// index grows with the entries, up to mostBuckets.
	index       atomic.Pointer[[]bucket]
	mostBuckets int
	// sheets is a ring, in which a new sheet replaces the oldest. Entries below fading will soon go.
	sheets []atomic.Pointer[sheet]
	fading atomic.Uint64

	// roughlyDisturbed has the latest epoch of every so many slots, and is small enough to stay in the processor's caches.
	roughlyDisturbed [roughSlots]atomic.Uint64
	disturbed        [1 << 16]atomic.Uint64
	lastDisturbed    atomic.Uint64

	// expected has, by the hash of a place, a directory that a planned Rename will move there, mixed with that hash.
	// It lets plans follow paths that do not exist yet, and affects only what they fetch.
	expected [1 << 14]atomic.Uint64

	// linking is held to change the index or a slot. The worker takes it, so nothing is allocated meanwhile.
	linking sync.Mutex
	// adding is taken before linking, and guards the fields after it.
	adding sync.Mutex
	// end is the position after the last entry. Positions count all bytes that were ever written.
	end uint64
	// indexed counts the entries since the index was made.
	indexed int
}

// slot is shared by the directories whose numbers hash alike.
type slot uint16

// bucket has, for each of its entries, the position above tagBits of the hash. 0 is none.
type bucket [8]atomic.Uint64

// sheet is entries, which never change once they are written.
type sheet struct {
	number uint64
	text   []byte
}

const (
	roughSlots = 256
	tagBits    = 12
	tagMask    = 1<<tagBits - 1
	sheetBytes = 64 << 10
	// entriesPerBucket leaves half of the index free, since each entry is in it twice.
	entriesPerBucket = 2
	leastBuckets     = 1 << 10
)

func newAtlas(bytes int) *atlas {
	const bucketBytes = 64
	a := &atlas{seed: maphash.MakeSeed(), mostBuckets: bytes / 4 / bucketBytes, end: sheetBytes}
	a.salt = maphash.String(a.seed, "salt")
	a.sheets = make([]atomic.Pointer[sheet], max(bytes*3/4/sheetBytes, 4))
	a.index.Store(new(make([]bucket, leastBuckets)))
	return a
}

// entry is a directory as the atlas has it: the fields below, its name, and its whole node if it has rare traits.
type entry []byte

const (
	parentAt    = 0
	inodeAt     = 8
	asOfAt      = 16
	uidAt       = 24
	gidAt       = 28
	modeAt      = 32
	nodeBytesAt = 34
	nameBytesAt = 36
	nameAt      = 37
)

var little = binary.LittleEndian

func (e entry) parent() uint64   { return little.Uint64(e[parentAt:]) }
func (e entry) inode() uint64    { return little.Uint64(e[inodeAt:]) }
func (e entry) asOf() live.Epoch { return live.Epoch(little.Uint64(e[asOfAt:])) }
func (e entry) name() []byte     { return e[nameAt:][:e[nameBytesAt]] }
func (e entry) place() place     { return place{e.parent(), string(e.name())} }
func (e entry) node() []byte     { return e[nameAt+len(e.name()):][:little.Uint16(e[nodeBytesAt:])] }

// wasAt reports whether an entry, which may be nil, is known to be that of a place at an epoch.
func (e entry) wasAt(at place, epoch live.Epoch) bool {
	return e != nil && e.parent() == at.parent && e.asOf() <= epoch && string(e.name()) == at.name
}

// fill takes traits that are zero.
func (e entry) fill(own *traits) {
	if little.Uint16(e[nodeBytesAt:]) > 0 {
		*own = traitsOf(e.node())
		return
	}
	own.inode = e.inode()
	own.ownership = ownership{uint32(little.Uint16(e[modeAt:])), little.Uint32(e[uidAt:]), little.Uint32(e[gidAt:])}
}

func (a *atlas) numberHash(inode uint64) uint64 {
	high, low := bits.Mul64(inode^a.salt, 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low, 0xd6e8feb86659fd93)
	return high ^ low
}

func (a *atlas) placeHash(at place) uint64 {
	return maphash.String(a.seed, at.name) ^ a.numberHash(at.parent)
}

func (a *atlas) slotOf(inode uint64) slot { return slot(a.numberHash(inode)) }

func (a *atlas) bucket(hash uint64) *bucket {
	index := *a.index.Load()
	i, _ := bits.Mul64(hash, uint64(len(index)))
	return &index[i]
}

// candidate returns the only entry that can have a hash, unread, or nil. Its end is that of its sheet.
func (a *atlas) candidate(hash uint64) (e entry, fades bool) {
	b := a.bucket(hash)
	for i := range b {
		link := b[i].Load()
		if link&tagMask != hash&tagMask || link == 0 {
			continue
		}
		position := link >> tagBits
		s := a.sheetOf(position).Load()
		if s.number == position/sheetBytes {
			return s.text[position%sheetBytes:], position < a.fading.Load()
		}
	}
	return nil, false
}

func (a *atlas) sheetOf(position uint64) *atomic.Pointer[sheet] {
	return &a.sheets[position/sheetBytes%uint64(len(a.sheets))]
}

// at returns nil unless the atlas knows which directory was at a place at an epoch.
func (a *atlas) at(at place, epoch live.Epoch) (e entry, fades bool) {
	e, fades = a.candidate(a.placeHash(at))
	if !e.wasAt(at, epoch) {
		return nil, false
	}
	return e, fades
}

// numbered returns nil unless the atlas knows where a directory was at an epoch.
func (a *atlas) numbered(inode uint64, epoch live.Epoch) entry {
	e, _ := a.candidate(a.numberHash(inode))
	if e == nil || e.inode() != inode || e.asOf() > epoch {
		return nil
	}
	return e
}

// add is told of a directory as it was after a round that is over.
func (a *atlas) add(at place, own traits, node []byte, epoch live.Epoch) {
	if own == (traits{inode: own.inode, ownership: own.ownership}) {
		node = nil
	}
	a.adding.Lock()
	defer a.adding.Unlock()
	e, position := a.reserve(uint64(nameAt + len(at.name) + len(node)))
	little.PutUint64(e[parentAt:], at.parent)
	little.PutUint64(e[inodeAt:], own.inode)
	little.PutUint64(e[asOfAt:], uint64(epoch))
	little.PutUint32(e[uidAt:], own.uid)
	little.PutUint32(e[gidAt:], own.gid)
	little.PutUint16(e[modeAt:], uint16(own.mode))
	little.PutUint16(e[nodeBytesAt:], uint16(len(node)))
	e[nameBytesAt] = byte(len(at.name))
	copy(e.name(), at.name)
	copy(e.node(), node)

	a.linking.Lock()
	defer a.linking.Unlock()
	if a.disturbed[a.slotOf(own.inode)].Load() <= uint64(epoch) {
		a.link(a.placeHash(at), position)
		a.link(a.numberHash(own.inode), position)
	}
}

// reserve makes room for one more entry. A larger index begins empty, and plans fill it again.
func (a *atlas) reserve(bytes uint64) (e entry, position uint64) {
	a.indexed++
	if buckets := len(*a.index.Load()); a.indexed > entriesPerBucket*buckets && buckets < a.mostBuckets {
		a.index.Store(new(make([]bucket, min(8*buckets, a.mostBuckets))))
		a.indexed = 0
	}
	if room := -a.end % sheetBytes; room < bytes {
		a.end += room
		a.sheetOf(a.end).Store(&sheet{a.end / sheetBytes, make([]byte, sheetBytes)})
		a.fading.Store(a.end - min(a.end, uint64(len(a.sheets))*sheetBytes*2/3))
	}
	position = a.end
	a.end += bytes
	return a.sheetOf(position).Load().text[position%sheetBytes:], position
}

// link replaces the entry that has the same tag, or else the oldest.
func (a *atlas) link(hash, position uint64) {
	a.unlink(hash)
	b := a.bucket(hash)
	oldest := &b[0]
	for i := range b {
		if b[i].Load() < oldest.Load() {
			oldest = &b[i]
		}
	}
	oldest.Store(position<<tagBits | hash&tagMask)
}

func (a *atlas) unlink(hash uint64) {
	b := a.bucket(hash)
	for i := range b {
		if b[i].Load()&tagMask == hash&tagMask {
			b[i].Store(0)
		}
	}
}

// disturb is for the worker, before it changes the place or the traits of the directory at a place.
func (a *atlas) disturb(inode uint64, at place, epoch live.Epoch) {
	a.linking.Lock()
	defer a.linking.Unlock()
	a.disturbed[a.slotOf(inode)].Store(uint64(epoch))
	a.roughlyDisturbed[a.slotOf(inode)%roughSlots].Store(uint64(epoch))
	a.lastDisturbed.Store(uint64(epoch))
	a.unlink(a.placeHash(at))
	a.unlink(a.numberHash(inode))
}

// holds reports whether a way that a plan found is true at an epoch.
func (a *atlas) holds(d *directory, epoch live.Epoch) bool {
	if d.asOf >= epoch {
		return d.asOf == epoch
	}
	if a.lastDisturbed.Load() <= uint64(d.asOf) {
		return true
	}
	return !slices.ContainsFunc(d.marks, func(s slot) bool {
		return a.roughlyDisturbed[s%roughSlots].Load() > uint64(d.asOf) && a.disturbed[s].Load() > uint64(d.asOf)
	})
}

// expectedAt returns a number that is no directory's, almost surely, if the cell was last written for another place.
func (a *atlas) expectedAt(at place) uint64 {
	hash := a.placeHash(at)
	return a.expected[hash%uint64(len(a.expected))].Load() ^ hash
}

func (a *atlas) expect(at place, inode uint64) {
	hash := a.placeHash(at)
	a.expected[hash%uint64(len(a.expected))].Store(inode ^ hash)
}
