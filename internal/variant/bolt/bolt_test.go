package bolt

import (
	"testing"
	"time"

	"ledgerline/internal/variant"
	"ledgerline/internal/variant/varianttest"
)

func TestConformance(t *testing.T) {
	varianttest.Run(t, func(options variant.Options) (variant.Store, error) {
		s, err := Open(options)
		return hintingStore{s}, err
	})
}

// hintingStore starts machines that prefetch two rounds in three once more, at
// the addresses where they are applied, so that their writes meet hints.
type hintingStore struct{ variant.Store }

func (s hintingStore) Start(leaseTime uint64, now time.Duration) (variant.Machine, error) {
	m, err := s.Store.Start(leaseTime, now)
	return hintingMachine{m}, err
}

type hintingMachine struct{ variant.Machine }

func (m hintingMachine) Apply(round *variant.Round, results *variant.Results) error {
	if round.Number%3 != 0 {
		m.Prefetch(round.Writes)
	}
	return m.Machine.Apply(round, results)
}

func BenchmarkVariant(b *testing.B) { varianttest.Benchmark(b, Open) }
