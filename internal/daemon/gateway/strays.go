package gateway

import (
	"context"
	"log/slog"
	"slices"

	"ledgerline/internal/core/forward"
	"ledgerline/meta"
)

// Once a cell has lost writes, a stray looks like an entry whose forward was lost. So gateways record the
// strays that they meet while no forward is missing, in the same form as vouchers, and no mending leads to those.
const straysXattr = "trusted.ledgerline.strays"

// noteStrays records some entries as strays, or as none. Each is given by what its voucher would be.
func (g *gateway) noteStrays(ctx context.Context, isStray map[string]bool) error {
	if len(isStray) == 0 {
		return nil
	}
	return g.editList(ctx, straysXattr, func(strays []string) []string {
		strays = slices.DeleteFunc(strays, func(entry string) bool {
			stray, isJudged := isStray[entry]
			return isJudged && !stray
		})
		for entry, stray := range isStray {
			if stray && len(strays) < forward.MaxVouchers && !slices.Contains(strays, entry) {
				strays = append(strays, entry)
			}
		}
		return strays
	})
}

// dropForgedVouchers takes away those of strays. Older gateways let a user write one while the root lacked its sticky bit.
func (g *gateway) dropForgedVouchers(ctx context.Context) error {
	_, vouchers, err := g.readVouchers(ctx)
	if err != nil {
		return err
	}
	var vouched []meta.Entry
	err = g.listRoot(ctx, func(entries []meta.Entry) {
		vouched = append(vouched, slices.DeleteFunc(entries, func(e meta.Entry) bool { return !slices.Contains(vouchers, g.voucherOf(e)) })...)
	})
	if err != nil {
		return err
	}
	roots := &otherRoots{gateway: g, byCell: map[int]*otherRoot{}}
	defer roots.close()
	var doubt error
	forged := map[string]bool{}
	for _, entry := range vouched {
		isStray, err := roots.isStray(ctx, entry)
		if err != nil {
			doubt = err
		} else if isStray {
			slog.Warn("a stray has a voucher, and loses it: run `ledgerline fsck`", "name", entry.Name)
			forged[g.voucherOf(entry)] = true
		}
	}
	err = g.editList(ctx, meta.HomesXattr, func(vouchers []string) []string {
		return slices.DeleteFunc(vouchers, func(voucher string) bool { return forged[voucher] })
	})
	if err != nil {
		return err
	}
	return doubt
}
