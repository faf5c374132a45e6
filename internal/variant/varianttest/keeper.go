package varianttest

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
	"ledgerline/internal/variant/model"
)

// checkpoint is the changes of the rounds up to one.
type checkpoint struct {
	number    uint64
	changes   record.Batch
	round     uint64
	leaseTime uint64
}

// keeper owns a variant's store, and checks it against the model's. Methods
// that return an error may run on another goroutine than the test's.
type keeper struct {
	t       testing.TB
	variant Variant
	dir     string
	store   variant.Store // nil while closed
	mirror  variant.Store
	kept    []checkpoint // applied, and not yet passed by the oldest mark
	last    checkpoint   // the latest applied

	oldest, newest uint64 // the highest marks seen
}

func newKeeper(t testing.TB, v Variant) *keeper {
	k := &keeper{t: t, variant: v, dir: t.TempDir(), mirror: model.New()}
	k.open()
	t.Cleanup(k.close)
	return k
}

func (k *keeper) must(what string, err error) {
	k.t.Helper()
	must(k.t, k.variant.Name+": "+what, err)
}

func (k *keeper) open() {
	store, err := k.variant.Open(variant.Options{Dir: k.dir, MemoryBytes: testMemoryBytes})
	k.must("Open", err)
	k.store = store
	k.must("after Open", k.checkMarks())
}

func (k *keeper) close() {
	if store := k.store; store != nil {
		k.store = nil
		k.must("Close", store.Close())
	}
}

func (k *keeper) checkMarks() error {
	oldest, newest := k.store.Marks()
	if oldest < k.oldest || newest < k.newest || oldest > newest || newest > k.last.number {
		return fmt.Errorf("marks went from %d and %d to %d and %d, with checkpoint %d the last applied",
			k.oldest, k.newest, oldest, newest, k.last.number)
	}
	k.oldest, k.newest = oldest, newest
	for len(k.kept) > 0 && k.kept[0].number <= oldest {
		k.kept = k.kept[1:]
	}
	return nil
}

func (k *keeper) apply(c checkpoint) error {
	k.kept, k.last = append(k.kept, c), c
	return errors.Join(k.mirror.Apply(c.number, c.changes), k.store.Apply(c.number, c.changes), k.checkMarks())
}

func (k *keeper) flush() {
	k.must("Flush", errors.Join(k.store.Flush(), k.checkMarks()))
	if k.oldest != k.last.number {
		k.t.Fatalf("%s: marks are %d and %d after Flush of checkpoint %d", k.variant.Name, k.oldest, k.newest, k.last.number)
	}
}

// reopen closes the store without flushing it, and recovers as the host does.
func (k *keeper) reopen() {
	k.close()
	k.open()
	for _, c := range k.kept {
		k.must("Apply, again after Open", k.store.Apply(c.number, c.changes))
	}
}

// checkScan compares at most limit records from start to end with the model's.
func (k *keeper) checkScan(start, end []byte, limit int) error {
	want, _ := scan(k.mirror, start, end, limit)
	got, err := scan(k.store, start, end, limit)
	if err = errors.Join(err, got.Check()); err == nil && !bytes.Equal(got, want) {
		err = errors.New("records differ:\n" + describeBatches(got, want))
	}
	if err != nil {
		return fmt.Errorf("scan from %q to %q at checkpoint %d: %w", start, end, k.last.number, err)
	}
	return nil
}

const noLimit = -1

func (k *keeper) checkAll(when string) {
	k.t.Helper()
	k.must(when, k.checkScan(nil, nil, noLimit))
}

func scan(store variant.Store, start, end []byte, limit int) (records record.Batch, err error) {
	err = store.Scan(start, end, func(key, value []byte) bool {
		records.Put(key, value)
		limit--
		return limit != 0
	})
	return records, err
}
