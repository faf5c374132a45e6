package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ledgerline/client/walk"
	"ledgerline/meta"
)

// This file is for a directory that hold or retain is given without -r. Whoever locks one usually means its files.

var errNoOwnRetention = advised{fmt.Errorf("%w: a vault and the directories in it have no retention of their own; add -r to change that of the files beneath", meta.Invalid)}

// checkLeavesNoneFree fails if a lock on a directory alone would not cover some file that is beneath it now.
func (p *protector) checkLeavesNoneFree(dir *walk.Entry) error {
	w := walk.Whole{Walker: walk.Walker{Bulk: p.bulk, Ahead: readAhead}, Begin: func(*walk.Entry) error { return nil }, IgnoresPaths: true}
	w.Prepare = func(ctx context.Context, page *walk.Page) error {
		return page.Each(func(e *walk.Entry) error { return p.skipIfCovered(ctx, e) })
	}
	w.Visit = func(e *walk.Entry) error {
		if e.IsDir() || p.hasLock(&e.Attr) {
			return nil
		}
		return advised{fmt.Errorf("%w: a lock on this directory would leave its files free, such as %s; add -r to lock them too, or --directory-only",
			meta.IsDirectory, printable(e.Path()))}
	}
	w.Leave = func(e *walk.Entry, failure error) error {
		if failure == nil || errors.Is(failure, meta.NotFound) {
			return nil
		}
		return advised{fmt.Errorf("%w: %s cannot be listed, so its files may be left free; add -r to lock them too, or --directory-only", failure, printable(e.Path()))}
	}
	w.Changed = w.Leave
	err := p.skipIfCovered(p.ctx, dir)
	if err != nil || dir.Skip {
		return err
	}
	return w.Walk(p.ctx, dir)
}

// skipIfCovered passes over vaults, since a hold on any directory above covers their files. A retention does not.
func (p *protector) skipIfCovered(ctx context.Context, e *walk.Entry) (err error) {
	if e.IsDir() && p.request.Op == meta.OpHold {
		e.Skip, err = p.isInVault(ctx, e)
	}
	if isOutage(err) {
		return err
	}
	return nil // its listing meets any other error too
}

// mayLock is false where the cell is sure to refuse the caller.
func (p *protector) mayLock(dir *meta.Attr) bool {
	uid := p.User().UID
	return uid == 0 || p.request.Op == meta.OpRetain && uid == dir.UID
}

// hasLock reports whether a file has the run's hold, or at least its retention.
func (p *protector) hasLock(file *meta.Attr) bool {
	if p.request.Op == meta.OpHold {
		return slices.Contains(file.Holds, p.request.Name)
	}
	return file.RetainMode >= p.request.RetainMode && file.RetainUntil >= p.request.Until
}

// isInVault reports whether a directory's entries are in a vault.
func (p *protector) isInVault(ctx context.Context, dir *walk.Entry) (bool, error) {
	if dir.Attr.Inode == meta.Root {
		return false, nil
	}
	reply, err := p.bulk.Do(ctx, dir.Request(meta.OpUsage))
	return err == nil && reply.Vault.Inode != 0, err
}
