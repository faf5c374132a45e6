package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

func appendRowOf(tables *Tables, checkpoint uint64) error {
	var batch record.Batch
	batch.Put([]byte("e1"), fmt.Append(nil, checkpoint))
	return tables.Append(checkpoint, batch)
}

func flushEach(t *testing.T, tables *Tables, first, last uint64) {
	for checkpoint := first; checkpoint <= last; checkpoint++ {
		check(t, appendRowOf(tables, checkpoint))
		check(t, tables.Flush())
	}
}

func expectCorrupt(t *testing.T, tables *Tables) {
	err := tables.Append(0, nil)
	if !errors.Is(err, variant.ErrCorrupt) {
		t.Errorf("Append gave %v", err)
	}
	_ = tables.Close() // it fails for the same reason
}

func TestAnOldCopyWrittenOverAFileIsNoticed(t *testing.T) {
	for _, name := range []string{catalogName, pagesName} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			tables, err := Open(options(t, dir), testSchema)
			check(t, err)
			// By then extents are reused, so that the file keeps its length.
			flushEach(t, tables, 1, 2*mostCopies)
			old, err := os.ReadFile(filepath.Join(dir, name))
			check(t, err)
			flushEach(t, tables, 2*mostCopies+1, 2*mostCopies+1)
			check(t, os.WriteFile(filepath.Join(dir, name), old, 0o600))
			expectCorrupt(t, tables)
		})
	}
}

func TestALaterWriteDoesNotHideThatThePagesWereShortened(t *testing.T) {
	dir := t.TempDir()
	tables, err := Open(options(t, dir), testSchema)
	check(t, err)
	flushEach(t, tables, 1, 1)
	check(t, appendRowOf(tables, 2))
	check(t, os.Truncate(filepath.Join(dir, pagesName), 0))
	_ = tables.Flush() // it may be the first to notice
	expectCorrupt(t, tables)
}

func TestTheStoresOwnWritesAreNotTakenForTampering(t *testing.T) {
	tables, err := Open(options(t, t.TempDir()), testSchema)
	check(t, err)
	stop := make(chan struct{})
	verdict := make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			select {
			case <-stop:
				verdict <- nil
				return
			default:
				err = tables.checkFiles()
			}
		}
		verdict <- err
	}()
	for i, batch := range history(20) {
		check(t, tables.Append(uint64(i+1), batch))
		check(t, tables.Flush())
	}
	close(stop)
	check(t, <-verdict)
	check(t, tables.Close())
}
