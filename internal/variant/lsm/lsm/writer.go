package lsm

import (
	"errors"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"ledgerline/internal/variant/lsm/layout"
)

const (
	// chunkPages is the size of a merge's reads and writes.
	chunkPages = 128
	// upperFilterBits is for all runs but the oldest. They may be many, and a lookup passes through all of them.
	upperFilterBits = 14
	// familyFilterBits takes its place in a tree whose filters have only families. That is seldom read, and may have a family for each file.
	familyFilterBits = 8
	// A block in memory is short, so that a search of it is. Its overhead is its place in the lists, and its share of the filter.
	memoryBlockBytes, memoryBlockOverhead = 768, 96
	// slabBytes of such blocks are one object, so that large buffers give the collector little to do.
	slabBytes = 252 << 10
	// trashBlockBytes is large, since the trash is vast and seldom read, and each block has a key in memory.
	trashBlockBytes = 8 * pageBytes
	// maxHashes bounds the memory for building the filter of a file of very small records.
	maxHashes = 1 << 20
)

// target says what kind of table to write.
type target struct {
	inMemory bool
	// isOldest says that nothing lies beneath it, so that it needs no deletions.
	isOldest bool
	// isLoaded says that the writer leaves the sync to the background.
	isLoaded bool
	// isWhole says that the table takes all that it is given, as one in memory does.
	isWhole bool
	// pace, unless nil, is told the size of each write to the file.
	pace func(bytes int)
}

func (t *Tree) filterBits(to target) int {
	switch {
	case to.isOldest && !to.inMemory:
		return t.options.FilterBits
	case t.options.FilterBits == 0:
		return familyFilterBits
	}
	return upperFilterBits
}

// writer makes one table. After an error it does nothing, and finish returns that.
type writer struct {
	tree *Tree
	target
	table     *table
	fullBytes int64
	err       error

	encoder
	hashes []uint64
	// slab has the last blocks of a table in memory.
	slab []byte

	file *appender
	// The chunk holds the filled bytes that have yet to be written.
	chunk  *[]byte
	filled int
}

var writers = sync.Pool{New: func() any { return new(writer) }}

func (t *Tree) newWriter(to target) *writer {
	w := writers.Get().(*writer)
	*w = writer{tree: t, target: to, table: &table{filterBits: t.filterBits(to)}, encoder: w.encoder, hashes: w.hashes[:0], slab: w.slab[:0]}
	w.reset()
	w.fullBytes = t.tableBytes()
	w.packs = t.options.HasNodes && !to.inMemory
	return w
}

// add takes records in the order of their keys. A nil value is a deletion, and packedBy is nil unless the value is packed.
func (w *writer) add(key, value []byte, packedBy *layout.Anchor) {
	t := w.table
	if value == nil && w.isOldest {
		return
	}
	if !w.extendBlock(key, value, packedBy) {
		w.beginBlock(key)
		w.encoder.add(nil, key, value, packedBy)
	}
	if t.filterBits != 0 {
		w.noteHashes(key)
	}
	t.last = append(t.last[:0], key...)
	t.records++
	if value == nil {
		t.deletions++
	}
}

func (w *writer) noteHashes(key []byte) {
	if step(w.table.last, key) != 1 {
		w.hashes = append(w.hashes, w.tree.familyHash(key))
	}
	if w.tree.options.FilterBits != 0 && len(key) > layout.FamilyBytes {
		w.hashes = append(w.hashes, w.tree.hash(key))
	}
}

func (t *Tree) familyHash(key []byte) uint64 {
	return xxh3.HashSeed(key[:min(len(key), layout.FamilyBytes)], t.seed)
}

// hash returns what the filters have for a key.
func (t *Tree) hash(key []byte) uint64 {
	if t.options.FilterBits == 0 {
		return t.familyHash(key)
	}
	return xxh3.HashSeed(key, t.seed)
}

// extendBlock adds a record to the open block, unless that should end here. It takes another page only if it would otherwise waste much.
func (w *writer) extendBlock(key, value []byte, packedBy *layout.Anchor) (added bool) {
	const wasteShare = 6
	if w.inMemory && len(w.block) >= memoryBlockBytes {
		w.endBlock()
	}
	if w.isEmpty() {
		return false
	}
	before := len(w.block)
	room := pagesFor(before) * pageBytes
	if layout.Table(key[0]) == layout.Trash {
		room = max(room, trashBlockBytes)
	}
	w.encoder.add(w.table.last, key, value, packedBy)
	if w.inMemory || len(w.block) <= room || (room-before)*wasteShare > room {
		return true
	}
	w.block = w.block[:before]
	w.endBlock()
	return false
}

