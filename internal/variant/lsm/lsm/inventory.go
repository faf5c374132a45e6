package lsm

import (
	"errors"
	"io/fs"
	"os"
	"slices"
)

// CheckFiles fails with ErrCorrupt if the manifest, or a table that it names, has been deleted. It costs one listing of the folder.
//
// A table has its file for as long as it is named. So one that was named both before
// and after the listing must be in it, and no merge can cause an alarm.
func (t *Tree) CheckFiles() error {
	// A listing may miss the manifest while it is replaced, but a look by name cannot.
	_, err := os.Stat(t.pathOf(manifestName))
	if err != nil {
		return MissingIsDamage(err)
	}
	return t.checkTables(*t.named.Load(), t.isNamed)
}

func (t *Tree) isNamed(wanted *table) bool {
	return slices.ContainsFunc(*t.named.Load(), func(r *run) bool { return slices.Contains(r.tables, wanted) })
}

// checkTables fails if a table of some runs has no file, and is still needed once that is known.
func (t *Tree) checkTables(runs []*run, isNeeded func(*table) bool) error {
	files, err := os.ReadDir(t.pathOf(""))
	if err != nil {
		return MissingIsDamage(err)
	}
	listed := make(map[string]bool, len(files))
	for _, file := range files {
		listed[file.Name()] = true
	}
	for _, r := range runs {
		for _, table := range r.tables {
			name := tableName(table.number)
			if !listed[name] && isNeeded(table) {
				return damage("%s has been deleted", t.pathOf(name))
			}
		}
	}
	return nil
}

// MissingIsDamage turns the error of a store's own file that does not exist into ErrCorrupt, and returns any other as it is.
func MissingIsDamage(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return damage("%v", err)
	}
	return err
}
