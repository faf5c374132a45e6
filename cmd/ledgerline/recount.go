package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"ledgerline/meta"
)

// errUncounted says that a volume's figure has been set to meta.Uncounted. A count that
// left something out would give its owner that much room once she removed it.
var errUncounted = errors.New("so it counts as full until that is mended and `ledgerline quota recount` is run")

// counter adds up one account as spec/SPEC.md §10 does.
type counter struct {
	*invocation
	account      uint64
	files, bytes uint64
	// unseen has the files with several links whose bytes have been counted, and how many of their links have not been met.
	unseen map[uint64]int64
}

func (in *invocation) recount(path string) error {
	dir, err := in.Stat(in.ctx, path)
	if err != nil {
		return err
	}
	usage, _, err := in.Usage(in.ctx, path)
	if err != nil {
		return err
	}
	if usage.Account != dir.Inode {
		return fmt.Errorf("%w: it is neither the root nor a top-level directory that has a quota", meta.Invalid)
	}
	status, err := in.Status(in.ctx)
	if err != nil {
		return err
	}
	if dir.Inode == meta.Root && len(status.Cells) > 1 {
		return fmt.Errorf("%w: the root of several cells cannot be recounted", meta.CrossVolume)
	}
	c := &counter{invocation: in, account: dir.Inode, unseen: map[uint64]int64{}}
	err = c.countAll(dir)
	// Rules 4 would go on counting from the highest figure, and take it from the root's.
	index := meta.CellOf(dir.Inode)
	canLose := index < len(status.Cells) && status.Cells[index].Error == "" && status.Cells[index].Rules != meta.Rules4
	switch {
	case errors.Is(err, meta.Loop) && canLose:
		c.files = meta.Uncounted
		c.bytes = meta.Uncounted
		err = fmt.Errorf("%w: a part of it lies too deep to be counted, %w", err, errUncounted)
	case errors.Is(err, meta.CrossVolume) && canLose:
		c.bytes = meta.Uncounted
		err = fmt.Errorf("%w, %w", err, errUncounted)
	case err != nil && !errors.Is(err, meta.CrossVolume):
		return err
	}
	_, failure := in.session.Do(in.ctx, &meta.Request{Op: meta.OpSetUsage, At: dir.Inode, Files: c.files, Size: c.bytes})
	return cmp.Or(failure, err)
}

func (c *counter) countAll(dir *meta.Attr) error {
	err := c.countEntries(dir.Inode)
	if err == nil && dir.Inode == meta.Root {
		// All of its own count as large, since no listing shows which are small.
		err = c.chargeLargeXattrs(meta.Place{Directory: meta.Root}, dir)
	}
	for inode, unseen := range c.unseen {
		if err == nil && unseen != 0 {
			err = c.checkLinks(inode)
		}
	}
	return err
}

// checkLinks fails with meta.CrossVolume if a file has a link in another account. Each write is
// charged to the side by which it comes, so its owner could grow it by one and shrink it by the other.
func (c *counter) checkLinks(inode uint64) error {
	places := meta.Request{Op: meta.OpPlaces, At: inode}
	for {
		reply, err := c.Do(c.ctx, &places)
		if err != nil {
			return err
		}
		for _, place := range reply.Places {
			account, err := c.accountIn(place.Directory)
			switch {
			case errors.Is(err, meta.NotFound): // It has gone meanwhile.
			case err != nil:
				return err
			case account != c.account:
				return fmt.Errorf("%w: its file %d has a link outside it, %s in directory %d", meta.CrossVolume, inode, printable(place.Name), place.Directory)
			}
			places.HintAt = place.Directory
			places.HintName = place.Name
		}
		if !reply.More {
			return nil
		}
	}
}

// accountIn returns the account of a directory's entries.
func (c *counter) accountIn(dir uint64) (uint64, error) {
	reply, err := c.Do(c.ctx, &meta.Request{Op: meta.OpUsage, At: dir})
	if err != nil {
		return 0, err
	}
	return reply.Usage.Account, nil
}

func (c *counter) countEntries(dir uint64) error {
	list := meta.Request{Op: meta.OpList, Flags: meta.WithXattrs, At: dir}
	for {
		reply, err := c.Do(c.ctx, &list)
		if err != nil {
			return err
		}
		for name, attr := range reply.Page.All() {
			err = c.count(meta.Place{Directory: dir, Name: name}, attr)
			if err != nil && !errors.Is(err, meta.NotFound) { // or it has gone meanwhile
				return err
			}
		}
		if !reply.More {
			return nil
		}
		list.Name = reply.Page.Last
	}
}

func (c *counter) count(place meta.Place, attr *meta.Attr) error {
	c.files++
	_, charged := c.unseen[attr.Inode]
	if charged {
		c.unseen[attr.Inode]--
		return nil
	}
	if attr.Type != meta.TypeDirectory && attr.Nlink > 1 {
		c.unseen[attr.Inode] = int64(attr.Nlink) - 1
	}
	if attr.Type == meta.TypeFile {
		c.charge(attr.Size)
	}
	err := c.chargeLargeXattrs(place, attr)
	if err != nil || attr.Type != meta.TypeDirectory {
		return err
	}
	if place.Directory == meta.Root {
		account, err := c.accountIn(attr.Inode)
		if err != nil || account != meta.Root {
			return err
		}
	}
	return c.countEntries(attr.Inode)
}

// charge stops at the highest figure, so that sparse files cannot make a volume seem empty.
func (c *counter) charge(bytes uint64) { c.bytes = min(c.bytes+bytes, meta.Uncounted) }

func (c *counter) chargeLargeXattrs(place meta.Place, attr *meta.Attr) error {
	if int(attr.Xattrs) == len(attr.SmallXattrs) {
		return nil
	}
	listed, err := c.Do(c.ctx, &meta.Request{Op: meta.OpListXattr, At: place.Directory, Path: place.Name})
	if err != nil {
		return err
	}
	for _, name := range listed.Names {
		if slices.ContainsFunc(attr.SmallXattrs, func(small meta.Xattr) bool { return small.Name == name }) {
			continue
		}
		reply, err := c.Do(c.ctx, &meta.Request{Op: meta.OpGetXattr, At: place.Directory, Path: place.Name, Name: name})
		switch {
		case err == nil:
			c.charge(uint64(len(name) + len(reply.Value)))
		case !errors.Is(err, meta.NoAttribute):
			return err
		}
	}
	return nil
}
