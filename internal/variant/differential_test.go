package variant_test

import (
	"testing"

	"ledgerline/internal/variant/btree"
	"ledgerline/internal/variant/isam"
	"ledgerline/internal/variant/lsm"
	"ledgerline/internal/variant/pagelog"
	"ledgerline/internal/variant/varianttest"
)

// TestDifferential gives the same rounds to every variant and to the model.
func TestDifferential(t *testing.T) {
	varianttest.Compare(t,
		varianttest.Variant{Name: "pagelog", Open: pagelog.Open},
		varianttest.Variant{Name: "btree", Open: btree.Open},
		varianttest.Variant{Name: "lsm", Open: lsm.Open},
		varianttest.Variant{Name: "isam", Open: isam.Open})
}
