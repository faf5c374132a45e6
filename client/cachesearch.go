package client

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/access"
	"ledgerline/meta"
)

// cacheSearch follows one request through the cache, as a cell would through its state (spec/SPEC.md §5). It needs the cache's lock.
// Every lease that it uses is sure to last at one instant, so its answer was the cell's at that instant.
//
// It leaves to the cell whatever is rare: "..", symlinks that must be followed, and every refusal but that of a name which is absent.
type cacheSearch struct {
	cache   *Cache
	request *meta.Request
	caller  *meta.Caller
	user    *meta.User
	now     time.Duration
	used    []*cachedDirectory

	// If it fails, one of these may say why: a name is absent; a directory has no lease; or a name in one, or with "" its next page, is not known.
	absent     bool
	unleased   *directoryID
	unread     *cachedDirectory
	unreadName string
	// isWalk says that the request is about a subdirectory of one that is walked.
	isWalk bool
}

func (c *Cache) newSearch(request *meta.Request) *cacheSearch {
	caller := c.client.caller.Load()
	return &cacheSearch{cache: c, request: request, caller: caller, user: cmp.Or(request.As, &caller.User), now: leaseClock()}
}

// answer returns nil if the cell must be asked.
func (s *cacheSearch) answer() *meta.Reply {
	attr, d := s.subject()
	switch op := s.request.Op; {
	case s.absent:
		return &meta.Reply{Code: meta.NotFound}
	case attr == nil:
	case op == meta.OpStat:
		reply := &meta.Reply{Attr: *attr}
		reply.Attr.Holds = slices.Clone(attr.Holds)
		return reply
	case op == meta.OpReadlink && attr.Type == meta.TypeSymlink:
		return &meta.Reply{Value: attr.Text}
	case op == meta.OpListXattr && attr.Xattrs == 0:
		return &meta.Reply{}
	case op == meta.OpGetXattr && attr.Xattrs == 0 && access.May(*s.user, attr, access.Read):
		return &meta.Reply{Code: meta.NoAttribute}
	case op == meta.OpList && attr == &d.attr && access.May(*s.user, attr, access.Read|access.Search) && !s.cache.isSpread(d):
		return s.page(d)
	}
	return nil
}

func (s *cacheSearch) page(d *cachedDirectory) *meta.Reply {
	d.walked = true
	page := d.page(s.request.Name, int(cmp.Or(s.request.Limit, meta.MaxList)))
	if page == nil && d.isListed(s.request.Name) {
		s.wants(d, "")
	}
	return page
}

// isSpread reports whether a directory's entries are in several cells.
func (c *Cache) isSpread(d *cachedDirectory) bool {
	return d.inode == meta.Root && len(c.client.cells()) > 1
}

// subject also returns the directory whose lease covers the attributes.
func (s *cacheSearch) subject() (*meta.Attr, *cachedDirectory) {
	r := s.request
	path := strings.Trim(r.Path, "/")
	if path == "" && r.HintAt != 0 {
		d := s.start(directoryID{meta.CellOf(r.At), r.HintAt})
		e, _ := s.entry(d, r.HintName)
		if e.inode != r.At {
			return nil, nil
		}
		return e.attr, d
	}
	d, last := s.locate(r.At, path)
	if last != "" {
		e := s.step(d, last)
		if e.kind == meta.TypeSymlink && r.Flags&meta.Follow != 0 {
			return nil, nil
		}
		if e.kind != meta.TypeDirectory {
			return e.attr, d
		}
		s.isWalk = d.walked
		d = s.leased(directoryID{d.cell, e.inode})
	}
	if d == nil {
		return nil, nil
	}
	return &d.attr, d
}

// locate returns the directory that holds a path's last component, or nil.
func (s *cacheSearch) locate(at uint64, path string) (d *cachedDirectory, last string) {
	d = s.start(directoryOf(at))
	for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' }) {
		if last != "" {
			e := s.step(d, last)
			if e.kind != meta.TypeDirectory {
				return nil, ""
			}
			d = s.leased(directoryID{d.cell, e.inode})
		}
		last = name
	}
	return d, last
}

// start checks the way to a directory too. An administrator needs no rights there, but a rename on the way can still put it too deep.
func (s *cacheSearch) start(id directoryID) *cachedDirectory {
	if id.cell >= len(s.cache.client.cells()) || id.inode != meta.Root && meta.CellOf(id.inode) != id.cell {
		return nil
	}
	first := s.leased(id)
	for d := first; d != nil && d.inode != meta.Root; {
		d = s.leased(directoryID{d.cell, d.attr.Parent})
		if d == nil || !s.caller.Admin && !access.May(*s.user, &d.attr, access.Search) {
			return nil
		}
	}
	return first
}

// leased returns nil unless a directory's lease can be used.
func (s *cacheSearch) leased(id directoryID) *cachedDirectory {
	d := s.cache.directories[id]
	switch {
	case len(s.used) >= meta.MaxSteps:
		return nil
	case s.cache.client.cells()[id.cell].caller.Load() != s.caller:
		return nil // that cell goes by another certificate
	case d == nil:
		s.unleased = &id
		return nil
	case d.lease == 0 || d.writing:
		return nil
	case s.now >= d.until || d.caller != s.caller:
		s.cache.drop(d)
		s.unleased = &id
		return nil
	}
	s.used = append(s.used, d)
	return d
}

// step returns the zero entry if it fails. The directory may be nil.
func (s *cacheSearch) step(d *cachedDirectory, name string) cachedEntry {
	if d == nil || !access.May(*s.user, &d.attr, access.Search) {
		return cachedEntry{}
	}
	e, known := s.entry(d, name)
	s.absent = known && e.inode == 0
	return e
}

func (s *cacheSearch) entry(d *cachedDirectory, name string) (e cachedEntry, known bool) {
	isName := name != "" && name != "." && name != ".." && len(name) <= meta.MaxName && !strings.Contains(name, "/")
	if d == nil || !isName || s.cache.isSpread(d) || !access.May(*d.reader(), &d.attr, access.Search) {
		return e, false
	}
	e, known = d.entry(name)
	if !known {
		s.wants(d, name)
	}
	return e, known
}

func (s *cacheSearch) wants(d *cachedDirectory, name string) {
	if s.cache.entries < maxCachedEntries {
		s.unread = d
		s.unreadName = name
	}
}
