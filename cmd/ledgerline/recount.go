package main

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"ledgerline/meta"
)

// counter adds up one volume as spec/SPEC.md §10 does.
type counter struct {
	*invocation
	files, bytes uint64
	// charged holds the files with several links whose bytes have been counted.
	charged map[uint64]bool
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
	if usage.Account != dir.Inode || dir.Inode == meta.Root {
		return fmt.Errorf("%w: it is not a top-level directory that has a quota", meta.Invalid)
	}
	c := &counter{invocation: in, charged: map[uint64]bool{}}
	err = c.countEntries(dir.Inode)
	if err != nil {
		return err
	}
	_, err = in.session.Do(in.ctx, &meta.Request{Op: meta.OpSetUsage, At: dir.Inode, Files: c.files, Size: c.bytes})
	return err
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
	if c.charged[attr.Inode] {
		return nil
	}
	if attr.Type != meta.TypeDirectory && attr.Nlink > 1 {
		c.charged[attr.Inode] = true
	}
	if attr.Type == meta.TypeFile {
		c.charge(attr.Size)
	}
	err := c.chargeLargeXattrs(place, attr)
	if err != nil || attr.Type != meta.TypeDirectory {
		return err
	}
	return c.countEntries(attr.Inode)
}

// charge stops at the highest figure, so that sparse files cannot make a volume seem empty.
func (c *counter) charge(bytes uint64) { c.bytes = min(c.bytes+bytes, math.MaxInt64) }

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
