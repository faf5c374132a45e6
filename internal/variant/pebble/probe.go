package pebble

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// The layout of a data block, in the table format that openDatabase pins.
const (
	blockHeaderBytes = 4

	keyColumn      = 0
	trailerColumn  = 2
	valueColumn    = 4
	externalColumn = 5
)

// A probe is one point read's key, and its room for a data block. It keeps the
// block from one read to the next, since a listing's inodes are often neighbours.
type probe struct {
	key  []byte
	rank uint64

	file            *tableFile // that the block is from; nil if there is none
	handle          block.Handle
	stored, decoded []byte

	keys     colblk.PrefixBytes
	trailers colblk.UnsafeUints
	values   colblk.RawBytes
	external colblk.Bitmap
}

var probes = sync.Pool{New: func() any { return new(probe) }}

func (p *probe) aim(k key) {
	p.key = k.append(p.key[:0])
	p.rank = rankOf(p.key)
}

// search looks for the key in one block. The entry is valid until the next search.
func (p *probe) search(f *tableFile, h block.Handle) (entry, searchOutcome) {
	if (p.file != f || p.handle != h) && p.load(f, h) != nil {
		return entry{}, undecided
	}
	row, found := p.keys.Search(p.key) // the newest version comes first
	if !found {
		return entry{}, notInFile
	}
	switch pebble.InternalKeyTrailer(p.trailers.At(row)).Kind() {
	case pebble.InternalKeyKindDelete:
		return entry{}, answered
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		if !p.external.At(row) {
			return entry{borrow(p.values.At(row)), true}, answered
		}
	}
	return entry{}, undecided
}

func (p *probe) load(f *tableFile, h block.Handle) error {
	p.file = nil
	data, err := p.read(f, h)
	if err != nil {
		return err
	}
	d := colblk.DecodeBlock(data, blockHeaderBytes)
	p.keys, p.trailers = d.PrefixBytes(keyColumn), d.Uints(trailerColumn)
	p.values, p.external = d.RawBytes(valueColumn), d.Bitmap(externalColumn)
	p.file, p.handle = f, h
	return nil
}

// read returns a block of any kind, checked and decompressed.
func (p *probe) read(f *tableFile, h block.Handle) ([]byte, error) {
	p.stored = resized(p.stored, int(h.Length)+block.TrailerLen)
	if _, err := f.file.ReadAt(p.stored, int64(h.Offset)); err != nil {
		return nil, err
	}
	if err := block.ValidateChecksum(f.checksum, p.stored, h); err != nil {
		return nil, err
	}
	data, compression := p.stored[:h.Length], block.CompressionIndicator(p.stored[h.Length])
	if compression == block.NoCompressionIndicator {
		return data, nil
	}
	length, err := block.DecompressedLen(compression, data)
	if err != nil {
		return nil, err
	}
	p.decoded = resized(p.decoded, length)
	return p.decoded, block.DecompressInto(compression, data, p.decoded)
}

func resized(b []byte, length int) []byte { return slices.Grow(b[:0], length)[:length] }
