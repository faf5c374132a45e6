package bolt

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/bbolt"
)

const (
	manifestName  = "manifest.db"
	formatVersion = 2
)

var (
	manifestBucket = []byte("manifest")
	manifestKey    = []byte("current")
)

// A manifest says which files make up the store, and which checkpoint they
// hold. It is replaced in one transaction, after those files are synced, so the
// store has one mark and a power cut cannot tear it.
type manifest struct {
	mark uint64
	live []uint64   // the files of the one run of the live tables
	runs [][]uint64 // the files of each run of the namespace, newest first
}

func fileNumbers(files []*file) (numbers []uint64) {
	for _, f := range files {
		numbers = append(numbers, f.number)
	}
	return numbers
}

func (m *manifest) files() []uint64 { return append(slices.Concat(m.runs...), m.live...) }

func (m *manifest) write(db *bbolt.DB) error {
	value := appendUints(nil, formatVersion, m.mark)
	for _, files := range append([][]uint64{m.live}, m.runs...) {
		value = appendUints(appendUints(value, uint64(len(files))), files...)
	}
	return db.Update(func(tx *bbolt.Tx) error {
		bucket, err := tx.CreateBucketIfNotExists(manifestBucket)
		if err != nil {
			return err
		}
		return bucket.Put(manifestKey, withChecksum(value))
	})
}

func (m *manifest) read(tx *bbolt.Tx) error {
	value, ok := checked(tx.Bucket(manifestBucket).Get(manifestKey))
	if !ok {
		return corrupt("the manifest is damaged")
	}
	d := decoder{data: value}
	version := d.uint()
	if version != formatVersion {
		return foreign("the manifest has version %d, not %d", version, formatVersion)
	}
	m.mark = d.uint()
	var lists [][]uint64
	for d.more() {
		files := make([]uint64, d.uint())
		for i := range files {
			files[i] = d.uint()
		}
		lists = append(lists, files)
	}
	m.live, m.runs = lists[0], lists[1:]
	return nil
}

// openManifest reads the manifest in dir, which it creates if the store is new.
func openManifest(dir string, isNew bool) (db *bbolt.DB, m manifest, err error) {
	path := filepath.Join(dir, manifestName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && isNew {
		if err := createManifest(path); err != nil {
			return nil, m, err
		}
	}
	// Without NoFreelistSync, bbolt writes a list of free pages into a file that
	// has none as it opens it, before we know that the file is ours.
	db, err = openDatabase(path, bbolt.Options{NoFreelistSync: true})
	if err != nil {
		return nil, m, err
	}
	db.NoFreelistSync = false
	if err = guarded(func() error { return db.View(m.read) }); err != nil {
		return nil, m, errors.Join(err, db.Close())
	}
	return db, m, nil
}

// unnamed returns those of some files that are not part of the store.
func (m *manifest) unnamed(numbers []uint64) []uint64 {
	named := m.files()
	return slices.DeleteFunc(slices.Clone(numbers), func(number uint64) bool { return slices.Contains(named, number) })
}

// listFiles returns the numbers of the files of runs in dir.
func listFiles(dir string) (numbers []uint64, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		digits, isRun := strings.CutSuffix(entry.Name(), fileSuffix)
		if number, err := strconv.ParseUint(digits, 10, 64); isRun && err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// createManifest makes an empty manifest appear whole or not at all.
func createManifest(path string) error {
	draft := path + ".new"
	if err := os.RemoveAll(draft); err != nil {
		return err
	}
	db, err := bbolt.Open(draft, 0o600, &bbolt.Options{Timeout: lockTimeout})
	if err != nil {
		return err
	}
	if err := errors.Join(new(manifest).write(db), db.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft, path); err != nil {
		return err
	}
	return syncPath(filepath.Dir(path))
}
