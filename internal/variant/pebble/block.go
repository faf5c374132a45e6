package pebble

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// The layout of a data block, in the table format that openDatabase pins. Since no
// snapshot is ever taken, a file has one row for a key, with its value in the block.
const (
	blockHeaderBytes = 4

	keyColumn     = 0
	trailerColumn = 2
	valueColumn   = 4
)

const (
	// A read that follows the last one takes twice as much, up to maxWindowBytes.
	maxWindowBytes = 128 << 10
	// One in so many loads counts towards its file's heat.
	loadsPerSample = 8
)

// A blockReader holds one data block at a time. Its methods throw.
type blockReader struct {
	// fromDisk has every block read and checked, even if its file is mapped. Otherwise
	// a mapped block is checked only the first time.
	fromDisk bool
	loads    uint

	file     *tableFile // if nil, there is no block
	position int        // in the file's index
	mapped   bool
	keys     colblk.PrefixBytes
	trailers colblk.UnsafeUints
	values   colblk.RawBytes

	// window holds the bytes of a file from an offset.
	windowFile   *tableFile
	windowOffset int
	window       []byte
}

// load moves to a block of a ready file.
func (r *blockReader) load(f *tableFile, position int) {
	if r.file == f && r.position == position {
		return
	}
	r.countLoad(f)
	r.file, r.mapped = nil, !r.fromDisk && f.mapping.inUse.Load()
	b := f.index.blocks[position]
	var stored []byte
	if offset, length := int(b.offset), int(b.length)+block.TrailerLen; r.mapped {
		stored = f.mapping.data[offset:][:length]
		f.checkOnce(position, stored)
	} else {
		stored = r.read(f, offset, length)
		throw(checkBlock(stored))
	}
	d := colblk.DecodeBlock(stored[:b.length], blockHeaderBytes)
	r.keys, r.trailers, r.values = d.PrefixBytes(keyColumn), d.Uints(trailerColumn), d.RawBytes(valueColumn)
	r.file, r.position = f, position
}

func (r *blockReader) countLoad(f *tableFile) {
	if r.loads++; r.loads%loadsPerSample == 0 && !r.fromDisk {
		f.mapping.reads.Add(1)
	}
}

func (f *tableFile) checkOnce(position int, stored []byte) {
	if word, bit := &f.checked[position/32], uint32(1)<<(position%32); word.Load()&bit == 0 {
		throw(checkBlock(stored))
		word.Or(bit)
	}
}

func (r *blockReader) read(f *tableFile, offset, length int) []byte {
	wanted := length
	if at := offset - r.windowOffset; r.windowFile == f && at >= 0 && at <= len(r.window) {
		if at+length <= len(r.window) {
			return r.window[at:][:length]
		}
		wanted = max(length, min(2*len(r.window), maxWindowBytes))
	}
	r.windowFile, r.window = nil, slices.Grow(r.window[:0], wanted)[:wanted]
	n, err := f.file.ReadAt(r.window, int64(offset))
	if n < length {
		throw(err)
	}
	r.windowFile, r.windowOffset, r.window = f, offset, r.window[:n]
	return r.window[:length]
}

// forget makes the next load read anew.
func (r *blockReader) forget() { r.file, r.windowFile = nil, nil }

func (r *blockReader) appendKey(dst []byte, row int) []byte {
	return append(append(append(dst, r.keys.SharedPrefix()...), r.keys.RowBundlePrefix(row)...), r.keys.RowSuffix(row)...)
}

// value returns a row's packed value, or that the row is a deletion.
func (r *blockReader) value(row int) (packed []byte, deleted bool) {
	return r.values.At(row), r.isDeletion(row)
}

func (r *blockReader) isDeletion(row int) bool {
	return pebble.InternalKeyTrailer(r.trailers.At(row)).Kind() == pebble.InternalKeyKindDelete
}
