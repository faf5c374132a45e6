package gateway

import (
	"strings"
	"testing"
)

func TestAVoucherDisplacesOnlyOneOfAUserWhoHasMore(t *testing.T) {
	// A voucher's letter is its owner. The volumes of x are gone, and those of y are newer than the sweep.
	for _, test := range []struct{ full, added, want string }{
		{"a1 a2 a3 b1", "c1", "a1 a2 c1 b1"},
		{"a1 a2 a3 b1", "b2", "a1 a2 b2 b1"},
		{"a1 a2 a3 b1", "a4", "a1 a2 a3 b1"},
		{"a1 a2 b1 c1", "b2", "a1 a2 b1 c1"},
		{"a1 b1 y1 y2", "c1", "a1 b1 y1 y2"},
		{"a1 a2 a3 x1", "c1", "a1 a2 a3 c1"},
	} {
		vouchers := strings.Fields(test.full)
		shares := &voucherShares{owners: map[string]uint32{}, gone: map[string]bool{"x1": true}}
		for _, voucher := range vouchers {
			if voucher < "x" {
				shares.owners[voucher] = uint32(voucher[0])
			}
		}
		err := shares.displace(vouchers, test.added, uint32(test.added[0]))
		got := strings.Join(vouchers, " ")
		if got != test.want || (err != nil) != (got == test.full) {
			t.Errorf("%s and %s became %s (%v); want %s", test.full, test.added, got, err, test.want)
		}
	}
}
