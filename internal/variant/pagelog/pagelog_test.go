package pagelog

import (
	"testing"

	"ledgerline/internal/lab/gate"
	"ledgerline/internal/variant/varianttest"
)

func TestConformance(t *testing.T) { varianttest.Run(t, Open) }

func BenchmarkGate(b *testing.B) { gate.Run(b, Open) }
