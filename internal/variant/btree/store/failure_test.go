package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

var errLostWrite = errors.New("a write was lost")

// tellOnceDisk fails one write, and like the kernel, tells nobody but that write's caller.
type tellOnceDisk struct {
	folder
	// The next write after isArmed is set closes entered, and fails once released is closed.
	isArmed           atomic.Bool
	entered, released chan struct{}
	roots             atomic.Int64
}

func (d *tellOnceDisk) writeLeaves(blocks []byte, offset int64) error {
	if !d.isArmed.Swap(false) {
		return d.folder.writeLeaves(blocks, offset)
	}
	close(d.entered)
	<-d.released
	return errLostWrite
}

func (d *tellOnceDisk) replaceRoot(frames []byte) error {
	d.roots.Add(1)
	return d.folder.replaceRoot(frames)
}

// The failure that a drain hears may be that of the commit's blocks. So the commit must
// hear it too, even if the drain has not yet had the time to tell the tree.
func TestNoCommitOvertakesADrainThatHearsAFailure(t *testing.T) {
	options := optionsFor(t, t.TempDir())
	options.MemoryBytes = 1 << 30
	disk := &tellOnceDisk{folder: folder{dir: options.Dir, writer: options.Writer}, entered: make(chan struct{}), released: make(chan struct{})}
	tree, err := open(options, disk)
	check(t, err)
	// So little is buffered that the tree starts no drain of its own.
	var batch record.Batch
	batch.Put(keyOf(1), []byte("value"))
	check(t, tree.Apply(1, batch))
	check(t, tree.Flush())

	// No commit begins until the drain is in its write.
	tree.committing.Lock()
	roots := disk.roots.Load()
	check(t, tree.Apply(2, nil))
	disk.isArmed.Store(true)
	drained := make(chan error)
	go func() {
		_, err := tree.rewrite(slices.Collect(tree.level.Load().all())[0].contents.Load(), 0)
		drained <- err
	}()
	<-disk.entered
	tree.committing.Unlock()

	// The delay only gives a wrong commit its chance. A sound one fails however long it is.
	time.AfterFunc(300*time.Millisecond, func() { close(disk.released) })
	err = tree.Flush()
	if !errors.Is(err, errLostWrite) {
		t.Errorf("Flush gave %v, want the drain's failure", err)
	}
	err = <-drained
	if !errors.Is(err, errLostWrite) {
		t.Errorf("the drain gave %v, want its failure", err)
	}
	err = tree.Close()
	if !errors.Is(err, errLostWrite) {
		t.Errorf("Close gave %v, want the drain's failure", err)
	}
	if oldestOf(tree) != 1 || disk.roots.Load() != roots {
		t.Errorf("the mark went from 1 to %d, and %d roots were written", oldestOf(tree), disk.roots.Load()-roots)
	}
}

func TestALostFileStopsTheStore(t *testing.T) {
	for name, lose := range map[string]func(dir string) error{
		"the root":   func(dir string) error { return os.Remove(filepath.Join(dir, rootName)) },
		"the leaves": func(dir string) error { return os.Remove(filepath.Join(dir, leavesName)) },
		"the folder": os.RemoveAll,
		"other leaves": func(dir string) error {
			path := filepath.Join(dir, leavesName)
			return errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := optionsFor(t, t.TempDir())
			tree, err := Open(options)
			check(t, err)
			check(t, tree.Apply(1, nil))
			check(t, tree.Flush())
			check(t, lose(options.Dir))
			for _, err := range []error{tree.Apply(2, nil), tree.Flush(), tree.Close()} {
				if !errors.Is(err, variant.ErrCorrupt) {
					t.Errorf("got %v, want ErrCorrupt", err)
				}
			}
			if oldestOf(tree) != 1 {
				t.Errorf("the mark went from 1 to %d", oldestOf(tree))
			}
		})
	}
}
