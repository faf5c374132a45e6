package badger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	badgerdb "github.com/dgraph-io/badger/v4"
	badgeroptions "github.com/dgraph-io/badger/v4/options"

	"ledgerline/internal/variant"
)

// Badger holds two kinds of key: pagePrefix and a fence, whose value is a run,
// and marksKey, whose value is the format's version and the two marks.
const (
	pagePrefix    = 'p'
	marksKey      = "m"
	formatVersion = 1
	marksBytes    = 1 + 8 + 8
)

const (
	// keptVersions is how many commits a reader may fall behind without a retry.
	keptVersions = 16

	// A page is removed by an empty value that expires, not by a deletion.
	// Collecting the value log can copy an old version of a key into the
	// memtable, and it would come back to life if a compaction dropped the
	// deletion before the two met.
	removedPage = 1
	removalLife = 10 * time.Minute

	// collectRatio is the share of garbage at which a value-log file is rewritten.
	collectRatio = 0.5
)

type marks struct{ oldest, newest uint64 }

// engine is the pages in Badger. Every commit is atomic, synced, and has the
// next version. Commits are made one at a time.
type engine struct {
	db        *badgerdb.DB
	version   uint64
	discarded atomic.Uint64 // versions below this may be unreadable
	marks     atomic.Pointer[marks]
}

func openEngine(options variant.Options) (*engine, error) {
	if err := removeEmptyLogs(options.Dir); err != nil {
		return nil, err
	}
	// The tree holds only keys, so it is small. A small memtable and a wide base
	// level bring versions together soon, which is how Badger learns of garbage.
	db, err := badgerdb.OpenManaged(badgerdb.DefaultOptions(options.Dir).
		WithLogger(nil).WithMetricsEnabled(false).WithDetectConflicts(false).
		WithSyncWrites(true).WithVerifyValueChecksum(true).
		WithChecksumVerificationMode(badgeroptions.OnTableRead).
		WithCompression(badgeroptions.None).WithBlockCacheSize(0).WithBlockSize(1 << 10).
		WithValueThreshold(64).WithValueLogFileSize(64 << 20).
		WithMemTableSize(8 << 20).WithNumMemtables(3).WithBaseLevelSize(64 << 20).
		WithNumLevelZeroTables(1).WithNumCompactors(2))
	if err != nil {
		return nil, asCorrupt(err)
	}
	e := &engine{db: db, version: db.MaxVersion()}
	if err := e.readMarks(); err != nil {
		return nil, errors.Join(asCorrupt(err), db.Close())
	}
	return e, nil
}

// removeEmptyLogs clears what a crash leaves while Badger creates or deletes a
// log. Badger would refuse to open the folder.
func removeEmptyLogs(dir string) error {
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, file := range files {
		if kind := filepath.Ext(file.Name()); kind != ".mem" && kind != ".vlog" {
			continue
		}
		var info fs.FileInfo
		if info, err = file.Info(); err == nil && info.Size() == 0 {
			err = os.Remove(filepath.Join(dir, file.Name()))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// asCorrupt blames the files for an error, unless the system refused a call.
func asCorrupt(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", variant.ErrCorrupt, err)
}

func (e *engine) readMarks() error {
	if e.version == 0 {
		e.marks.Store(&marks{})
		return nil
	}
	value, err := e.get(nil, []byte(marksKey), e.version)
	if err != nil {
		return fmt.Errorf("reading the marks: %w", err)
	}
	if len(value) != marksBytes || value[0] != formatVersion {
		return fmt.Errorf("the marks %x are not of format %d", value, formatVersion)
	}
	e.marks.Store(&marks{binary.BigEndian.Uint64(value[1:]), binary.BigEndian.Uint64(value[9:])})
	return nil
}

// fences yields the fence of every page, ascending.
func (e *engine) fences(yield func(fence []byte)) {
	txn := e.db.NewTransactionAt(math.MaxUint64, false)
	defer txn.Discard()
	pages := txn.NewIterator(badgerdb.IteratorOptions{Prefix: []byte{pagePrefix}})
	defer pages.Close()
	for pages.Rewind(); pages.Valid(); pages.Next() {
		if item := pages.Item(); item.UserMeta() != removedPage {
			yield(item.Key()[1:])
		}
	}
}

func (e *engine) get(dst, key []byte, version uint64) ([]byte, error) {
	txn := e.db.NewTransactionAt(version, false)
	defer txn.Discard()
	item, err := txn.Get(key)
	if err != nil {
		return dst, err
	}
	return item.ValueCopy(dst)
}

// read copies a page, as it was at a version, into dst.
func (e *engine) read(dst run, fence []byte, version uint64) (run, error) {
	records, err := e.get(dst, append([]byte{pagePrefix}, fence...), version)
	switch {
	case errors.Is(err, badgerdb.ErrKeyNotFound) && isPermanent(fence):
		return dst, nil
	case err == nil && len(records) == 0: // Badger's answer to a bad checksum
		err = errors.New("the value is unreadable")
	}
	if err != nil {
		return dst, asCorrupt(fmt.Errorf("page %q: %w", fence, err))
	}
	return records, nil
}

// keeps reports whether a read at version that has just ended can be trusted.
func (e *engine) keeps(version uint64) bool { return version >= e.discarded.Load() }

// commit writes folds together with the marks.
func (e *engine) commit(folds []fold, m marks) error {
	txn := e.db.NewTransactionAt(e.version, true)
	defer txn.Discard()
	value := binary.BigEndian.AppendUint64([]byte{formatVersion}, m.oldest)
	err := txn.Set([]byte(marksKey), binary.BigEndian.AppendUint64(value, m.newest))
	for _, f := range folds {
		if len(f.pieces) == 0 {
			err = errors.Join(err, txn.SetEntry(pageEntry(f.fence, nil).WithMeta(removedPage).WithTTL(removalLife)))
		}
		for _, p := range f.pieces {
			err = errors.Join(err, txn.SetEntry(pageEntry(p.fence, p.records)))
		}
	}
	if err == nil {
		err = txn.CommitAt(e.version+1, nil)
	}
	if err != nil {
		return fmt.Errorf("committing pages: %w", err)
	}
	e.marks.Store(&m)
	if e.version++; e.version > keptVersions {
		e.discarded.Store(e.version - keptVersions)
		e.db.SetDiscardTs(e.version - keptVersions)
	}
	return nil
}

func pageEntry(fence []byte, records run) *badgerdb.Entry {
	return badgerdb.NewEntry(append([]byte{pagePrefix}, fence...), records)
}

// collect reclaims one file of the value log, if any is worth it.
func (e *engine) collect() error {
	if err := e.db.RunValueLogGC(collectRatio); err != nil && !errors.Is(err, badgerdb.ErrNoRewrite) {
		return fmt.Errorf("collecting the value log: %w", err)
	}
	return nil
}
