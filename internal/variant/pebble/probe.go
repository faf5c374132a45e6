package pebble

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/zeebo/xxh3"
)

// The layout of a data block, in the table format that openDatabase pins.
const (
	blockHeaderBytes = 4

	keyColumn      = 0
	trailerColumn  = 2
	valueColumn    = 4
	externalColumn = 5
)

// readAheadBytes more are read with a block that follows the last one. Half the
// cost of reading a block is the call itself.
const readAheadBytes = 10 << 10

// A probe is one point read's key, and its room for a data block. It keeps the
// block from one read to the next, since a listing's inodes are often neighbours.
type probe struct {
	key        []byte
	rank, hash uint64

	// window holds the bytes of a file from an offset. Without a file, nothing below is valid.
	file   *tableFile
	offset uint64
	window []byte

	// handle locates the decoded block in that file.
	handle  block.Handle
	decoded []byte

	keys     colblk.PrefixBytes
	trailers colblk.UnsafeUints
	values   colblk.RawBytes
	external colblk.Bitmap
}

var probes = sync.Pool{New: func() any { return new(probe) }}

func (p *probe) aim(k key) {
	p.key = k.append(p.key[:0])
	p.rank, p.hash = rankOf(p.key), xxh3.Hash(p.key)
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
	data, err := p.read(f, h)
	if err != nil {
		p.file = nil
		return err
	}
	d := colblk.DecodeBlock(data, blockHeaderBytes)
	p.keys, p.trailers = d.PrefixBytes(keyColumn), d.Uints(trailerColumn)
	p.values, p.external = d.RawBytes(valueColumn), d.Bitmap(externalColumn)
	p.handle = h
	return nil
}

// read returns a block of any kind, checked, decompressed and aligned.
func (p *probe) read(f *tableFile, h block.Handle) ([]byte, error) {
	stored, err := p.readStored(f, h)
	if err != nil {
		return nil, err
	}
	if err := block.ValidateChecksum(f.checksum, stored, h); err != nil {
		return nil, err
	}
	data, compression := stored[:h.Length], block.CompressionIndicator(stored[h.Length])
	if compression == block.NoCompressionIndicator && h.Offset == p.offset {
		return data, nil
	}
	length, err := block.DecompressedLen(compression, data)
	if err != nil {
		return nil, err
	}
	p.decoded = resized(p.decoded, length)
	return p.decoded, block.DecompressInto(compression, data, p.decoded)
}

// readStored returns a block and its trailer as the file has them.
func (p *probe) readStored(f *tableFile, h block.Handle) ([]byte, error) {
	length := h.Length + block.TrailerLen
	if p.file == f && h.Offset >= p.offset && h.Offset+length <= p.offset+uint64(len(p.window)) {
		return p.window[h.Offset-p.offset:][:length], nil
	}
	wanted := length
	if p.file == f && h.Offset == p.handle.Offset+p.handle.Length+block.TrailerLen {
		wanted += readAheadBytes
	}
	p.window = resized(p.window, int(wanted))
	n, err := f.file.ReadAt(p.window, int64(h.Offset))
	if uint64(n) < length {
		return nil, err
	}
	p.file, p.offset, p.window = f, h.Offset, p.window[:n]
	return p.window[:length], nil
}

func resized(b []byte, length int) []byte { return slices.Grow(b[:0], length)[:length] }
