package lsm

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/layout"
)

// The manifest is a checksum, the seed, the mark, and each stored run's floor and tables. It is replaced whole.
// It names only tables that are synced, and a table is removed only once a manifest without it is synced.
const (
	manifestName = "manifest"
	draftName    = "manifest.new"
)

// HasManifest reports whether a tree was ever begun in a folder.
func HasManifest(folder string) bool {
	_, err := os.Stat(filepath.Join(folder, manifestName))
	return err == nil
}

// save makes the present stored runs durable, with their mark.
func (t *Tree) save() error {
	t.saving.Lock()
	defer t.saving.Unlock()
	t.mu.Lock()
	runs := t.current.Load().stored()
	mark := t.flushed
	t.mu.Unlock()

	t.named.Store(new(slices.Concat(*t.named.Load(), runs)))
	// A table may have been deleted before it was named, and the last manifest is then still sound.
	// No merge removes one of these meanwhile, since it would have to save first.
	err := t.checkTables(runs, func(*table) bool { return true })
	if err != nil {
		return err
	}
	out := make(layout.Writer, 4).Uint(t.seed).Uint(mark)
	for _, r := range runs {
		out = out.Bytes(r.floor).Uint(uint64(len(r.tables)))
		for _, table := range r.tables {
			if table.awaitSync != nil {
				err = errors.Join(err, table.awaitSync())
			}
			out = out.Uint(table.number).Uint(uint64(table.dataPages)).Uint(uint64(table.trailerPages)).Uint(uint64(table.seal))
		}
	}
	if err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(out, checksum(0, 0, out[4:]))
	t.manifests.Store(new(append(slices.Clone(*t.manifests.Load()), out)))
	err = t.putManifest(out)
	if errors.Is(err, variant.ErrCorrupt) {
		// Somebody harmed it on its way, and the last one is gone.
		err = t.putManifest(out)
	}
	if err != nil {
		return err
	}
	// The copy lets go of the runs in memory, which share an array with these.
	t.named.Store(new(slices.Clone(runs)))
	t.synced.Store(mark)
	return nil
}

func (t *Tree) putManifest(contents []byte) error {
	// The first sync of the folder is for the names of new tables.
	err := errors.Join(t.disk.PutFile(t.pathOf(draftName), contents), t.disk.Sync(t.pathOf("")))
	if err != nil {
		return err
	}
	err = errors.Join(os.Rename(t.pathOf(draftName), t.pathOf(manifestName)), t.disk.Sync(t.pathOf("")))
	if err != nil {
		return err
	}
	t.manifests.Store(&[][]byte{contents})
	return CheckContents(t.pathOf(manifestName), contents)
}

// restore opens the tables that the manifest names, and removes those that a crash or Close cut short.
func (t *Tree) restore() error {
	err := os.MkdirAll(t.pathOf(""), 0o700)
	if err != nil {
		return err
	}
	files, err := os.ReadDir(t.pathOf(""))
	if err != nil {
		return err
	}
	files = slices.DeleteFunc(files, func(file fs.DirEntry) bool { return filepath.Ext(file.Name()) != tableSuffix })
	manifest, err := os.ReadFile(t.pathOf(manifestName))
	switch {
	case errors.Is(err, fs.ErrNotExist) && len(files) == 0:
		return t.found()
	case errors.Is(err, fs.ErrNotExist):
		return damage("%v", err)
	case err != nil:
		return err
	case len(manifest) < 4 || !isIntact(0, 0, manifest):
		return damage("%s fails its checksum", t.pathOf(manifestName))
	}
	// The last process may have been killed between renaming the manifest and syncing that.
	err = t.disk.Sync(t.pathOf(""))
	if err != nil {
		return err
	}
	t.manifests.Store(&[][]byte{manifest})
	named, err := t.openRuns(layout.Reader{Rest: manifest[4:]})
	for _, file := range files {
		if err == nil && !named[file.Name()] {
			err = t.disk.writer.InTurn(func() error { return os.Remove(t.pathOf(file.Name())) })
		}
	}
	return err
}

// found begins a new tree.
func (t *Tree) found() error {
	var seed [8]byte
	rand.Read(seed[:])
	t.seed = binary.LittleEndian.Uint64(seed[:])
	return errors.Join(t.save(), t.disk.Sync(t.disk.dir))
}

func (t *Tree) openRuns(in layout.Reader) (named map[string]bool, err error) {
	t.seed = in.Uint()
	t.flushed = in.Uint()
	t.applied = t.flushed
	t.synced.Store(t.flushed)
	named = map[string]bool{}
	v := t.current.Load()
	for len(in.Rest) > 0 && err == nil {
		floor := in.Bytes()
		listed := make([]entry, in.Uint())
		for i := range listed {
			listed[i] = entry{in.Uint(), uint32(in.Uint()), uint32(in.Uint()), uint32(in.Uint())}
			named[tableName(listed[i].number)] = true
			t.lastNumber.Store(max(t.lastNumber.Load(), listed[i].number))
		}
		var tables []*table
		tables, err = t.openTables(listed)
		v.runs = append(v.runs, newRuns(tables, floor, false)...)
	}
	return named, err
}

// openTables keeps the disk busy with many trailers at once. It returns the tables that it has opened even after an error.
func (t *Tree) openTables(listed []entry) ([]*table, error) {
	const atOnce = 16
	tables := make([]*table, len(listed))
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i := range listed {
		group.Go(func() (err error) {
			tables[i], err = t.openTable(listed[i])
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(tables, func(opened *table) bool { return opened == nil }), err
}
