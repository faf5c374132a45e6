package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

// keepOne commits a checkpoint of one record.
func keepOne(tree *Tree, checkpoint uint64) error {
	var batch record.Batch
	batch.Put(keyOf(int(checkpoint)), []byte("value"))
	return errors.Join(tree.Apply(checkpoint, batch), tree.Flush())
}

// committedTree has freed blocks, so its next commit does not lengthen the leaves.
func committedTree(t *testing.T) (tree *Tree, dir string) {
	dir = t.TempDir()
	tree, err := Open(optionsFor(t, dir))
	check(t, err)
	t.Cleanup(func() { _ = tree.Close() }) // It fails again for a harm that the test has done.
	for checkpoint := range uint64(3) {
		tree.isClosing.Store(checkpoint == 2)
		check(t, keepOne(tree, checkpoint+1))
	}
	tree.isClosing.Store(false)
	return tree, dir
}

func TestAnOldCopyThatIsWrittenOverAFileIsNoticed(t *testing.T) {
	for _, name := range []string{rootName, leavesName} {
		tree, dir := committedTree(t)
		old, err := os.ReadFile(filepath.Join(dir, name))
		check(t, err)
		check(t, keepOne(tree, 4))
		check(t, os.WriteFile(filepath.Join(dir, name), old, 0o600))
		err = tree.Apply(5, nil)
		if !errors.Is(err, variant.ErrCorrupt) {
			t.Errorf("with an old copy of %q, Apply gives %v", name, err)
		}
	}
}

func TestAWriteDoesNotHideThatTheLeavesWereShortened(t *testing.T) {
	tree, dir := committedTree(t)
	var batch record.Batch
	batch.Put(keyOf(0), make([]byte, 8*blockBytes))
	check(t, tree.Apply(4, batch))
	check(t, os.Truncate(filepath.Join(dir, leavesName), 0))
	_ = tree.Flush() // A commit in the background would tell nobody.
	err := tree.Apply(5, nil)
	if !errors.Is(err, variant.ErrCorrupt) {
		t.Errorf("Apply gives %v", err)
	}
}

func TestNewTimesModesAndLinksHarmNoFile(t *testing.T) {
	tree, dir := committedTree(t)
	for _, name := range []string{rootName, leavesName} {
		path := filepath.Join(dir, name)
		check(t, errors.Join(os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)), os.Chmod(path, 0o640), os.Link(path, path+".link")))
	}
	check(t, keepOne(tree, 4))
}
