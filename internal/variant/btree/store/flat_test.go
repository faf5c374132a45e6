package store

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"

	"ledgerline/internal/core/record"
)

// flatChanges are in the spool of testdata/flat, whose leaves have everyKey(300).
func flatChanges() (batch record.Batch) {
	batch.Put(numbered(2), []byte("spooled"))
	batch.Delete(numbered(3))
	return batch
}

func TestAStoreInTheFlatFormatIsReadAndGoesOn(t *testing.T) {
	options := optionsFor(t, t.TempDir())
	check(t, os.CopyFS(options.Dir, os.DirFS("testdata/flat")))
	history := []record.Batch{everyKey(300), flatChanges()}
	random := rand.New(rand.NewPCG(1, 1))
	for _, count := range []int{1, 100, 1} {
		tree, err := Open(options)
		check(t, err)
		if oldestOf(tree) != uint64(len(history)) || !bytes.Equal(everything(t, tree), after(history...)) {
			t.Fatalf("checkpoint %d has the mark %d, or other records", len(history), oldestOf(tree))
		}
		history = append(history, scattered(random, 300, count))
		check(t, tree.Apply(uint64(len(history)), history[len(history)-1]))
		check(t, tree.Close())
	}
}
