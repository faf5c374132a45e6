package client

import (
	"context"
	"slices"
	"time"

	forwards "ledgerline/internal/core/forward"
	"ledgerline/meta"
)

// showsHome reports whether an entry of this cell's root can be believed though no forward was seen to lead to it.
// That is so if no other user can have put it there, or if one of the cell's gateways has vouched for it.
// It goes by the client's own user, since all for whom it acts share what it remembers.
func (c *cell) showsHome(ctx context.Context, name string, entry *meta.Attr) bool {
	if forwards.Is(entry) {
		return false
	}
	if forwards.IsClosed(entry, c.client.uid) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, max(time.Second, c.client.patience/4))
	defer cancel()
	root, err := attrOf(c.do(ctx, nil, &meta.Request{Op: meta.OpStat}))
	if err != nil {
		return false
	}
	if forwards.IsClosed(root, c.client.uid) {
		return true
	}
	const sticky = 0o1000 // which keeps all but a directory's owner from its attributes
	if root.UID != 0 || root.Mode&sticky == 0 {
		return false
	}
	list, err := valueOf(c.do(ctx, nil, &meta.Request{Op: meta.OpGetXattr, Name: meta.HomesXattr}))
	return err == nil && slices.Contains(forwards.Vouchers(list), forwards.Voucher(name, entry.Inode))
}