func (w *writer) beginBlock(key []byte) {
	t := w.table
	if t.records > 0 {
		key = key[:sharedBytes(t.last, key)+1]
	}
	t.add(key, t.dataPages)
}

func (w *writer) endBlock() {
	t := w.table
	if w.inMemory {
		from := len(w.slab)
		w.slab = append(w.slab, w.block[headerBytes:]...)
		t.blocks = append(t.blocks, extent{uint32(len(t.slabs)), uint32(from), uint32(len(w.slab))})
		if len(w.slab) >= slabBytes {
			w.endSlab()
		}
		t.blockBytes += int64(len(w.block) + memoryBlockOverhead)
	} else {
		w.create()
		w.write(w.seal(t.number, t.dataPages))
		t.dataPages += uint32(pagesFor(len(w.block)))
	}
	w.reset()
}

func (w *writer) endSlab() {
	w.table.slabs = append(w.table.slabs, slices.Clone(w.slab))
	w.slab = w.slab[:0]
}

// create makes the file, once there is something to put in it.
func (w *writer) create() {
	if w.chunk == nil {
		w.chunk = w.tree.disk.borrow(chunkPages)
		w.table.number = w.tree.lastNumber.Add(1)
		w.file, w.err = createAppender(w.tree.pathOf(tableName(w.table.number)))
	}
}

func (w *writer) write(pages []byte) {
	for len(pages) > 0 {
		copied := copy((*w.chunk)[w.filled:], pages)
		pages = pages[copied:]
		w.filled += copied
		if w.filled == len(*w.chunk) {
			w.drain()
		}
	}
}

func (w *writer) drain() {
	if w.err == nil {
		w.err = w.tree.disk.writer.WriteAt(w.file, (*w.chunk)[:w.filled], w.file.written)
	}
	if w.pace != nil {
		w.pace(w.filled)
	}
	w.filled = 0
}

func (w *writer) isFull() bool {
	return !w.inMemory && !w.isWhole && (w.table.bytes() >= w.fullBytes || len(w.hashes) >= maxHashes)
}

// finish ends the use of the writer. It returns the table, open and unless it is loaded synced, or nil if there were no records.
// It only cleans up if the caller has met an error, and leaves the file for the next Open to remove.
func (w *writer) finish(err error) (*table, error) {
	defer w.release()
	t := w.table
	w.err = errors.Join(w.err, err)
	if t.records == 0 || w.err != nil {
		return nil, w.err
	}
	w.endBlock()
	t.end(t.dataPages)
	t.raiseFences()
	t.filter = newFilter(w.hashes, t.filterBits)
	if w.inMemory {
		w.endSlab()
		return t, nil
	}
	trailer := t.trailer()
	t.trailerPages = uint32(pagesFor(len(trailer)))
	t.seal = checksum(t.number, t.dataPages, trailer)
	w.write(trailer)
	w.drain()
	if w.err != nil {
		return nil, w.err
	}
	written, err := w.file.Stat()
	if err != nil {
		return nil, err
	}
	t.lastSound.Store(&written)
	err = w.sync()
	if err != nil {
		return nil, err
	}
	err = w.tree.attach(t)
	if err != nil {
		return nil, err
	}
	w.tree.keepFilter(t)
	return t, nil
}

func (w *writer) sync() error {
	disk := w.tree.disk
	file := w.file.File
	if !w.isLoaded {
		return disk.syncOpen(file)
	}
	w.file = nil
	awaitSync := sync.OnceValue(func() error { return errors.Join(disk.syncOpen(file), file.Close()) })
	w.table.awaitSync = awaitSync
	syncing := w.tree.syncing
	syncing <- struct{}{}
	w.tree.background.Go(func() {
		// A failure reaches the manifest that would name the table.
		_ = awaitSync()
		<-syncing
	})
	return nil
}

func (w *writer) release() {
	if w.file != nil {
		// The sync has reported whatever could go wrong.
		_ = w.file.Close()
	}
	w.tree.disk.giveBack(w.chunk)
	*w = writer{encoder: w.encoder, hashes: w.hashes, slab: w.slab}
	writers.Put(w)
}
