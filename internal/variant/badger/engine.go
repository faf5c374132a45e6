package badger

import (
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

// Badger holds two kinds of key: runPrefix and a fence, whose value is a run, and
// marksKey, whose value is the format's version and the marks.
const (
	runPrefix     = 'p'
	marksKey      = "m"
	formatVersion = 3
	marksBytes    = 1 + 2*8
)

const (
	// A key is removed by an empty value that expires, not by a deletion.
	// Collecting the value log can copy an old version of a key into the
	// memtable, and it would come back to life if a compaction dropped the
	// deletion before the two met.
	removedKey  = 1
	removalLife = 2 * time.Minute

	// logFileBytes is small, since freeing much at once stalls the whole disk.
	logFileBytes = 8 << 20
	// memtableBytes limits a commit to about 38 KiB of keys, and 400 of them.
	memtableBytes = 256 << 10
	// Badger learns of garbage only when it compacts a memtable, which our few keys
	// would fill once in half a gigabyte. So a long filler key is deleted now and then.
	fillerBytes      = 8 << 10
	fillerEveryBytes = 1 << 20
	// collectRatio is the share of garbage at which a file of the log is rewritten.
	collectRatio = 0.55
)

type marks struct{ oldest, newest uint64 }

// engine is one Badger database of runs, by their chapters' fences. Every commit
// is atomic and synced. One goroutine at a time may use it, except for marks.
type engine struct {
	db       *badgerdb.DB
	log      valueLog
	version  uint64
	unfilled int // the bytes of values since the last filler
	marks    atomic.Pointer[marks]
}

func engineOptions(dir string) badgerdb.Options {
	// Every run is longer than the marks, and so goes to the value log.
	return badgerdb.DefaultOptions(dir).
		WithLogger(nil).WithMetricsEnabled(false).WithDetectConflicts(false).WithSyncWrites(true).
		WithChecksumVerificationMode(badgeroptions.OnTableRead).
		WithCompression(badgeroptions.None).WithBlockCacheSize(0).WithBlockSize(1 << 10).
		WithValueThreshold(marksBytes + 1).WithValueLogFileSize(logFileBytes).
		WithMemTableSize(memtableBytes).WithBaseLevelSize(64 << 20).
		WithNumLevelZeroTables(1).WithNumCompactors(2)
}

func openEngine(dir string) (*engine, error) {
	if err := prepareFolder(dir); err != nil {
		return nil, err
	}
	db, err := badgerdb.OpenManaged(engineOptions(dir))
	if err != nil {
		return nil, asCorrupt(err)
	}
	e := &engine{db: db, log: valueLog{dir: dir, files: map[uint32]*os.File{}}, version: db.MaxVersion()}
	if err := e.readMarks(); err != nil {
		return nil, errors.Join(asCorrupt(err), db.Close())
	}
	return e, nil
}

// prepareFolder makes the folder, or clears what a crash leaves in it while Badger
// creates or deletes a log. Badger would refuse to open it.
func prepareFolder(dir string) error {
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return makeFolder(dir)
	}
	for _, file := range files {
		if kind := filepath.Ext(file.Name()); err != nil || kind != ".mem" && kind != ".vlog" {
			continue
		}
		var info fs.FileInfo
		if info, err = file.Info(); err == nil && info.Size() == 0 {
			err = os.Remove(filepath.Join(dir, file.Name()))
		}
	}
	return err
}

func makeFolder(dir string) error {
	parent, err := os.Open(filepath.Dir(dir))
	if err != nil {
		return err
	}
	return errors.Join(os.Mkdir(dir, 0o700), parent.Sync(), parent.Close())
}

