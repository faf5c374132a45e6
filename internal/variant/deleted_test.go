package variant_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/btree"
	"ledgerline/internal/variant/isam"
	"ledgerline/internal/variant/lsm"
	"ledgerline/internal/variant/pagelog"
	"ledgerline/meta"
)

// noticeWithin is the number of checkpoints that Store.Apply allows.
const noticeWithin = 4

// harms are what somebody else may do to a store's files, of which the first is the victim.
var harms = map[string]func(paths []string) error{
	"deleted":      func(paths []string) error { return os.RemoveAll(paths[0]) },
	"replaced":     func(paths []string) error { return replaceByCopies(paths[:1]) },
	"all replaced": replaceByCopies,
	"shortened": func(paths []string) error {
		info, err := os.Stat(paths[0])
		if err != nil {
			return err
		}
		return os.Truncate(paths[0], info.Size()/2)
	},
}

func replaceByCopies(paths []string) error {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err == nil {
			err = errors.Join(os.WriteFile(path+".twin", content, 0o600), os.Rename(path+".twin", path))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func TestAStoreNoticesThatAFileOfItsWasDeletedReplacedOrShortened(t *testing.T) {
	for name, open := range map[string]variant.Open{"pagelog": pagelog.Open, "btree": btree.Open, "lsm": lsm.Open, "isam": isam.Open} {
		for kind, harm := range harms {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				for victim, files := 0, 1; victim < files; victim++ {
					harmUnderAStore(t, open, harm, victim, true)
					files = harmUnderAStore(t, open, harm, victim, false)
				}
			})
		}
	}
}

func countRecords(store variant.Store) (count int, err error) {
	err = store.Scan(nil, nil, func(_, _ []byte) bool {
		count++
		return true
	})
	return count, err
}

// harmUnderAStore returns how many files the store had. The store must report the harm, or open with all that it has flushed.
func harmUnderAStore(t *testing.T, open variant.Open, harm func([]string) error, victim int, idle bool) int {
	const checkpoints = 3
	dir := t.TempDir()
	store, err := openIn(open, dir)
	must(t, err)
	machine, err := store.Start(0, 0)
	must(t, err)
	var changes []record.Batch
	for number := uint64(1); number <= checkpoints+noticeWithin; number++ {
		var results variant.Results
		round := &variant.Round{Number: number, Rules: meta.NewestRules, WallTime: 1}
		for _, op := range []meta.Op{meta.OpMkdir, meta.OpCreate} {
			round.Writes = append(round.Writes, meta.Call{Caller: meta.Caller{Name: "root"}, Request: meta.Request{Op: op, Path: fmt.Sprint(op, number)}})
		}
		view, err := machine.Apply(round, nil, 0, &results)
		must(t, err)
		view.Release()
		changes = append(changes, slices.Clone(results.Changes.Sorted()))
	}
	machine.Stop()
	keep := func(first, last uint64) (err error) {
		for number := first; number <= last && err == nil; number++ {
			if err = store.Apply(number, changes[number-1]); err == nil {
				err = store.Flush()
			}
		}
		return err
	}
	must(t, keep(1, checkpoints))
	want := len(slices.Collect(record.Merge(changes...).All()))

	var files []string
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files = append(files, filepath.Join(dir, name))
		}
		return err
	}))
	victim %= len(files)                                                                            // their number may differ from run to run
	if err = harm(slices.Concat(files[victim:], files[:victim])); !errors.Is(err, fs.ErrNotExist) { // the store may have been done with it
		must(t, err)
	}
	if idle {
		want = len(slices.Collect(record.Merge(changes[:checkpoints]...).All()))
		err = nil
		for later := uint64(1); later <= noticeWithin && err == nil; later++ {
			err = store.Apply(checkpoints+later, nil)
		}
	} else {
		err = keep(checkpoints+1, checkpoints+noticeWithin)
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
		t.Errorf("it went on after the harm to %s, and then opened with %d of %d records: %v", files[victim], got, want, err)
	}
	return len(files)
}
