package gateway

import (
	"context"

	"ledgerline/internal/core/forward"
	"ledgerline/meta"
)

// voucherShares divides a full list of vouchers among the volumes' owners. A nil one displaces none.
type voucherShares struct {
	// owners has the uid behind each voucher that a sweep knows, and gone those whose volumes it did not find.
	owners map[string]uint32
	gone   map[string]bool
}

// sharesOf lists the root to find whose the vouchers are. It returns nil while there is room for more.
func (g *gateway) sharesOf(ctx context.Context, vouchers []string) (*voucherShares, error) {
	if len(vouchers) < forward.MaxVouchers {
		return nil, nil
	}
	s := &voucherShares{owners: map[string]uint32{}, gone: map[string]bool{}}
	for _, voucher := range vouchers {
		s.gone[voucher] = true
	}
	err := g.listRoot(ctx, func(entries []meta.Entry) {
		for _, entry := range entries {
			voucher := g.voucherOf(entry)
			if s.gone[voucher] {
				delete(s.gone, voucher)
				s.owners[voucher] = entry.Attr.UID
			}
		}
	})
	return s, err
}

// displace puts a user's voucher in the place of one whose volume is gone, or else of one whose owner has most.
// That owner keeps as many as the user then has, so nobody can push out those of a user with fewer.
func (s *voucherShares) displace(vouchers []string, voucher string, uid uint32) error {
	if s == nil {
		return errNoRoomForVouchers
	}
	place := s.weakest(vouchers, uid)
	if place < 0 {
		return errNoRoomForVouchers
	}
	vouchers[place] = voucher
	s.owners[voucher] = uid
	return nil
}

// weakest returns the place that a user may take, or -1.
func (s *voucherShares) weakest(vouchers []string, uid uint32) int {
	counts := map[uint32]int{}
	var place, most int
	for i, voucher := range vouchers {
		if s.gone[voucher] {
			return i
		}
		owner, known := s.owners[voucher]
		if !known {
			continue // another gateway has just recorded it
		}
		counts[owner]++
		if counts[owner] > most {
			place = i
			most = counts[owner]
		}
	}
	if most <= counts[uid]+1 {
		return -1
	}
	return place
}
