package store

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/core/record"
)

func TestAStoreInUseGivesBackTheRoomOfWhatIsDeleted(t *testing.T) {
	const records, kept = 12_000, 1000
	options := roomyOptions(t)
	tree, clock := openTimed(t, options, &folder{dir: options.Dir, writer: options.Writer})
	var history []record.Batch
	apply := func(changes record.Batch) {
		history = append(history, changes)
		clock.pass(lapTime / 8)
		check(t, tree.Apply(uint64(len(history)), changes))
		rest(tree)
	}
	fileBytes := func() int64 {
		info, err := os.Stat(filepath.Join(options.Dir, leavesName))
		check(t, err)
		return info.Size()
	}
	// Those that are kept lie at the end of the file, and so does the spool of their changes.
	random := rand.New(rand.NewPCG(1, 1))
	idle := func(laps int) {
		for range 8 * laps {
			var changes record.Batch
			first, _, _ := ascending(records-1-random.IntN(kept), 1).Next()
			changes.Put(append(first.Key, '+'), nil)
			apply(changes)
		}
	}
	apply(ascending(0, records-kept))
	apply(ascending(records-kept, kept))
	idle(2)
	full := fileBytes()
	var deletions record.Batch
	for change := range history[0].All() {
		deletions.Delete(change.Key)
	}
	apply(deletions)
	idle(6)
	if left := fileBytes(); left > full/4 {
		t.Errorf("with a twelfth of its records, the file has %d of %d bytes", left, full)
	}
	check(t, tree.Flush())
	survivor, err := Open(options)
	check(t, err)
	if !bytes.Equal(everything(t, survivor), after(history...)) {
		t.Error("the records differ")
	}
	check(t, survivor.disk.close())
	check(t, survivor.leaves.Close())
	check(t, tree.Close())
}
