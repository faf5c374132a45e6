package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// Renames can push entries below meta.MaxSteps, where no request reaches them. The only way
// to them is to move a directory above them up again, so a recursive command does that.

// depthOf takes a directory for shallower than it is if its way cannot be read. Its tree's LOOP is then reported.
func (in *invocation) depthOf(dir *meta.Attr) int {
	if dir.Inode == meta.Root || dir.Parent == 0 {
		return 0
	}
	way, _ := in.Way(in.ctx, dir.Parent)
	return len(way) + 1
}

// hoist moves a directory whose entries lie too deep into the highest directory of the
// command's tree that takes it. It returns the new place, or nil if nothing was moved.
func hoist(ctx context.Context, bulk *client.Bulk, entry *walk.Entry) (*walk.Entry, error) {
	attr := &entry.Attr
	if !entry.IsDir() || attr.Size == 0 || entry.Depth < meta.MaxSteps {
		return nil, nil
	}
	var above []*walk.Entry
	for dir := entry.Parent; dir.Parent != nil && dir.Parent.Attr.Inode != meta.Root && !shields(&dir.Attr, attr); dir = dir.Parent {
		above = append(above, dir.Parent)
	}
	for _, dir := range slices.Backward(above) {
		to := dir.Child(fmt.Sprintf("too-deep-%d-%.8s", attr.Inode, rand.Text()), attr)
		_, err := bulk.Do(ctx, &meta.Request{
			Op: meta.OpRename, At: entry.Parent.Attr.Inode, Path: entry.Name, IfInode: attr.Inode, ToAt: dir.Attr.Inode, ToPath: to.Name, Flags: meta.NoReplace,
		})
		if isOutage(err) {
			return nil, entry.About(err)
		}
		if err == nil {
			return to, nil
		}
	}
	return nil, nil
}

// shields reports whether somebody may be kept from a directory only by one above it.
func shields(above, beneath *meta.Attr) bool {
	isOpen := above.Mode&0o055 == 0o055
	isAsPrivate := beneath.Mode&0o077 == 0 && beneath.UID == above.UID
	return !isOpen && !isAsPrivate
}
