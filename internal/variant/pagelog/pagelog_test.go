package pagelog

import (
	"testing"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/lab/gate"
	"ledgerline/internal/variant/varianttest"
	"ledgerline/meta"
)

// openSwitched opens a store as a cell under the newest rules uses it. Package store tests the older format.
func openSwitched(options variant.Options) (variant.Store, error) {
	s, err := Open(options)
	if err != nil {
		return nil, err
	}
	return s, s.(variant.Converter).Switched(meta.NewestRules)
}

func TestConformance(t *testing.T) { varianttest.Run(t, openSwitched) }

func BenchmarkGate(b *testing.B) { gate.Run(b, openSwitched) }
