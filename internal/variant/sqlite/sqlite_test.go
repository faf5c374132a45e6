package sqlite_test

import (
	"testing"

	"ledgerline/internal/variant/sqlite"
	"ledgerline/internal/variant/varianttest"
)

func BenchmarkVariant(b *testing.B) { varianttest.Benchmark(b, sqlite.Open) }

func TestConformance(t *testing.T) {
	t.Parallel()
	varianttest.Run(t, sqlite.Open)
}
