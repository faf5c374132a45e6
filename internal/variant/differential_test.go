package variant_test

import (
	"testing"

	"ledgerline/internal/variant/badger"
	"ledgerline/internal/variant/bolt"
	"ledgerline/internal/variant/pebble"
	"ledgerline/internal/variant/sqlite"
	"ledgerline/internal/variant/varianttest"
)

// TestDifferential gives the same rounds to every variant and to the model.
func TestDifferential(t *testing.T) {
	varianttest.Compare(t,
		varianttest.Variant{Name: "badger", Open: badger.Open},
		varianttest.Variant{Name: "bolt", Open: bolt.Open},
		varianttest.Variant{Name: "pebble", Open: pebble.Open},
		varianttest.Variant{Name: "sqlite", Open: sqlite.Open})
}
