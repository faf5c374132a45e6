package pebble

import (
	"cmp"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// blockHeadBytes hold all of a block of inodes but its values, and the offsets of a
// block of entries.
const blockHeadBytes = 7 * lineBytes

// A finder makes many point reads together. Each takes several reads of cold memory,
// one after another, so it takes all keys through one step before the next, and the
// processor overlaps them (as in warm.go).
type finder struct {
	use     func(position int, e entry)
	encoded []byte
	sought  []sought
	open    []*sought // not yet found
	likely  []*sought // in the layer being searched
	reader  blockReader
	value   []byte
}

type sought struct {
	bound
	hash     uint64
	position int
	found    bool

	// Where the search of one layer has got to.
	file   *tableFile
	word   *[8]byte
	block  int
	packed []byte
}

var finders = sync.Pool{New: func() any { return new(finder) }}

// getAll calls use once for each key, in any order, with its position and its record,
// which is valid only during the call. It throws.
func (t *durableTier) getAll(keys []key, use func(position int, e entry)) {
	if len(keys) == 0 {
		return
	}
	f := finders.Get().(*finder)
	defer finders.Put(f)
	v := t.acquire()
	defer v.release()
	f.begin(keys, use)
	for _, g := range v.generations() {
		f.searchGeneration(g)
	}
	for i := 0; i < len(v.files.layers) && len(f.open) > 0; i++ {
		if f.filter(&v.files.layers[i]); len(f.likely) > 0 {
			f.locateBlocks()
			f.searchBlocks()
			f.dropFound()
		}
	}
	for _, s := range f.open {
		use(s.position, entry{})
	}
	f.use = nil
}

func (f *finder) begin(keys []key, use func(int, entry)) {
	f.use, f.encoded, f.open = use, f.encoded[:0], f.open[:0]
	f.sought = slices.Grow(f.sought[:0], len(keys))[:len(keys)]
	for i, k := range keys {
		start := len(f.encoded)
		f.encoded = k.append(f.encoded)
		s := &f.sought[i]
		s.bound, s.hash, s.position, s.found = boundOf(f.encoded[start:]), xxh3.Hash(f.encoded[start:]), i, false
		f.open = append(f.open, s)
	}
}

func (f *finder) answer(s *sought, value []byte, deleted bool) {
	s.found = true
	f.use(s.position, entry{borrow(value), !deleted})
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
			f.answer(s, c.Value, c.Deleted)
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

// locateBlocks finds each likely key's block, and warms it if it is mapped. A file
// that spans a key has a block for it.
func (f *finder) locateBlocks() {
	var warmth byte
	for _, s := range f.likely {
		s.block = s.file.index.groupStart(s.rank)
	}
	for _, s := range f.likely {
		blocks := s.file.index.blocks
		warmth += byte(blocks[s.block].rank + blocks[min(s.block+blocksPerGroup, len(blocks))-1].rank)
	}
	allMapped := true
	for _, s := range f.likely {
		if s.block, s.packed = s.file.index.findFrom(s.block, s.bound), nil; s.file.mapping.inUse.Load() {
			b := s.file.index.blocks[s.block]
			s.packed = s.file.mapping.data[b.offset:][:min(b.length, blockHeadBytes)]
		} else {
			allMapped = false
		}
	}
	for offset := 0; offset < blockHeadBytes; offset += lineBytes {
		for _, s := range f.likely {
			if offset < len(s.packed) {
				warmth += s.packed[offset]
			}
		}
	}
	consume(warmth)
	if !allMapped { // then neighbours should share a system call
		slices.SortFunc(f.likely, func(a, b *sought) int { return cmp.Compare(a.rank, b.rank) })
	}
}

func (f *finder) searchBlocks() {
	waiting := f.likely[:0] // their values lie in mapped files, and will be warmed together
	for _, s := range f.likely {
		f.reader.load(s.file, s.block)
		row, ok := f.reader.keys.Search(s.key)
		if !ok {
			continue
		}
		var deleted bool
		switch s.packed, deleted = f.reader.value(row); {
		case deleted:
			f.answer(s, nil, true)
		case f.reader.mapped && len(s.packed) > 0:
			waiting = append(waiting, s)
		default:
			f.answerPacked(s)
		}
	}
	var warmth byte
	for _, s := range waiting {
		warmth += s.packed[0] + s.packed[len(s.packed)-1]
	}
	consume(warmth)
	for _, s := range waiting {
		f.answerPacked(s)
	}
}

func (f *finder) answerPacked(s *sought) {
	f.value = appendUnpacked(f.value[:0], s.key[0], s.packed)
	f.answer(s, f.value, false)
}
