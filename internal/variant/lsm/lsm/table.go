package lsm

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/warm"
)

// table is sorted records that never change, in memory or in a file. It has at least one.
// A file has the blocks and then the trailer, which is the index and the filter.
type table struct {
	entry
	last   []byte
	filter filter
	// index has a start for each block. That is above all keys of the block before, and no higher than the block's first, and for block 0 is that very key.
	index
	// fences has the front of the start of every blocksInFence-th block, and where that lies in the index.
	fences []fronted[uint32]

	records, deletions, filterBits int

	// A table in memory has the records of its blocks, which come to blockBytes, and any other has a file.
	blocks     []extent
	slabs      [][]byte
	blockBytes int64
	file       *handle
	kept       atomic.Pointer[keptBlocks]
	// lastSound describes the file as it was when it was last known to be sound.
	lastSound atomic.Pointer[fs.FileInfo]
	// awaitSync, unless nil, returns once the file is durable.
	awaitSync func() error
	// detached says that nobody will read the file again.
	detached atomic.Bool
}

// entry is what the manifest says of a table.
type entry struct {
	number                        uint64
	dataPages, trailerPages, seal uint32
}

// index is ascending keys, back to back. Marks has an item more than there are keys.
type index struct {
	starts []byte
	marks  []mark
}

// mark is where a block begins in starts, and in the file.
type mark struct{ start, page uint32 }

const blocksInFence = 32

func (x *index) blockCount() int { return len(x.marks) - 1 }

func (x *index) start(block int) []byte { return x.starts[x.marks[block].start:x.marks[block+1].start] }

func (x *index) add(start []byte, page uint32) {
	x.marks = append(x.marks, mark{uint32(len(x.starts)), page})
	x.starts = append(x.starts, start...)
}

// end adds the last mark, and gives up spare room.
func (x *index) end(page uint32) {
	x.add(nil, page)
	x.marks = slices.Clone(x.marks)
	x.starts = slices.Clone(x.starts)
}

// search returns the last block from low up to high whose start is not above a key, or else low.
func (x *index) search(key []byte, low, high int) int {
	for high-low > 1 {
		middle := (low + high) / 2
		if bytes.Compare(x.start(middle), key) <= 0 {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

func (t *table) raiseFences() {
	t.fences = make([]fronted[uint32], (t.blockCount()+blocksInFence-1)/blocksInFence)
	for i := range t.fences {
		t.fences[i] = fronted[uint32]{frontOf(t.start(i * blocksInFence)), t.marks[i*blocksInFence].start}
	}
}

func (t *table) first() []byte { return t.start(0) }

// blockOf returns the only block that may hold a key. It asks for all of the index between two fences at once.
func (t *table) blockOf(key []byte) int {
	below, above := tied(t.fences, frontOf(key))
	fence := max(below-1, 0)
	low := fence * blocksInFence
	high := min(above*blocksInFence, t.blockCount())
	if below != above {
		return t.search(key, low, high)
	}
	end := uint32(len(t.starts))
	if above < len(t.fences) {
		end = t.fences[above].item
	}
	warm.List(t.marks[low : high+1])
	warm.List(t.starts[t.fences[fence].item:end])
	return t.search(key, low, high)
}

// extent is where a block in memory lies.
type extent struct{ slab, from, to uint32 }

func (t *table) recordsIn(block int) []byte {
	at := t.blocks[block]
	return t.slabs[at.slab][at.from:at.to:at.to]
}

// warmBlock asks for the front of a block in memory.
func (t *table) warmBlock(block int) {
	records := t.recordsIn(block)
	warm.List(records[:min(len(records), memoryBlockBytes)])
}

func (t *table) bytes() int64 { return int64(t.dataPages)*pageBytes + t.blockBytes }

// weight is the bytes that merging the table would move or free. A deletion is small, but hides a whole record.
func (t *table) weight() int64 {
	const usualRecordBytes = 64
	return t.bytes() + usualRecordBytes*int64(t.deletions)
}

func (t *table) trailer() []byte {
	out := layout.NewWriter(len(t.filter) + len(t.starts) + 4*len(t.marks) + pageBytes)
	out = out.Uint(uint64(t.records)).Uint(uint64(t.deletions)).Uint(uint64(t.filterBits))
	out = out.Bytes(t.last).Bytes(t.filter).Bytes(t.starts).Uint(uint64(t.blockCount()))
	for block, next := range t.marks[1:] {
		out = out.Uint(uint64(next.start - t.marks[block].start)).Uint(uint64(next.page - t.marks[block].page))
	}
	return padded(out)
}

func (t *table) checkTrailer(trailer []byte, path string) error {
	if checksum(t.number, t.dataPages, trailer) != t.seal {
		return damage("the trailer of %s fails its checksum", path)
	}
	return nil
}

func (t *table) parseTrailer(trailer []byte) {
	in := layout.Reader{Rest: trailer}
	t.records = int(in.Uint())
	t.deletions = int(in.Uint())
	t.filterBits = int(in.Uint())
	t.last = slices.Clone(in.Bytes())
	t.filter = slices.Clone(in.Bytes())
	t.starts = slices.Clone(in.Bytes())
	t.marks = make([]mark, in.Uint()+1)
	for block := range t.blockCount() {
		t.marks[block+1] = mark{t.marks[block].start + uint32(in.Uint()), t.marks[block].page + uint32(in.Uint())}
	}
	t.raiseFences()
}

const tableSuffix = ".table"

func tableName(number uint64) string { return fmt.Sprintf("%08d%s", number, tableSuffix) }

func (t *Tree) pathOf(name string) string { return filepath.Join(t.disk.dir, t.options.Folder, name) }

// attach opens a table's file for reading.
func (t *Tree) attach(table *table) (err error) {
	table.file, err = t.disk.files.attach(filepath.Join(t.options.Folder, tableName(table.number)))
	return err
}

// keepFilter counts a table's filter against the room for them. One that was written for the oldest run, as
// loaded ones are wherever they lie, does without if there is none, at the cost of a read for each missing key.
func (t *Tree) keepFilter(table *table) {
	if table.filterBits == t.options.FilterBits && t.disk.filterRoom.Load() < int64(len(table.filter)) {
		table.filter = nil
	}
	t.disk.filterRoom.Add(-int64(len(table.filter)))
}

// detach closes a table's file, if it has one. The file was only read, so that cannot lose anything.
func (t *Tree) detach(table *table) {
	if table.file != nil {
		t.disk.filterRoom.Add(int64(len(table.filter)))
		t.disk.dropBlocks(table)
		_ = table.file.Close()
		table.detached.Store(true)
	}
}

func (t *Tree) detachAll(tables []*table) {
	for _, table := range tables {
		t.detach(table)
	}
}

func (t *Tree) openTable(listed entry) (*table, error) {
	opened := &table{entry: listed}
	path := t.pathOf(tableName(listed.number))
	found, err := os.Stat(path)
	if err != nil {
		return nil, MissingIsDamage(err)
	}
	opened.lastSound.Store(&found)
	err = t.attach(opened)
	if err != nil {
		return nil, err
	}
	buffer := t.disk.borrow(int(listed.trailerPages))
	defer t.disk.giveBack(buffer)
	trailer := (*buffer)[:int(listed.trailerPages)*pageBytes]
	err = readAll(t.disk.Source(), []variant.Read{{File: opened.file, Offset: opened.bytes(), Into: trailer}})
	if err == nil {
		err = opened.checkTrailer(trailer, path)
	}
	if err != nil {
		t.detach(opened)
		return nil, err
	}
	opened.parseTrailer(trailer)
	t.keepFilter(opened)
	return opened, nil
}
