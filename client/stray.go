package client

import (
	"context"
	"slices"
	"time"

	forwards "ledgerline/internal/core/forward"
	"ledgerline/meta"
)

// showsHome reports whether an entry of this cell's root can be believed though no forward was seen to lead to it.
// Every way begins in the first cell, so that has no strays. Elsewhere it takes a gateway's voucher: an entry's
// owner and mode show at most who made it, and anybody can make a stray by mistake.
func (c *cell) showsHome(ctx context.Context, name string, entry *meta.Attr) bool {
	if forwards.Is(entry) {
		return false
	}
	if c.index == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, max(time.Second, c.client.patience/4))
	defer cancel()
	voucher := forwards.Voucher(name, entry.Inode)
	list, err := valueOf(c.do(ctx, nil, &meta.Request{Op: meta.OpGetXattr, Name: meta.HomesXattr, Value: voucher}))
	return err == nil && slices.Contains(forwards.Vouchers(list), voucher)
}
