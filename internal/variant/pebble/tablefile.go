package pebble

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const filterPolicy = bloom.FilterPolicy(10)

type searchOutcome int

const (
	answered searchOutcome = iota
	notInFile
	undecided
)

// lockAttempts is about as long as another search of the same file takes, unless
// that waits for the disk or has lost its processor.
const lockAttempts = 10_000

// tableFile is one of Pebble's files, read with Pebble's own reader, but through
// one lasting iterator and no block cache. It stays readable after a compaction
// has removed its name.
type tableFile struct {
	number            pebble.TableNum
	smallest, largest []byte
	filter            atomic.Pointer[[]byte] // nil until the first search, or if the file has none

	options *pebble.Options

	mu      sync.Mutex
	file    vfs.File         // nil once closed
	reader  *sstable.Reader  // nil until the first search
	iter    sstable.Iterator // likewise; it holds the index
	buffers block.BufferPool
}

func openTableFile(d *database, info pebble.SSTableInfo) (*tableFile, error) {
	file, err := vfs.Default.Open(filepath.Join(d.dir, fmt.Sprint(info.BackingSSTNum, ".sst")), vfs.RandomReadsOption)
	return &tableFile{
		number:   info.FileNum,
		smallest: bytes.Clone(info.Smallest.UserKey),
		largest:  bytes.Clone(info.Largest.UserKey),
		options:  d.options,
		file:     file,
	}, err
}

// search calls use if the file has a record or a deletion for key.
func (f *tableFile) search(key []byte, use func(entry)) searchOutcome {
	if filter := f.filter.Load(); filter != nil && !filterPolicy.MayContain(pebble.TableFilter, *filter, key) {
		return notInFile
	}
	for attempts := 0; !f.mu.TryLock(); attempts++ {
		if attempts == lockAttempts {
			return undecided
		}
	}
	defer f.mu.Unlock()
	if f.file == nil || f.iter == nil && f.prepare() != nil {
		return undecided
	}
	found := f.iter.SeekGE(key, 0) // the newest version comes first
	switch {
	case f.iter.Error() != nil:
		return undecided
	case found == nil || !bytes.Equal(found.K.UserKey, key):
		return notInFile
	case found.Kind() == pebble.InternalKeyKindDelete:
		use(entry{})
		return answered
	}
	value, _, err := found.Value(nil)
	if err != nil {
		return undecided
	}
	use(entry{borrow(value), true})
	return answered
}

func (f *tableFile) prepare() error {
	if err := f.openReader(); err != nil {
		return err
	}
	if err := f.readFilter(); err != nil {
		return err
	}
	f.buffers.Init(4)
	iter, err := f.reader.NewPointIter(context.Background(), sstable.IterOptions{
		FilterBlockSizeLimit: sstable.NeverUseFilterBlock,
		Env:                  sstable.ReadEnv{Block: block.ReadEnv{BufferPool: &f.buffers}},
		ReaderProvider:       sstable.MakeTrivialReaderProvider(f.reader),
	})
	if err == nil {
		f.iter = iter
	}
	return err
}

func (f *tableFile) openReader() error {
	if f.reader != nil {
		return nil
	}
	readable, err := sstable.NewSimpleReadable(f.file)
	if err == nil {
		f.reader, err = sstable.NewReader(context.Background(), readable, f.options.MakeReaderOptions())
	}
	return err
}

func (f *tableFile) readFilter() error {
	layout, err := f.reader.Layout()
	if err != nil || len(layout.Filter) == 0 {
		return err
	}
	buffer, err := f.reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil,
		layout.Filter[0].Handle, blockkind.Filter, func(*block.Metadata, []byte) error { return nil })
	if err != nil {
		return err
	}
	defer buffer.Release()
	filter := bytes.Clone(buffer.BlockData())
	f.filter.Store(&filter)
	return nil
}

// close has no error to report: nothing was written, and DB.Get meets any failure
// to read for itself.
func (f *tableFile) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.iter != nil {
		f.iter.Close()
		f.buffers.Release()
	}
	if f.reader != nil {
		f.reader.Close() // and the file with it
	} else {
		f.file.Close()
	}
	f.file, f.reader, f.iter = nil, nil, nil
}
