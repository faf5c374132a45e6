package pebble

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableFile is one of Pebble's files, read without a lock, an iterator or a block cache.
type tableFile struct {
	smallest, largest bound
	file              vfs.File
	sizeBytes         int64
	options           *pebble.Options
	// A file that came to the bottom level without being rewritten has a filter, which
	// is not worth its memory.
	atBottom bool

	// The first call of ready sets these.
	preparing sync.Once
	err       error
	filter    fileFilter
	index     blockIndex
	checked   []atomic.Uint32 // a bit for each block whose checksum was right
	inodeRows []inodeRows     // by block; nil if the file has no inodes

	mapping mapping
}

func openTableFile(path string, info pebble.SSTableInfo, level int, o *pebble.Options) (*tableFile, error) {
	file, err := vfs.Default.Open(path, vfs.RandomReadsOption)
	return &tableFile{
		smallest:  boundOf(bytes.Clone(info.Smallest.UserKey)),
		largest:   boundOf(bytes.Clone(info.Largest.UserKey)),
		file:      file,
		sizeBytes: int64(info.Size),
		options:   o,
		atBottom:  level == bottomLevel,
	}, err
}

// ready reads the filter and the index, unless that is done.
func (f *tableFile) ready() error {
	f.preparing.Do(func() { f.err = f.prepare() })
	return f.err
}

// borrowedFile lends a file to a reader that would close it.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

func (f *tableFile) prepare() error {
	readable, err := sstable.NewSimpleReadable(borrowedFile{f.file})
	if err != nil {
		return err
	}
	reader, err := sstable.NewReader(context.Background(), readable, f.options.MakeReaderOptions())
	if err != nil {
		return err
	}
	defer reader.Close()
	layout, err := reader.Layout()
	if err != nil {
		return err
	}
	f.index, f.checked = newBlockIndex(len(layout.Data)), make([]atomic.Uint32, len(layout.Data)/32+1)
	if f.smallest.rank>>56 <= tableInode && f.largest.rank>>56 >= tableInode {
		f.inodeRows = make([]inodeRows, len(layout.Data))
	}
	for _, h := range layout.Index {
		if err := f.readIndex(h); err != nil {
			return err
		}
	}
	if f.filter = passAll; len(layout.Filter) > 0 && !f.atBottom {
		f.filter, err = f.readBlock(layout.Filter[0].Handle)
	}
	return err
}

func (f *tableFile) readIndex(h block.Handle) error {
	data, err := f.readBlock(h)
	if err != nil {
		return err
	}
	var it colblk.IndexIter
	if err := it.Init(f.options.Comparer, data, sstable.NoTransforms); err != nil {
		return err
	}
	for valid := it.First(); valid; valid = it.Next() {
		h, err := it.BlockHandleWithProperties()
		if err != nil {
			return err
		}
		f.index.add(it.Separator(), h.Handle)
	}
	return nil
}

func (f *tableFile) readBlock(h block.Handle) ([]byte, error) {
	stored := make([]byte, h.Length+block.TrailerLen)
	if _, err := f.file.ReadAt(stored, int64(h.Offset)); err != nil {
		return nil, err
	}
	return stored[:h.Length], checkBlock(stored)
}

// checkBlock checks a block that ends with its trailer.
func checkBlock(stored []byte) error {
	h := block.Handle{Length: uint64(len(stored) - block.TrailerLen)}
	if block.CompressionIndicator(stored[h.Length]) != block.NoCompressionIndicator {
		return errors.New("a block claims to be compressed")
	}
	return block.ValidateChecksum(block.ChecksumTypeCRC32c, stored, h)
}

// close has no error to report, since nothing was written.
func (f *tableFile) close() {
	f.mapping.close()
	f.file.Close()
}
