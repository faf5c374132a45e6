package archive

import (
	"context"
	"strings"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// dropper is one run of DropTrash. A path leads to a record only through the records of the removed
// directories above it, so those go last, and only if nothing that stays needs them.
type dropper struct {
	*pastReader
	choose func(*meta.Trashed) bool
	// directories has the keys of the chosen records of directories, by inode.
	directories map[uint64]meta.TrashKey
	// needed has the directories in which an unexpired record stays, or may.
	needed map[uint64]bool
	note   *dropNoter
}

// DropTrash drops for good the records at or beneath a path that choose accepts, and tells dropped of each. It is for operators.
// It spares the record of a directory beneath which another stays.
// With the root it also reaches the last contents of a file that was removed while it was open.
func DropTrash(ctx context.Context, c *client.Client, path string, o Observer, choose func(*meta.Trashed) bool, dropped func(*meta.Trashed)) error {
	if !c.IsOperator() {
		return meta.NotPermitted
	}
	d := &dropper{newPastReader(ctx, c.Bulk()), choose, map[uint64]meta.TrashKey{}, map[uint64]bool{}, newDropNoter(c, o)}
	defer d.note.finish(ctx)
	d.withExpired, d.keepsToListings = true, true
	count := func(t *meta.Trashed) {
		o.Add(0)
		dropped(t)
	}
	err := d.bulk.DropTrash(ctx, func(drop func(*meta.Trashed) error) error { return d.dropFiles(ctx, path, o, drop) }, count)
	if err != nil {
		return err
	}
	return d.bulk.DropTrash(ctx, d.dropDirectories, count)
}

func (d *dropper) dropFiles(ctx context.Context, path string, o Observer, drop func(*meta.Trashed) error) error {
	named, err := d.top(ctx, path, o)
	if err != nil {
		return err
	}
	top := pastOf(named).live
	if top != nil && top.Inode == meta.Root {
		return d.bulk.EachTrashed(ctx, func(t *meta.Trashed) error { return d.consider(ctx, t, drop) })
	}
	err = d.dropBeneath(ctx, named, o, drop)
	if err != nil || top == nil || top.Type != meta.TypeDirectory || top.Parent != meta.Root {
		return err
	}
	// A record that no path leads to still names its volume, and takes room there.
	d.lostCells = []int{meta.CellOf(top.Inode)}
	choose := d.choose
	d.choose = func(t *meta.Trashed) bool { return t.Account == top.Inode && choose(t) }
	lost := madeUpDirectory(meta.Place{Directory: meta.Root, Name: lostAndFound}, lostAndFoundInode, 0)
	lost.in = new(generation)
	return d.dropBeneath(ctx, &walk.Entry{Name: "/" + lostAndFound, Note: &past{records: []trashed{lost}}}, o, drop)
}

func (d *dropper) dropBeneath(ctx context.Context, top *walk.Entry, o Observer, drop func(*meta.Trashed) error) error {
	each := func(e *walk.Entry) error {
		return d.each(ctx, pastOf(e), func(t trashed) error {
			if t.isMadeUp {
				return nil
			}
			return d.consider(ctx, t.Trashed, drop)
		})
	}
	return d.walkAll(ctx, top, each, func(dir *walk.Entry, err error) error {
		for _, t := range pastOf(dir).records {
			d.needed[t.Directory] = true
		}
		return fail(ctx, o, dir, err)
	})
}

func (d *dropper) consider(ctx context.Context, t *meta.Trashed, drop func(*meta.Trashed) error) error {
	switch {
	case !d.choose(t):
		expired, err := d.hasExpired(t)
		if !expired {
			d.needed[t.Directory] = true
		}
		return err
	case t.Attr.Type == meta.TypeDirectory:
		key := t.TrashKey
		key.Name = strings.Clone(key.Name) // or it would keep its whole page
		d.directories[t.Attr.Inode] = key
		return nil
	}
	if (trashed{Trashed: t}).isRemoval() {
		d.note.choose(ctx, t)
	}
	return drop(t)
}

func (d *dropper) dropDirectories(drop func(*meta.Trashed) error) error {
	for inode := range d.needed {
		d.spare(inode)
	}
	for inode, key := range d.directories {
		err := drop(&meta.Trashed{TrashKey: key, Attr: meta.Attr{Inode: inode, Type: meta.TypeDirectory}})
		if err != nil {
			return err
		}
	}
	return nil
}

// spare keeps the records of a directory and of those above it.
func (d *dropper) spare(inode uint64) {
	for key, isChosen := d.directories[inode]; isChosen; key, isChosen = d.directories[inode] {
		delete(d.directories, inode)
		inode = key.Directory
	}
}
