package variant_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/variant"
	"ledgerline/internal/variant/btree"
	"ledgerline/internal/variant/isam"
	"ledgerline/internal/variant/lsm"
	"ledgerline/internal/variant/pagelog"
	"ledgerline/meta"
)

// noticeWithin is the number of checkpoints that Store.Apply allows.
const noticeWithin = 4

func TestAStoreNoticesThatAFileOfItsWasDeleted(t *testing.T) {
	for name, open := range map[string]variant.Open{"pagelog": pagelog.Open, "btree": btree.Open, "lsm": lsm.Open, "isam": isam.Open} {
		t.Run(name, func(t *testing.T) {
			for victim, files := 0, 1; victim < files; victim++ {
				files = deleteUnderAStore(t, open, victim)
			}
		})
	}
}

func countRecords(store variant.Store) (count int, err error) {
	err = store.Scan(nil, nil, func(_, _ []byte) bool {
		count++
		return true
	})
	return count, err
}

// deleteUnderAStore returns how many files the store had. The store must report the loss, or open whole without that file.
func deleteUnderAStore(t *testing.T, open variant.Open, victim int) int {
	const checkpoints = 3
	dir := t.TempDir()
	store, err := openIn(open, dir)
	must(t, err)
	machine, err := store.Start(0, 0)
	must(t, err)
	for number := uint64(1); number <= checkpoints; number++ {
		var results variant.Results
		round := &variant.Round{Number: number, Rules: meta.NewestRules, WallTime: 1}
		for _, op := range []meta.Op{meta.OpMkdir, meta.OpCreate} {
			round.Writes = append(round.Writes, meta.Call{Caller: meta.Caller{Name: "root"}, Request: meta.Request{Op: op, Path: fmt.Sprint(op, number)}})
		}
		view, err := machine.Apply(round, nil, 0, &results)
		must(t, err)
		view.Release()
		must(t, store.Apply(number, results.Changes.Sorted()))
		must(t, store.Flush())
	}
	machine.Stop()
	want, err := countRecords(store)
	must(t, err)

	var files []string
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files = append(files, name)
		}
		return err
	}))
	victim %= len(files) // their number may differ from run to run
	must(t, os.RemoveAll(filepath.Join(dir, files[victim])))
	for later := uint64(1); later <= noticeWithin && err == nil; later++ {
		err = store.Apply(checkpoints+later, nil)
	}
	_ = store.Close() // it may fail for the same loss
	if errors.Is(err, variant.ErrCorrupt) {
		return len(files)
	}
	must(t, err)

	got := 0
	store, err = openIn(open, dir)
	if err == nil {
		defer store.Close()
		got, err = countRecords(store)
	}
	if err != nil || got != want {
		t.Errorf("it went on without %s, and then opened with %d of %d records: %v", files[victim], got, want, err)
	}
	return len(files)
}
