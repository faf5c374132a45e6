// Package btree is the variant that keeps B+ trees behind a write buffer, and schedules writes by the
// directories that they touch. The store is its own:
// journal/variant-btree.md says why.
package btree

import (
	"errors"
	"runtime"
	"sync"
	"time"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/btree/rules"
	"ledgerline/internal/variant/btree/store"
)

// Open implements variant.Open.
func Open(options variant.Options) (variant.Store, error) {
	return openWith(options, rules.Config{
		Routes:   int(min(max(options.MemoryBytes>>15, 64), 1<<19)),
		Lanes:    min(runtime.GOMAXPROCS(0), 4),
		MinAhead: 256,
	})
}

func openWith(options variant.Options, config rules.Config) (variant.Store, error) {
	tree, err := store.Open(options)
	if err != nil {
		return nil, err
	}
	ledger, err := rules.ReadLedger(tree)
	if err != nil {
		return nil, errors.Join(err, tree.Close())
	}
	return &state{Tree: tree, config: config, ledger: ledger}, nil
}

// state implements variant.Store: it is the tree, and a ledger that is ready for a machine.
type state struct {
	*store.Tree
	config rules.Config

	// mu orders a machine's end with the store's methods.
	mu sync.Mutex
	// ledger is level with the tree. It is nil while a machine has it, and after a failure to read it again.
	ledger  *rules.Ledger
	failure error
}

func (s *state) Apply(checkpoint uint64, changes record.Batch) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Side by side, they nearly halve the time that the checkpoints take to apply again after a crash.
	absorbed := make(chan error)
	go func() { absorbed <- s.absorb(changes) }()
	err := s.Tree.Apply(checkpoint, changes)
	return errors.Join(<-absorbed, err)
}

func (s *state) Load(records record.Batch) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return errors.Join(s.absorb(records), s.Tree.Load(records))
}

func (s *state) absorb(changes record.Batch) error {
	if s.ledger == nil {
		return s.failure
	}
	return s.ledger.Absorb(changes)
}

func (s *state) Start(leaseTime uint64, now time.Duration) (variant.Machine, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ledger == nil {
		return nil, errors.Join(errors.New("btree: the store has no ledger to give to a machine"), s.failure)
	}
	m := rules.NewMachine(s.Tree, s.ledger, s.config, leaseTime, now)
	s.ledger = nil
	return &machine{m, s}, nil
}

type machine struct {
	*rules.Machine
	state *state
}

// Stop reads the ledger anew, since the machine's has run ahead of the store and may have been outvoted.
func (m *machine) Stop() {
	m.Machine.Stop()
	m.Machine = nil
	s := m.state
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ledger, s.failure = rules.ReadLedger(s.Tree)
}
