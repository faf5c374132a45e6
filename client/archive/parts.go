package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// A part is a deposit in a vault that its writer has not called whole (spec/SPEC.md §8). No listing shows that, so this file asks.

// ErrPart says that a file of a vault is not whole.
var ErrPart = errors.New("it is only a part of a deposit, which is under way or broke off")

// deposited is what a cell says of an entry's place in a vault.
type deposited struct {
	vault  meta.Vault
	isPart bool
}

// mayBePart is false for what has settled in a vault with a period, which is nearly all of one. No vault has hard links or is the root.
func mayBePart(a *meta.Attr) bool {
	return a.Type != meta.TypeDirectory && a.RetainMode == 0 && len(a.Holds) == 0 && a.Nlink == 1 && a.Parent != meta.Root
}

func depositOf(ctx context.Context, bulk *client.Bulk, e *walk.Entry) (deposited, error) {
	if e.Attr.Inode == meta.Root {
		return deposited{}, nil
	}
	usage, err := bulk.Do(ctx, e.Request(meta.OpUsage))
	if err != nil {
		return deposited{}, err
	}
	return deposited{usage.Vault, usage.More}, nil
}

// isOverdue reports whether a file would have settled by now, were it whole and closed.
func (d deposited) isOverdue(file *meta.Attr) bool {
	return time.Since(time.Unix(0, file.Ctime)).Milliseconds() >= int64(d.vault.SettleMillis)
}

// IsPart reports whether an entry is a deposit in a vault that its writer has not finished.
func IsPart(ctx context.Context, bulk *client.Bulk, e *walk.Entry) (bool, error) {
	if !mayBePart(&e.Attr) {
		return false, nil
	}
	d, err := depositOf(ctx, bulk, e)
	return d.isPart, unlessGone(err)
}

// mayHaveParts spares the entries of a page a request each, for one about their directory.
// If that fails it is true, so that each entry meets the failure itself.
func mayHaveParts(ctx context.Context, bulk *client.Bulk, page *walk.Page) bool {
	if !slices.ContainsFunc(page.Entries, func(e *walk.Entry) bool { return mayBePart(&e.Attr) }) {
		return false
	}
	d, err := depositOf(ctx, bulk, page.Dir)
	return err != nil || d.vault.Inode != 0
}

// refreshPart is IsPart for a caller who will use the entry's contents. Those that were listed may be a part of
// a file that has been finished since. So it looks again, and brings the entry up to date until the two agree.
func refreshPart(ctx context.Context, bulk *client.Bulk, e *walk.Entry) (d deposited, err error) {
	for range maxLooks {
		if !mayBePart(&e.Attr) {
			return deposited{}, nil
		}
		d, err = depositOf(ctx, bulk, e)
		if err != nil || d.vault.Inode == 0 {
			return d, err
		}
		now, err := bulk.Do(ctx, e.Request(meta.OpStat))
		if err != nil {
			return deposited{}, err
		}
		if hasSameContents(&now.Attr, &e.Attr) {
			return d, nil
		}
		e.Attr = now.Attr
	}
	return deposited{d.vault, true}, nil // only a writer keeps changing it
}
