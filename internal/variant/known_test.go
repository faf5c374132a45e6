//go:build known

package variant_test

import (
	"testing"

	"ledgerline/internal/variant/pebble"
)

func TestOneDamagedByteMakesNoPebbleStoreForeign(t *testing.T) {
	expectNeverForeign(t, pebble.Open)
}
