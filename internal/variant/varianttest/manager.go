package varianttest

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/daemon/background"
	"ledgerline/internal/daemon/pagecache"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

// checkpoint is the changes of the rounds up to one.
type checkpoint struct {
	number    uint64
	changes   record.Batch
	round     uint64
	leaseTime uint64
	// rules is 0 for one that says nothing of them, as in an import.
	rules meta.Rules
}

// manager owns a variant's store, and checks it against the model's. Methods
// that return an error may run on another goroutine than the test's.
type manager struct {
	t       testing.TB
	variant Variant
	dir     string
	reader  *pagecache.Reader
	store   variant.Store // nil while closed
	mirror  variant.Store
	kept    []checkpoint // applied, and not yet passed by the oldest mark
	last    checkpoint   // the latest applied

	oldest, newest uint64 // the highest marks seen
}

func newManager(t testing.TB, v Variant) *manager {
	k := newClosedManager(t, v, t.TempDir())
	k.open()
	return k
}

func newClosedManager(t testing.TB, v Variant, dir string) *manager {
	k := &manager{t: t, variant: v, dir: dir, reader: pagecache.New(dir), mirror: model.New()}
	t.Cleanup(k.close)
	return k
}

// fill loads records into an empty store as an import does, in batches that come in no order.
func (k *manager) fill(records record.Batch, leaseTime uint64) {
	if len(records) == 0 {
		return
	}
	batchBytes := min(len(records)/7, 4<<20)
	batches := []record.Batch{nil}
	for change := range records.All() {
		if len(batches[len(batches)-1]) > batchBytes {
			batches = append(batches, nil)
		}
		batches[len(batches)-1].Add(change)
	}
	for _, i := range rand.New(rand.NewPCG(5, 5)).Perm(len(batches)) {
		k.must("Load", errors.Join(k.mirror.Load(batches[i]), k.store.Load(batches[i])))
	}
	k.must("Apply", k.apply(checkpoint{number: 1, leaseTime: leaseTime}))
	k.flush()
}

func (k *manager) must(what string, err error) {
	k.t.Helper()
	must(k.t, k.variant.Name+": "+what, err)
}

func (k *manager) open() {
	store, err := k.variant.Open(variant.Options{Dir: k.dir, MemoryBytes: testMemoryBytes, Reader: k.reader, Writer: background.Alone()})
	k.must("Open", err)
	k.store = store
	k.must("after Open", k.checkMarks())
}

func (k *manager) close() {
	store := k.store
	if store != nil {
		k.store = nil
		k.must("Close", store.Close())
	}
}

func (k *manager) checkMarks() error {
	oldest, newest := k.store.Marks()
	if oldest < k.oldest || newest < k.newest || oldest > newest || newest > k.last.number {
		return fmt.Errorf("marks went from %d and %d to %d and %d, with checkpoint %d the last applied",
			k.oldest, k.newest, oldest, newest, k.last.number)
	}
	k.oldest = oldest
	k.newest = newest
	for len(k.kept) > 0 && k.kept[0].number <= oldest {
		k.kept = k.kept[1:]
	}
	return nil
}

func (k *manager) apply(c checkpoint) error {
	k.kept = append(k.kept, c)
	k.last = c
	return errors.Join(k.mirror.Apply(c.number, c.changes), k.give(c), k.checkMarks())
}

// give tells the store a checkpoint's rules first, as the host does, so that each of its formats is tried.
func (k *manager) give(c checkpoint) error {
	converter, converts := k.store.(variant.Converter)
	if converts && c.rules != 0 {
		err := converter.Switched(c.rules)
		if err != nil {
			return err
		}
	}
	return k.store.Apply(c.number, c.changes)
}

func (k *manager) flush() {
	k.must("Flush", errors.Join(k.store.Flush(), k.checkMarks()))
	if k.oldest != k.last.number {
		k.t.Fatalf("%s: marks are %d and %d after Flush of checkpoint %d", k.variant.Name, k.oldest, k.newest, k.last.number)
	}
}

// reopen closes the store without flushing it, and recovers as the host does.
func (k *manager) reopen() {
	k.close()
	k.open()
	for _, c := range k.kept {
		k.must("Apply, again after Open", k.give(c))
	}
}

// checkScan compares at most limit records from start to end with the model's.
func (k *manager) checkScan(start, end []byte, limit int) error {
	want, _ := scan(k.mirror, start, end, limit)
	got, err := scan(k.store, start, end, limit)
	err = errors.Join(err, got.Check())
	if err == nil && !bytes.Equal(got, want) {
		err = errors.New("records differ:\n" + describeBatches(got, want))
	}
	if err != nil {
		return fmt.Errorf("scan from %q to %q at checkpoint %d: %w", start, end, k.last.number, err)
	}
	return nil
}

const noLimit = -1

func (k *manager) checkAll(when string) {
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
