package gate

import (
	"testing"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/model"
)

// BenchmarkGate tries the gate itself. The model keeps its store in memory, so its figures mean nothing.
func BenchmarkGate(b *testing.B) {
	store := model.New()
	Run(b, func(variant.Options) (variant.Store, error) { return store, nil })
}
