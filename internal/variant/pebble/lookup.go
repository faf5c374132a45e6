package pebble

import (
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"
)

const (
	// inodeKeysBytes hold all of a block of inodes but its values.
	inodeKeysBytes = 7 * lineBytes
	// nearInodes is about as many as a block holds.
	nearInodes = 64
	// positionBits bound the keys of one getAll.
	positionBits = 16
)

// A finder makes many point reads together. Each takes several reads of cold memory,
// one after another, so it takes all keys through one step before the next, and the
// processor overlaps them (as in warm.go).
type finder struct {
	encoded []byte
	sought  []sought
	open    []*sought // not yet found
	likely  []*sought // in the layer being searched
	leading []*sought // of the likely, those that are not near the one before
	waiting []*sought // their values lie in mapped files, and will be warmed together
	order   []uint64
	heads   [][]byte
	reader  blockReader
	values  []byte
}

type sought struct {
	bound
	hash  uint64
	found bool
	entry entry

	// Where the search of one layer has got to.
	file   *tableFile
	word   *[8]byte
	block  int
	row    int
	packed []byte
}

var finders = sync.Pool{New: func() any { return new(finder) }}

// getAll calls use for each key, with its position and its record, which is
// valid only during the call. It throws.
func (t *durableTier) getAll(keys []key, use func(position int, e entry)) {
	if len(keys) == 0 {
		return
	}
	f := finders.Get().(*finder)
	defer finders.Put(f)
	v := t.acquire()
	defer v.release()
	f.begin(keys)
	for _, g := range v.generations() {
		f.searchGeneration(g)
	}
	for i := 0; i < len(v.files.layers) && len(f.open) > 0; i++ {
		if f.filter(&v.files.layers[i]); len(f.likely) > 0 {
			f.locateBlocks()
			f.searchKnownRows()
			f.warmBlocks()
			f.searchBlocks()
			f.answerWaiting()
			f.dropFound()
		}
	}
	for i := range f.sought {
		use(i, f.sought[i].entry)
	}
}

func (f *finder) begin(keys []key) {
	f.encoded, f.values, f.open, f.order = f.encoded[:0], f.values[:0], f.open[:0], f.order[:0]
	f.sought = slices.Grow(f.sought[:0], len(keys))[:len(keys)]
	for i, k := range keys {
		start := len(f.encoded)
		f.encoded = k.append(f.encoded)
		s := &f.sought[i]
		s.bound, s.hash, s.found, s.entry = boundOf(f.encoded[start:]), xxh3.Hash(f.encoded[start:]), false, entry{}
		f.order = append(f.order, k.number<<positionBits|uint64(i))
	}
	slices.Sort(f.order) // so that neighbours share a block
	for _, o := range f.order {
		f.open = append(f.open, &f.sought[o%(1<<positionBits)])
	}
}

func (f *finder) dropFound() {
	f.open = slices.DeleteFunc(f.open, func(s *sought) bool { return s.found })
}

func (f *finder) searchGeneration(g *generation) {
	if g.filter == nil {
		return
	}
	var warmth uint64
	for _, s := range f.open {
		warmth += g.filter.word(s.hash).Load()
	}
	consume(byte(warmth))
	for _, s := range f.open {
		if !g.mayHave(s.hash) {
			continue
		}
		if c, ok := g.find(s.bound); ok {
			f.values = append(f.values, c.Value...) // or the pool would keep the run
			s.found, s.entry = true, entry{borrow(f.values[len(f.values)-len(c.Value):]), !c.Deleted}
		}
	}
	f.dropFound()
}

// filter finds the keys that a layer is likely to have, and their files.
func (f *finder) filter(l *layer) {
	f.likely = f.likely[:0]
	var file *tableFile
	for _, s := range f.open {
		if file == nil || s.rank <= file.smallest.rank || s.rank >= file.largest.rank {
			if file = l.spanning(s.bound, s.bound); file == nil {
				continue
			}
			throw(file.ready())
		}
		s.file, s.word, f.likely = file, file.filter.word(s.hash), append(f.likely, s)
	}
	var warmth byte
	for _, s := range f.likely {
		warmth += s.word[0]
	}
	consume(warmth)
	f.likely = slices.DeleteFunc(f.likely, func(s *sought) bool { return !passes(s.word, s.hash) })
}

