package pebble

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

type searchOutcome int

const (
	answered searchOutcome = iota
	notInFile
	undecided
)

// tableFile is one of Pebble's files, searched without a lock, an iterator or a
// block cache. It stays readable after a compaction has removed its name. Once it
// is closed, searches that need to read are undecided.
type tableFile struct {
	smallest, largest bound
	number            pebble.TableNum
	file              vfs.File
	options           *pebble.Options

	// The first call of ready sets the rest, so a standby never reads it.
	preparing sync.Once
	prepared  bool
	checksum  block.ChecksumType
	filter    fileFilter // nil if the file has none
	index     blockIndex
}

// bound is a key with its rank.
type bound struct {
	rank uint64
	key  []byte
}

func boundOf(key []byte) bound { return bound{rankOf(key), bytes.Clone(key)} }

func (a bound) below(b bound) bool {
	return a.rank < b.rank || a.rank == b.rank && bytes.Compare(a.key, b.key) < 0
}

func openTableFile(d *database, info pebble.SSTableInfo) (*tableFile, error) {
	file, err := vfs.Default.Open(filepath.Join(d.dir, fmt.Sprint(info.BackingSSTNum, ".sst")), vfs.RandomReadsOption)
	return &tableFile{
		number:   info.FileNum,
		smallest: boundOf(info.Smallest.UserKey),
		largest:  boundOf(info.Largest.UserKey),
		options:  d.options,
		file:     file,
	}, err
}

// ready reports whether the file can be searched.
func (f *tableFile) ready() bool {
	f.preparing.Do(func() { f.prepared = f.prepare() == nil })
	return f.prepared
}

// search answers if a ready file has a record or a deletion for the probe's key.
func (f *tableFile) search(p *probe) (entry, searchOutcome) {
	if f.filter != nil && !f.filter.mayHave(p.hash) {
		return entry{}, notInFile
	}
	h, ok := f.index.find(p.key, p.rank)
	if !ok {
		return entry{}, notInFile
	}
	return p.search(f, h)
}

// borrowedFile lends a file to a reader that would close it.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

// prepare reads the filter and the index.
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
	f.checksum, f.index = reader.BlockReader().ChecksumType(), newBlockIndex(len(layout.Data))
	for _, h := range layout.Index {
		if err := f.readIndex(h); err != nil {
			return err
		}
	}
	if len(layout.Filter) > 0 && strings.HasSuffix(layout.Filter[0].Name, filterPolicy{}.Name()) {
		f.filter, err = new(probe).read(f, layout.Filter[0].Handle)
	}
	return err
}

func (f *tableFile) readIndex(h block.Handle) error {
	data, err := new(probe).read(f, h)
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

// close has no error to report: nothing was written, and DB.Get meets any failure
// to read for itself.
func (f *tableFile) close() { f.file.Close() }
