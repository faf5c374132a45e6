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

	"ledgerline/internal/record"
	"ledgerline/internal/variant"
)

// Badger holds three kinds of key: pagePrefix and a fence, whose value is a run;
// spills; and marksKey, whose value is the format's version and the marks.
const (
	pagePrefix    = 'p'
	marksKey      = "m"
	formatVersion = 2
	marksBytes    = 1 + 4*8
)

const (
	// keptVersions is how many commits a reader may fall behind without a retry.
	keptVersions = 16

	// A key is removed by an empty value that expires, not by a deletion.
	// Collecting the value log can copy an old version of a key into the
	// memtable, and it would come back to life if a compaction dropped the
	// deletion before the two met.
	removedKey  = 1
	removalLife = 10 * time.Minute

	// collectRatio is the share of garbage at which a value-log file is rewritten.
	collectRatio = 0.5
)

type marks struct {
	oldest, newest uint64
	spilled        versions // of the sweep that raised oldest
}

// engine is the pages in Badger. Every commit is atomic, synced, and has the
// next version. Commits are made one at a time.
type engine struct {
	db        *badgerdb.DB
	log       valueLog
	version   uint64
	spills    []uint64      // the versions of those that exist, ascending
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
	e := &engine{db: db, log: valueLog{dir: options.Dir}, version: db.MaxVersion()}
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
	word := func(i int) uint64 { return binary.BigEndian.Uint64(value[1+8*i:]) }
	e.marks.Store(&marks{word(0), word(1), versions{word(2), word(3)}})
	return nil
}

// each yields the keys with a prefix that have not been removed, ascending.
func (e *engine) each(prefix byte, yield func(*badgerdb.Item)) {
	txn := e.db.NewTransactionAt(math.MaxUint64, false)
	defer txn.Discard()
	keys := txn.NewIterator(badgerdb.IteratorOptions{Prefix: []byte{prefix}})
	defer keys.Close()
	for keys.Rewind(); keys.Valid(); keys.Next() {
		if item := keys.Item(); item.UserMeta() != removedKey {
			yield(item)
		}
	}
}

func (e *engine) pages(yield func(fence []byte, a address)) {
	e.each(pagePrefix, func(item *badgerdb.Item) { yield(item.Key()[1:], addressOf(item)) })
}

func (e *engine) get(dst, key []byte, version uint64) ([]byte, error) {
	txn := e.db.NewTransactionAt(version, false)
	defer txn.Discard()
	item, err := txn.Get(key)
	if err != nil {
		return dst, err
	}
	if dst, err = item.ValueCopy(dst); err == nil && len(dst) == 0 { // Badger's answer to a bad checksum
		err = errors.New("the value is unreadable")
	}
	return dst, err
}

// addressAt asks Badger where a page was at a version.
func (e *engine) addressAt(fence []byte, version uint64) address {
	txn := e.db.NewTransactionAt(version, false)
	defer txn.Discard()
	item, err := txn.Get(pageKey(fence))
	if err != nil {
		return 0
	}
	return addressOf(item)
}

// read has Badger fill in the records of p, as they were at a version.
func (e *engine) read(p *page, version uint64) (err error) {
	p.buffer, err = e.get(p.buffer[:0], pageKey(p.fence), version)
	if p.records = p.buffer; err == nil || errors.Is(err, badgerdb.ErrKeyNotFound) && isPermanent(p.fence) {
		return nil
	}
	return asCorrupt(fmt.Errorf("page %q: %w", p.fence, err))
}

// keeps reports whether a read at version that has just ended can be trusted.
func (e *engine) keeps(version uint64) bool { return version >= e.discarded.Load() }

// commit writes folds and a spill together with the marks, and gives the folds'
// pieces their addresses.
func (e *engine) commit(folds []fold, spill record.Batch, m marks) error {
	txn := e.db.NewTransactionAt(e.version, true)
	defer txn.Discard()
	value := encoder{formatVersion}.be64(m.oldest).be64(m.newest).be64(m.spilled.first).be64(m.spilled.end)
	err := errors.Join(txn.Set([]byte(marksKey), value), e.updateSpills(txn, spill, m.spilled.first))
	for _, f := range folds {
		if len(f.pieces) == 0 {
			err = errors.Join(err, txn.SetEntry(removal(pageKey(f.fence))))
		}
		for _, p := range f.pieces {
			err = errors.Join(err, txn.Set(pageKey(p.fence), p.records))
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
	for _, f := range folds {
		for i := range f.pieces {
			f.pieces[i].address = e.addressAt(f.pieces[i].fence, e.version)
		}
	}
	return nil
}

func pageKey(fence []byte) []byte { return append([]byte{pagePrefix}, fence...) }

func removal(key []byte) *badgerdb.Entry {
	return badgerdb.NewEntry(key, nil).WithMeta(removedKey).WithTTL(removalLife)
}

func (e *engine) close() error {
	e.log.closeIf(func(*os.File) bool { return true })
	return e.db.Close()
}

// collect reclaims one file of the value log, if any is worth it.
func (e *engine) collect() error {
	if err := e.db.RunValueLogGC(collectRatio); err != nil && !errors.Is(err, badgerdb.ErrNoRewrite) {
		return fmt.Errorf("collecting the value log: %w", err)
	}
	e.log.closeIf(isRemoved)
	return nil
}
