package archive

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// This file keeps a copy from taking in what it makes itself, which would have no end.

var (
	errOwnCopy  = errors.New("it is the target of this very copy, as a mount shows, and is left out")
	errOwnStore = errors.New("it is the archive's own content store, and is left out")
)

// isOnFUSE is true of all that the archive's mount shows, and of bind mounts of that. It is also true in doubt.
func isOnFUSE(file *os.File) bool {
	var system unix.Statfs_t
	err := unix.Fstatfs(int(file.Fd()), &system)
	return err != nil || system.Type == unix.FUSE_SUPER_MAGIC
}

// showsDirectory reports whether a local directory is one of the archive. A mount shows the archive's own inode numbers,
// but so may another archive's. So its ctime must also lie between those that the cell gives just before and after.
func showsDirectory(ctx context.Context, bulk *client.Bulk, local *os.File, inode uint64) (bool, error) {
	stat := meta.Request{Op: meta.OpStat, At: inode, Flags: meta.Heavy}
	before, err := bulk.Do(ctx, new(stat))
	if err != nil {
		return false, unlessGone(err)
	}
	shown, err := statOpen(local)
	if err != nil {
		return false, err
	}
	after, err := bulk.Do(ctx, new(stat))
	if err != nil {
		return false, unlessGone(err)
	}
	return shown.Inode == inode && before.Attr.Ctime <= shown.Ctime && shown.Ctime <= after.Attr.Ctime, nil
}

// checkNotOwn fails for a local directory that the run itself fills: the store, or the copy of a directory above it.
func (p *putter) checkNotOwn(e *placing, local *os.File) error {
	opened, err := statOpen(local)
	if err != nil {
		return err
	}
	if p.storeFolder != nil && isSameInode(p.storeFolder, &opened) {
		return errOwnStore
	}
	if !isOnFUSE(local) {
		return nil
	}
	for dir := e.in; dir.above != nil; dir = dir.above {
		<-dir.ready
		if dir.attr == nil || dir.attr.Inode != opened.Inode {
			continue
		}
		isOwn, err := showsDirectory(p.ctx, p.bulk, local, opened.Inode)
		if isOwn {
			return errOwnCopy
		}
		return err
	}
	return nil
}

// folderAt returns nil for an address that is no local path.
func folderAt(address string) *meta.Attr {
	var stat unix.Stat_t
	err := unix.Stat(address, &stat)
	if err != nil {
		return nil
	}
	return new(localAttr(&stat))
}

// skipOwnCopy keeps the walk out of the directory that the run is filling.
func (g *getter) skipOwnCopy(ctx context.Context, page *walk.Page) (err error) {
	for _, e := range page.Entries {
		if e.IsDir() && e.Attr.Inode == g.mountedTopInode {
			e.Skip, err = showsDirectory(ctx, g.bulk, g.mountedTop, e.Attr.Inode)
			return e.About(err)
		}
	}
	return nil
}

// noteTop comes before each pass of the walk, with the top of the copy or nil.
func (g *getter) noteTop(top *os.File) error {
	g.mountedTop, g.mountedTopInode = nil, 0
	if top == nil || !isOnFUSE(top) {
		return nil
	}
	opened, err := statOpen(top)
	g.mountedTop, g.mountedTopInode = top, opened.Inode
	return err
}