// locateBlocks finds each likely key's block. A file that spans a key has one for it.
func (f *finder) locateBlocks() {
	f.leading = f.leading[:0]
	for i, s := range f.likely {
		if i == 0 || !s.isNear(f.likely[i-1]) {
			s.block, f.leading = s.file.index.groupStart(s.rank), append(f.leading, s)
		}
	}
	var warmth uint64
	for _, s := range f.leading {
		blocks := s.file.index.blocks
		warmth += blocks[s.block].rank + blocks[min(s.block+blocksPerGroup, len(blocks))-1].rank
	}
	consume(byte(warmth))
	for i, s := range f.likely {
		if i > 0 && s.isNear(f.likely[i-1]) {
			s.block = f.likely[i-1].block
		}
		s.block = s.file.index.findFrom(s.block, s.bound)
		if rows := s.inodeRows(); rows != nil {
			hintLines(unsafe.Pointer(rows), int(unsafe.Sizeof(*rows)))
		}
	}
}

// inodeRows returns those of the key's block, if it is an inode's and its file is mapped.
func (s *sought) inodeRows() *inodeRows {
	if s.key[0] != tableInode || !s.file.mapping.inUse.Load() {
		return nil
	}
	return &s.file.inodeRows[s.block]
}

// searchKnownRows leaves as likely only the keys whose blocks must be searched.
func (f *finder) searchKnownRows() {
	f.waiting = f.waiting[:0]
	f.likely = slices.DeleteFunc(f.likely, func(s *sought) bool {
		rows := s.inodeRows()
		if rows == nil || !rows.known.Load() {
			return false
		}
		f.reader.countLoad(s.file)
		if row, ok := rows.find(binary.BigEndian.Uint64(s.key[1:])); ok {
			rows.touch(row)
			s.row, f.waiting = row, append(f.waiting, s)
		}
		return true
	})
	for _, s := range f.waiting {
		s.packed = s.file.inodeRows[s.block].values.At(s.row)
		hintString(borrow(s.packed))
	}
}

// warmBlocks takes the first lines first, since finding their pages takes longest.
func (f *finder) warmBlocks() {
	f.heads = f.heads[:0]
	for i, s := range f.likely {
		if s.file.mapping.inUse.Load() && (i == 0 || s.file != f.likely[i-1].file || s.block != f.likely[i-1].block) {
			head := s.blockHead()
			f.heads = append(f.heads, head)
			hint(&head[0])
		}
	}
	for _, head := range f.heads {
		hintString(borrow(head))
	}
}

// isNear reports whether a key is likely to be in the block of the one before it.
func (s *sought) isNear(before *sought) bool {
	return s.file == before.file && s.key[0] == tableInode && s.rank-before.rank < nearInodes
}

// blockHead returns the part of a mapped block that a search will read.
func (s *sought) blockHead() []byte {
	b := s.file.index.blocks[s.block]
	if s.key[0] == tableInode {
		b.length = min(b.length, inodeKeysBytes)
	}
	return s.file.mapping.data[b.offset:][:b.length]
}

func (f *finder) searchBlocks() {
	for _, s := range f.likely {
		f.reader.load(s.file, s.block)
		if rows := s.inodeRows(); rows != nil && f.reader.mapped {
			rows.learn(&f.reader)
		}
		row, ok := f.reader.keys.Search(s.key)
		if !ok {
			continue
		}
		var deleted bool
		switch s.packed, deleted = f.reader.value(row); {
		case deleted:
			s.found = true
		case f.reader.mapped:
			hintString(borrow(s.packed))
			f.waiting = append(f.waiting, s)
		default:
			f.answerPacked(s)
		}
	}
}

func (f *finder) answerWaiting() {
	for _, s := range f.waiting {
		f.answerPacked(s)
	}
}

func (f *finder) answerPacked(s *sought) {
	start := len(f.values)
	f.values = appendUnpacked(f.values, s.key[0], s.packed)
	s.found, s.entry = true, entry{borrow(f.values[start:]), true}
}
