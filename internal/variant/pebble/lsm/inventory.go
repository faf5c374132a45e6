package lsm

import (
	"errors"
	"io/fs"
	"os"
	"slices"
)

// CheckFiles fails with ErrCorrupt if the manifest or a table has been deleted. It costs one listing of the folder.
//
// A table has its file from before the tree takes it until after the tree drops it. So only a
// table that the tree had both before and after the listing must be in it, and no merge can cause an alarm.
func (t *Tree) CheckFiles() error {
	unseen := t.tableNames()
	// A listing may miss the manifest while it is replaced, but a look by name cannot.
	_, err := os.Stat(t.pathOf(manifestName))
	if err != nil {
		return MissingIsDamage(err)
	}
	files, err := os.ReadDir(t.pathOf(""))
	if err != nil {
		return MissingIsDamage(err)
	}
	for _, file := range files {
		delete(unseen, file.Name())
	}
	for name, missing := range unseen {
		if slices.ContainsFunc(t.current.Load().stored(), func(r *run) bool { return slices.Contains(r.tables, missing) }) {
			return damage("%s has been deleted", t.pathOf(name))
		}
	}
	return nil
}

func (t *Tree) tableNames() map[string]*table {
	named := map[string]*table{}
	for _, r := range t.current.Load().stored() {
		for _, table := range r.tables {
			named[tableName(table.number)] = table
		}
	}
	return named
}

// MissingIsDamage turns the error of a store's own file that does not exist into ErrCorrupt, and returns any other as it is.
func MissingIsDamage(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return damage("%v", err)
	}
	return err
}