// asCorrupt blames the files for an error, unless the system refused a call or
// they are in another format.
func asCorrupt(err error) error {
	if errors.Is(err, variant.ErrForeignFormat) {
		return err
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", variant.ErrCorrupt, err)
}

// latest returns a transaction that sees every commit.
func (e *engine) latest() *badgerdb.Txn { return e.db.NewTransactionAt(math.MaxUint64, false) }

func (e *engine) readMarks() error {
	if e.marks.Store(&marks{}); e.version == 0 {
		return nil
	}
	txn := e.latest()
	defer txn.Discard()
	item, err := txn.Get([]byte(marksKey))
	if err != nil {
		return fmt.Errorf("reading the marks: %w", err)
	}
	return item.Value(func(value []byte) error {
		// Badger's checksums have passed, so another version is not damage.
		if len(value) > 0 && value[0] != formatVersion {
			return fmt.Errorf("%w: the marks are of format %d", variant.ErrForeignFormat, value[0])
		}
		if len(value) != marksBytes {
			return fmt.Errorf("the marks %x are not of format %d", value, formatVersion)
		}
		d := decoder(value[1:])
		e.marks.Store(&marks{d.be64(), d.be64()})
		return nil
	})
}

// runs reads the summaries of all the runs, by fence.
func (e *engine) runs() (map[string]run, error) {
	txn, runs := e.latest(), map[string]run{}
	defer txn.Discard()
	keys := txn.NewIterator(badgerdb.IteratorOptions{Prefix: []byte{runPrefix}})
	defer keys.Close()
	for keys.Rewind(); keys.Valid(); keys.Next() {
		item := keys.Item()
		if item.UserMeta() == removedKey {
			continue
		}
		end, err := e.log.endOf(item)
		if err == nil {
			runs[string(item.Key()[1:])], err = readRun(end)
		}
		if err != nil {
			return nil, err
		}
	}
	return runs, nil
}

// endOf returns where the value of a fence now ends.
func (e *engine) endOf(fence []byte) (address, error) {
	txn := e.latest()
	defer txn.Discard()
	item, err := txn.Get(runKey(fence))
	if err != nil {
		return address{}, asCorrupt(fmt.Errorf("run %q: %w", fence, err))
	}
	return e.log.endOf(item)
}

// write puts a run, or removes one if its value is nil.
type write struct {
	fence, value []byte
	run          *run // is given its address
}

// commit makes writes durable together with the marks.
func (e *engine) commit(writes []write, m marks) error {
	txn := e.db.NewTransactionAt(e.version, true)
	defer txn.Discard()
	err := txn.Set([]byte(marksKey), encoder{formatVersion}.be64(m.oldest).be64(m.newest))
	for _, w := range writes {
		entry := badgerdb.NewEntry(runKey(w.fence), w.value)
		if w.value == nil {
			entry.WithMeta(removedKey).WithTTL(removalLife)
		}
		err, e.unfilled = errors.Join(err, txn.SetEntry(entry)), e.unfilled+len(w.value)
	}
	if e.unfilled >= fillerEveryBytes {
		err, e.unfilled = errors.Join(err, txn.Delete(make([]byte, fillerBytes))), 0
	}
	if err == nil {
		err = txn.CommitAt(e.version+1, nil)
	}
	if err != nil {
		return fmt.Errorf("committing runs: %w", err)
	}
	e.version++
	e.marks.Store(&m)
	e.db.SetDiscardTs(e.version)
	e.log.releaseMappings(e.db)
	for _, w := range writes {
		if w.value != nil {
			end, err := e.endOf(w.fence)
			if err != nil {
				return err
			}
			w.run.address = end.plus(-len(w.value))
		}
	}
	return nil
}

func runKey(fence []byte) []byte { return append([]byte{runPrefix}, fence...) }

// collect has Badger copy what is live out of one file of its log, if any is worth
// it. The file is deleted only once vacate has turned the readers away from it,
// since Badger waits for open iterators.
func (e *engine) collect(vacate func(*os.File) error) error {
	txn := e.latest()
	defer txn.Discard()
	defer txn.NewIterator(badgerdb.IteratorOptions{}).Close()
	if err := e.db.RunValueLogGC(collectRatio); errors.Is(err, badgerdb.ErrNoRewrite) {
		return nil
	} else if err != nil {
		return fmt.Errorf("collecting the value log: %w", err)
	}
	e.log.releaseMappings(e.db)
	return e.log.closeCondemned(e.db, vacate)
}

func (e *engine) close() error { return errors.Join(e.log.close(), e.db.Close()) }
