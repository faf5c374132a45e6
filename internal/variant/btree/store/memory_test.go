package store

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"weak"

	"ledgerline/internal/core/record"
)

// ascending puts so many large records, from a number on.
func ascending(first, count int) (batch record.Batch) {
	for i := range count {
		batch.Put(fmt.Appendf(nil, "e%08d", first+i), make([]byte, 4000))
	}
	return batch
}

func TestABranchThatHasSplitIsNotKept(t *testing.T) {
	options := optionsFor(t, t.TempDir())
	tree, _ := openTimed(t, options, &folder{dir: options.Dir, writer: carelessWriter{}})
	defer tree.Close()
	seen := map[weak.Pointer[branch]]bool{}
	for i := range 20 {
		for b := range tree.level.Load().all() {
			seen[weak.Make(b)] = true
		}
		check(t, tree.Apply(uint64(i+1), ascending(100*i, 100)))
		rest(tree)
	}
	runtime.GC()
	var gone int
	for pointer := range seen {
		if b := pointer.Value(); b == nil {
			gone++
		} else if b.hasLeft {
			t.Errorf("a branch that has left keeps %d bytes", b.contents.Load().buffer.memory())
		}
	}
	if gone == 0 {
		t.Error("no branch has gone")
	}
}

func TestAGraftDoesNotKeepItsWholeBatch(t *testing.T) {
	tree := &Tree{now: new(clock).now, wheel: newWheel(0)}
	tree.level.Store(newLevel([]*branch{newBranch(nil, contents{})}))
	batch := ascending(0, 1000)
	whole := weak.Make(&batch[0])
	tree.graft(tree.level.Load().branchAt(nil), below(batch, []byte("e00000100")), 0)
	runtime.GC()
	if whole.Value() != nil {
		t.Errorf("a buffer that counts as %d bytes keeps ten times as much", tree.bufferedBytes)
	}
	runtime.KeepAlive(tree)
}

func TestTheSmallPiecesOfAResyncSeldomSampleTheBranches(t *testing.T) {
	const pieces = 2000
	options := roomyOptions(t)
	tree, _ := openTimed(t, options, &folder{dir: options.Dir, writer: carelessWriter{}})
	defer tree.Close()
	for i := range pieces {
		check(t, tree.Load(ascending(i, 1)))
	}
	if tree.plans > pieces/10 {
		t.Errorf("%d pieces took %d samples", pieces, tree.plans)
	}
}

// Writers that run side by side make each batch begin a little before the end of the last.
func TestAscendingBatchesThatOverlapDoNotPileUpBehindADrain(t *testing.T) {
	const each, batches = 500, 8
	options := roomyOptions(t)
	disk := &stalledDisk{disk: &folder{dir: options.Dir, writer: options.Writer}, entered: make(chan struct{}), released: make(chan struct{})}
	tree, _ := openTimed(t, options, disk)
	disk.isArmed.Store(true)
	for i := range batches {
		check(t, tree.Apply(uint64(i+1), ascending(i*(each-10), each)))
	}
	for b := range tree.level.Load().all() {
		if bytes := len(b.contents.Load().buffer.log); bytes > 2*each*4000 {
			t.Errorf("one buffer has %d bytes", bytes)
		}
	}
	close(disk.released)
	if !bytes.Equal(everything(t, tree), ascending(0, batches*(each-10)+10)) {
		t.Error("the records differ")
	}
	check(t, tree.Close())
}
