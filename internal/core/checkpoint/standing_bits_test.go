package checkpoint

import (
	"testing"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/lab/simdisk"
)

func TestNoFlippedBitChangesOrHidesAStoresStanding(t *testing.T) {
	for want, text := range standingTexts {
		for bit := range 8 * len(text) {
			spoilt, folder := []byte(text), simdisk.New(1)
			spoilt[bit/8] ^= 1 << (bit % 8)
			err := disk.Replace(folder, standingFile, spoilt)
			if err != nil {
				t.Fatal(err)
			}
			got, isIntact, err := readStanding(folder)
			if got != want || isIntact || err != nil {
				t.Fatalf("%q reads as %+v, intact: %v (%v)", spoilt, got, isIntact, err)
			}
		}
	}
}
