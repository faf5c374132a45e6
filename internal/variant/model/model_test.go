package model_test

import (
	"testing"

	"ledgerline/internal/variant"
	"ledgerline/internal/variant/model"
	"ledgerline/internal/variant/varianttest"
	"ledgerline/meta"
)

// reopening gives the model a disk: a folder that is opened again has the
// store that it had before.
func reopening() variant.Open {
	stores := map[string]variant.Store{}
	return func(options variant.Options) (variant.Store, error) {
		if stores[options.Dir] == nil {
			stores[options.Dir] = model.New()
		}
		return stores[options.Dir], nil
	}
}

// The cases and the timer rules check the model itself. The comparisons check
// that a machine started from a store carries on like one that never stopped.
func TestConformance(t *testing.T) { varianttest.RunThrough(t, reopening(), meta.Rules2) }

func BenchmarkModel(b *testing.B) { varianttest.Benchmark(b, model.Open) }
