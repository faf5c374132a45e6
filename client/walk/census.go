package walk

import (
	"errors"
	"slices"

	"ledgerline/meta"
)

// census tells whether a return has overlooked an entry. A listing is no snapshot, so an entry can move from a page that has yet
// to be read to one that has been. A directory's size is one, and counts that entry too (journal/going-back.md).
type census struct {
	// seen has the sorted inodes of each directory that this return has listed, and former those of the return before.
	seen, former map[uint64][]uint64
	// unseen is how many more entries the directories had than those two returns have shown. What has been removed makes it lower.
	unseen int
	// short is a directory that has raised it.
	short *Entry
}

// next returns the census of the following return.
func (c *census) next() census { return census{seen: map[uint64][]uint64{}, former: c.seen} }

// add takes a directory's attributes, and the inodes that a listing has shown after them.
func (c *census) add(dir *Entry, before *meta.Attr, inodes []uint64) {
	slices.Sort(inodes)
	c.seen[dir.Attr.Inode] = inodes
	unseen := int(before.Size)
	for _, inode := range inodes {
		if inode&meta.MaxNumber <= before.Version&meta.MaxNumber {
			unseen--
		}
	}
	for _, inode := range c.former[dir.Attr.Inode] {
		if _, isStillThere := slices.BinarySearch(inodes, inode); !isStillThere {
			unseen--
		}
	}
	c.unseen += unseen
	if unseen > 0 {
		c.short = dir
	}
}

// relist is listAll, with the census that the last returns need. The root of several cells has none, since its size counts entries that no listing shows.
func (r *wholeRun) relist(dir *Entry, visit func(name string, attr *meta.Attr)) error {
	if r.returns < enoughReturns-1 || dir.Attr.Inode == meta.Root && len(r.Bulk.Client().Cells()) > 1 {
		return r.listAll(dir, visit)
	}
	var inodes []uint64
	before, err := r.Bulk.Do(r.ctx, dir.Request(meta.OpStat))
	if err == nil {
		err = r.listAll(dir, func(name string, attr *meta.Attr) {
			inodes = append(inodes, attr.Inode)
			visit(name, attr)
		})
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case err == nil:
		r.census.add(dir, &before.Attr, inodes)
	case errors.Is(err, meta.NotFound):
		r.census.add(dir, new(meta.Attr), nil)
	}
	return err
}
