package gateway

import (
	"context"
	"log/slog"
	"slices"

	"ledgerline/meta"
)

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
	err = g.editVouchers(ctx, func(vouchers []string) []string {
		return slices.DeleteFunc(vouchers, func(voucher string) bool { return forged[voucher] })
	})
	if err != nil {
		return err
	}
	return doubt
}
