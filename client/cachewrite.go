package client

import (
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"ledgerline/meta"
)

// Write is Session.Do for a client that caches. A write that is sent in any other way is just as safe, but must wait for
// the client's own lease to be recalled, and nobody can then cache that directory for a second.
//
// This one hands the lease in with the write, and gets it back with the reply. So a directory stays cached while one goroutine
// fills or empties it. A request by handle should have the file's At and hint too, which the cell ignores.
func (c *Cache) Write(ctx context.Context, s *Session, request *meta.Request) (*meta.Reply, error) {
	if !request.TakesCached() {
		return s.Do(ctx, request)
	}
	r := *request
	d := c.beginWrite(&r)
	if d == nil {
		return s.Do(ctx, request)
	}
	sentAt := leaseClock()
	reply, err := s.Do(ctx, &r)
	c.endWrite(d, &r, sentAt, reply, err)
	if reply != nil {
		reply.Cache = nil
	}
	return reply, err
}

// beginWrite has a write give up the lease of the directory that it most concerns, if there is one, and releases those of the others.
func (c *Cache) beginWrite(r *meta.Request) *cachedDirectory {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.directories) == 0 {
		return nil
	}
	disturbed := c.newSearch(r).disturbed()
	d := disturbed[0]
	if d == nil || d.lease == 0 || d.writing || c.isSpread(d) {
		c.drop(disturbed...)
		return nil
	}
	c.drop(slices.DeleteFunc(disturbed, func(other *cachedDirectory) bool { return other == d })...)
	d.writing = true
	r.Cached = d.lease
	r.TTL = meta.MaxCacheMillis
	return d
}

// disturbed guesses which directories a write will disturb. Any may be nil. A wrong guess only costs a recall.
func (s *cacheSearch) disturbed() []*cachedDirectory {
	r := s.request
	parent, own := s.around(r.At, r.Path)
	if r.Path == "" {
		parent = s.cache.directories[directoryID{meta.CellOf(r.At), r.HintAt}]
	}
	if r.Handle != 0 && r.At == 0 {
		own = nil // that is no name for the root
	}
	switch {
	case r.Op == meta.OpLink || r.Op == meta.OpRename:
		target, replaced := s.around(r.ToAt, r.ToPath)
		return []*cachedDirectory{target, replaced, parent, own}
	case creates(r.Op):
		return []*cachedDirectory{parent}
	case locates(r.Op) || own == nil:
		return []*cachedDirectory{parent, own}
	}
	return []*cachedDirectory{own}
}

// around returns the directory that holds a path's last component, and the one that the path names.
func (s *cacheSearch) around(at uint64, path string) (parent, own *cachedDirectory) {
	known := s.cache.directories
	if path == "" {
		return nil, known[directoryOf(at)]
	}
	parent, last := known[directoryOf(at)], path
	if strings.Contains(path, "/") {
		parent, last = s.locate(at, path)
	}
	if parent == nil {
		return nil, nil
	}
	return parent, known[directoryID{parent.cell, parent.entries[last].inode}]
}

func (c *Cache) endWrite(d *cachedDirectory, r *meta.Request, sentAt time.Duration, reply *meta.Reply, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	d.writing = false
	switch {
	case isVoted(err): // it changed nothing, so the lease has lasted
	case err != nil:
		c.drop(d)
	case reply.Cache == nil:
		d.lease = 0
		c.drop(d)
	case c.adopt(d, reply.Cache, sentAt):
		d.follow(r, &reply.Attr)
	}
}

// follow brings the entries up to a write, which is the only one between the lease and its successor.
// It goes by the reply, since the write may have been in another directory than it seemed.
func (d *cachedDirectory) follow(r *meta.Request, subject *meta.Attr) {
	entriesChanged := d.attr.Version == d.lease // both are the write's number
	name, isCovered := d.covered[subject.Inode]
	// A handle may show contents that a lookup would hide.
	showsMore := r.Handle != 0 && !d.caller.Admin && subject.UID != d.caller.UID
	switch {
	case r.Op == meta.OpLink || r.Op == meta.OpRename || isCovered && showsMore:
		d.forgetEntries()
	case creates(r.Op) && entriesChanged:
		d.learn(path.Base(r.Path), subject)
	case locates(r.Op) && entriesChanged:
		d.learn(path.Base(r.Path), nil)
	case isCovered:
		d.learn(name, subject)
	}
}
