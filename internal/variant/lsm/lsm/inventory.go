package lsm

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
)

// CheckFiles fails with ErrCorrupt if the manifest, or a table that it names, is no longer as Open needs it.
// It costs a read of the manifest, and a stat of each table.
//
// A table has its file for as long as it is named. So one that was named both before
// and after the look at it must be whole, and no merge can cause an alarm.
func (t *Tree) CheckFiles() error {
	manifests := t.manifests.Load()
	err := CheckContents(t.pathOf(manifestName), *manifests...)
	// A save that came meanwhile puts a manifest of its own, and checks that.
	if err != nil && t.manifests.Load() == manifests {
		return err
	}
	return t.checkTables(*t.named.Load(), t.isNamed)
}

// CheckContents fails with ErrCorrupt unless a small file holds one of some contents.
func CheckContents(path string, allowed ...[]byte) error {
	found, err := os.ReadFile(path)
	if err == nil && !slices.ContainsFunc(allowed, func(contents []byte) bool { return bytes.Equal(contents, found) }) {
		return damage("%s is not as it was written", path)
	}
	return MissingIsDamage(err)
}

func (t *Tree) isNamed(wanted *table) bool {
	return slices.ContainsFunc(*t.named.Load(), func(r *run) bool { return slices.Contains(r.tables, wanted) })
}

// checkTables fails if a table of some runs has lost its file, and is still needed once that is known.
func (t *Tree) checkTables(runs []*run, isNeeded func(*table) bool) error {
	for _, r := range runs {
		for _, table := range r.tables {
			err := t.checkTable(table)
			if err != nil && isNeeded(table) {
				return MissingIsDamage(err)
			}
		}
	}
	return nil
}

// checkTable judges a file that somebody has touched as Open would, since a faithful copy or a new time is no damage.
func (t *Tree) checkTable(table *table) error {
	path := t.pathOf(tableName(table.number))
	found, err := os.Stat(path)
	if err != nil {
		return err
	}
	if found.Size() < table.bytes()+int64(table.trailerPages)*pageBytes {
		return damage("%s has been shortened", path)
	}
	sound := *table.lastSound.Load()
	if os.SameFile(found, sound) && found.ModTime().Equal(sound.ModTime()) {
		return nil
	}
	// Whoever made a copy may not have synced it.
	err = errors.Join(table.rereadTrailer(path), t.disk.Sync(path, t.pathOf("")))
	if err == nil {
		table.lastSound.Store(&found)
	}
	return err
}

// rereadTrailer goes by the path, since the table's open file may no longer be the one there.
func (t *table) rereadTrailer(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	trailer := make([]byte, int(t.trailerPages)*pageBytes)
	filled, err := file.ReadAt(trailer, t.bytes())
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	return t.checkTrailer(trailer[:filled], path)
}

// MissingIsDamage turns the error of a store's own file that does not exist into ErrCorrupt, and returns any other as it is.
func MissingIsDamage(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return damage("%v", err)
	}
	return err
}
