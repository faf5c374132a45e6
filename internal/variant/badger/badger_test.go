package badger

import (
	"testing"

	"ledgerline/internal/variant/varianttest"
)

func TestVariant(t *testing.T) { varianttest.Run(t, Open) }

func BenchmarkVariant(b *testing.B) { varianttest.Benchmark(b, Open) }
