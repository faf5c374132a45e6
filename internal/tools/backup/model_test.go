package backup

import (
	"math"
	"sync"
	"sync/atomic"
	"testing"

	"ledgerline/internal/core/backup/format"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/tools/backup/spill"
	"ledgerline/internal/variant/model"
	"ledgerline/internal/variant/varianttest"
)

// checkedStore is the model's store, whose tree is checked at some of its checkpoints.
type checkedStore struct {
	*model.Store
	t       *testing.T
	checked *atomic.Int64
	// due counts down the changed bytes until the next check, which keeps the checks' cost in step with the run's.
	due int
}

func (s *checkedStore) Apply(checkpoint uint64, changes record.Batch) error {
	err := s.Store.Apply(checkpoint, changes)
	s.due -= len(changes)
	if err != nil || s.due >= 0 {
		return err
	}
	job := Job{Scratch: spill.Scratch{Dir: s.t.TempDir()}, Progress: func(Progress) {}}
	tree := job.newTree(format.Cell{LeaseMillis: math.MaxUint64})
	defer tree.close()
	tree.live = true
	s.due = 0
	s.Scan(nil, nil, func(key, value []byte) bool {
		s.due += len(key) + len(value)
		return !isCopied(key[0]) || tree.add(key, value) == nil
	})
	report, err := tree.check(s.t.Context())
	if report.Problems > 0 {
		s.t.Errorf("checkpoint %d: %q", checkpoint, report.Listed)
	}
	s.checked.Add(1)
	return err
}

// A false alarm would stop the import of a sound backup.
func TestStatesThatTheRulesMakeAreSound(t *testing.T) {
	var stores sync.Map
	var checked atomic.Int64
	t.Cleanup(func() { t.Logf("%d states were checked", checked.Load()) })
	varianttest.Compare(t, varianttest.Variant{Name: "checked", Open: func(options variant.Options) (variant.Store, error) {
		store, _ := stores.LoadOrStore(options.Dir, &checkedStore{Store: model.New(), t: t, checked: &checked})
		return store.(*checkedStore), nil
	}})
}
