package variant_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/internal/variant/btree"
	"ledgerline/internal/variant/isam"
	"ledgerline/internal/variant/lsm"
	"ledgerline/internal/variant/pagelog"
	"ledgerline/meta"
)

// markerBytes is how far into a file a mark of its format is looked for.
const markerBytes = 32

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openIn(open variant.Open, dir string) (variant.Store, error) {
	return open(variant.Options{Dir: dir, MemoryBytes: 64 << 20, Reader: pagecache.New(dir), Writer: background.Alone()})
}

// smallStore returns the files of a store with one checkpoint, by their names.
func smallStore(t *testing.T, open variant.Open) map[string][]byte {
	dir := t.TempDir()
	store, err := openIn(open, dir)
	must(t, err)
	machine, err := store.Start(0, 0)
	must(t, err)
	var results variant.Results
	mkdir := meta.Call{Caller: meta.Caller{Name: "root"}, Request: meta.Request{Op: meta.OpMkdir, Path: "d"}}
	view, err := machine.Apply(&variant.Round{Number: 1, Rules: meta.NewestRules, WallTime: 1, Writes: []meta.Call{mkdir}}, nil, 0, &results)
	must(t, err)
	view.Release()
	machine.Stop()
	must(t, store.Apply(1, results.Changes.Sorted()))
	must(t, store.Flush())
	must(t, store.Close())

	files := map[string][]byte{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name], err = os.ReadFile(filepath.Join(dir, name))
		}
		return err
	}))
	return files
}

// expectNeverForeign damages the first bytes of each file, one at a time. An executor
// whose store is foreign waits for an operator, where one whose store is damaged is rebuilt.
func expectNeverForeign(t *testing.T, open variant.Open) {
	files := smallStore(t, open)
	must(t, openCopy(t, open, files))
	for victim, sound := range files {
		for at := range min(len(sound), markerBytes) {
			files[victim] = bytes.Clone(sound)
			files[victim][at] ^= 2
			err := openCopy(t, open, files)
			if err != nil && !errors.Is(err, variant.ErrCorrupt) {
				t.Errorf("with byte %d of %s damaged: %v", at, victim, err)
			}
		}
		files[victim] = sound
	}
}

func TestOneDamagedByteMakesNoLSMStoreForeign(t *testing.T) {
	expectNeverForeign(t, lsm.Open)
}

func TestOneDamagedByteMakesNoStoreForeign(t *testing.T) {
	for name, open := range map[string]variant.Open{"pagelog": pagelog.Open, "btree": btree.Open, "isam": isam.Open} {
		t.Run(name, func(t *testing.T) { expectNeverForeign(t, open) })
	}
}

func openCopy(t *testing.T, open variant.Open, files map[string][]byte) error {
	dir := t.TempDir()
	for name, data := range files {
		path := filepath.Join(dir, name)
		must(t, os.MkdirAll(filepath.Dir(path), 0o700))
		must(t, os.WriteFile(path, data, 0o600))
	}
	store, err := openIn(open, dir)
	if err != nil {
		return err
	}
	return store.Close()
}
