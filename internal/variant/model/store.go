// Package model is the reference model of spec/SPEC.md: the plainest program
// that computes it, with a file for each part of the text. It keeps everything
// in memory and uses no clock, randomness or map order, so that tests and the
// simulator can replay it. It never serves in a cell.
package model

import (
	"time"

	"github.com/tidwall/btree"

	"ledgerline/internal/core/record"
	"ledgerline/internal/core/variant"
)

// Open returns an empty store. It ignores the options, and touches no file.
func Open(variant.Options) (variant.Store, error) { return New(), nil }

// New returns an empty store. Whatever it is given counts as synced at once,
// and it stays usable after Close.
func New() *Store { return new(Store) }

// Store implements variant.Store.
type Store struct {
	records    btree.Map[string, string]
	checkpoint uint64
}

func (s *Store) Marks() (oldest, newest uint64) { return s.checkpoint, s.checkpoint }

func (s *Store) Apply(checkpoint uint64, changes record.Batch) error {
	s.checkpoint = checkpoint
	return s.Load(changes)
}

func (s *Store) Load(records record.Batch) error {
	for change := range records.All() {
		if change.Deleted {
			s.records.Delete(string(change.Key))
		} else {
			s.records.Set(string(change.Key), string(change.Value))
		}
	}
	return nil
}

func (s *Store) Scan(start, end []byte, yield func(key, value []byte) bool) error {
	s.records.Ascend(string(start), func(key, value string) bool {
		return (end == nil || key < string(end)) && yield([]byte(key), []byte(value))
	})
	return nil
}

// Start gives the machine a copy-on-write copy of the records. It never looks
// at the store again.
func (s *Store) Start(leaseTime uint64, now time.Duration) (variant.Machine, error) {
	return s.NewMachine(leaseTime, now), nil
}

// NewMachine is Start, for callers that want the model's further methods.
func (s *Store) NewMachine(leaseTime uint64, now time.Duration) *Machine {
	m := &Machine{state: newState(s.records.Copy()), timers: newTimers(), appliedAt: now, purgedAt: now}
	m.leaseTime = leaseTime
	for _, table := range []byte{cacheTable, leaseTable, sessionTable} {
		for k, value := range m.scan(key(table)) {
			m.timers.arm(timerOf(k, value))
		}
	}
	return m
}

func (s *Store) Flush() error { return nil }

func (s *Store) Close() error { return nil }
