package isam

import (
	"testing"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/lab/gate"
	"ledgerline/internal/variant/varianttest"
	"ledgerline/meta"
)

// openSwitched lets the trash have several overflows. Before the switch it is stored as all other tables still are.
func openSwitched(options variant.Options) (variant.Store, error) {
	opened, err := Open(options)
	if err != nil {
		return nil, err
	}
	return opened, opened.(variant.Converter).Switched(meta.NewestRules)
}

func TestConformance(t *testing.T) { varianttest.Run(t, openSwitched) }

func BenchmarkGate(b *testing.B) { gate.Run(b, openSwitched) }
