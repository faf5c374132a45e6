package pebble

import (
	"slices"
	"strings"
	"sync"

	"ledgerline/meta"
)

// A prefetcher takes a batch of calls through each step together: their routes, then
// their entries, then their inodes, and last what their operations need beyond those.
type prefetcher struct {
	*tree
	copiedAt        uint64
	ends            []pathEnd
	subjects        []foundSubject
	unusual         []*meta.Call // to be walked one by one
	entries, inodes gathering
}

// pathEnd is the last step of a plain path.
type pathEnd struct {
	call         *meta.Call
	route        route
	isSubject    bool
	entry, inode int // positions in the gatherings; inode is -1 if there is no entry
}

type foundSubject struct {
	call *meta.Call
	node node
}

var prefetchers = sync.Pool{New: func() any { return new(prefetcher) }}

func (m *machine) Prefetch(calls []meta.Call) {
	p := prefetchers.Get().(*prefetcher)
	defer prefetchers.Put(p)
	p.tree = &m.tree
	for batch := range slices.Chunk(calls, warmBatch) {
		attempt(func() { p.followPaths(batch) })
		for _, c := range p.unusual {
			attempt(func() { p.walk(c) })
		}
		for i := range p.subjects {
			attempt(func() { p.prefetchBeyond(&p.subjects[i]) })
		}
		p.reset()
		p.cache.tidy()
	}
	p.tree = nil
}

// attempt drops a fault. A prefetch may trip over half a write, and a true fault will
// recur when the call is executed.
func attempt(step func()) {
	var err error
	defer catch(&err)
	step()
}

func (p *prefetcher) reset() {
	clear(p.ends)
	clear(p.subjects)
	clear(p.unusual)
	p.ends, p.subjects, p.unusual = p.ends[:0], p.subjects[:0], p.unusual[:0]
	p.entries.reset()
	p.inodes.reset()
}

// placesOf says what a call does with its place, and whether it has a second one.
func placesOf(c *meta.Call) (resolves, locates, locatesTarget bool) {
	switch c.Op {
	case meta.OpGetLease, meta.OpOpenSession, meta.OpKeepAlive, meta.OpCloseSession,
		meta.OpClose, meta.OpNonce, meta.OpRenew, meta.OpRelease:
		return false, false, false
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpUnlink, meta.OpRmdir, meta.OpRename:
		return false, true, c.Op == meta.OpRename
	}
	// Handles belong to Apply, and Open has fetched the inode.
	return c.Handle == 0, false, c.Op == meta.OpLink
}

func (p *prefetcher) followPaths(calls []meta.Call) {
	p.copiedAt = p.revisions.clock.Load()
	for _, c := range p.unresolved(calls, make([]*meta.Call, 0, warmBatch)) {
		resolves, locates, locatesTarget := placesOf(c)
		if (resolves || locates) && !p.addEnd(c, c.At, c.Path, resolves) || locatesTarget && !p.addEnd(c, c.ToAt, c.ToPath, false) {
			p.unusual = append(p.unusual, c)
		}
	}
	p.entries.gather(p.tree)
	for i := range p.ends {
		end := &p.ends[i]
		if e := p.entries.entries[end.entry]; e.exists {
			end.inode = p.inodes.want(inodeKeyOf(e.value), keepingFor(end.call))
		}
	}
	p.inodes.gather(p.tree)
	for _, end := range p.ends {
		if end.inode < 0 || !p.inodes.entries[end.inode].exists {
			continue
		}
		n := nodeOf(p.inodes.keys[end.inode].number, p.inodes.entries[end.inode].value)
		if end.isSubject {
			p.arrive(end, n)
		}
		if end.call.Op.ChangesTree() && p.listsParents() && n.mayHaveParentsRecord() {
			p.get(parentsKey(n.number))
		}
	}
}

// unresolved appends the calls that have no resolution, and warms their routes.
func (p *prefetcher) unresolved(calls []meta.Call, dst []*meta.Call) []*meta.Call {
	p.warmResolutions(calls)
	routes := make([]key, 0, 2*warmBatch)
	for i := range calls {
		c := &calls[i]
		if n, ok := p.recallAndMark(c); ok {
			p.found(c, n)
			continue
		}
		dst = append(dst, c)
		for _, path := range [...]string{c.Path, c.ToPath} {
			if directory, name := splitPath(strings.Trim(path, "/")); name != "" {
				routes = append(routes, key{name: directory})
			}
		}
	}
	p.routes.touch(routes)
	return dst
}

func keepingFor(c *meta.Call) keeping {
	if usesResolution(c) {
		return keepAbsence
	}
	return keepAll
}

// addEnd reports false unless the place is a plain path from the root, or one name in
// a directory to which the way need not be checked.
func (p *prefetcher) addEnd(c *meta.Call, at uint64, path string, isSubject bool) bool {
	end, directory, name := pathEnd{call: c, isSubject: isSubject, inode: -1}, at, path
	if at <= meta.Root {
		var ok bool
		if end.route, name, ok = p.shortcutFrom(at, path, &c.Caller); !ok {
			return false
		}
		directory = end.route.directory()
	} else if !isPlainName(path) || !c.Caller.Admin && !isSuperuser(&c.Caller) {
		return false
	}
	if !isSubject || end.route == "" {
		p.inodes.want(key{table: tableInode, number: directory}, keepAll)
	}
	end.entry = p.entries.want(key{tableEntry, directory, name}, keepingFor(c))
	p.ends = append(p.ends, end)
	return true
}

// arrive deals with the inode at the end of a subject's path.
func (p *prefetcher) arrive(end pathEnd, n node) {
	c := end.call
	if usesResolution(c) && !p.leaveResolution(c, resolution{p.copiedAt, n.number, end.route, n.record}) ||
		n.kind == meta.TypeSymlink {
		p.unusual = append(p.unusual, c)
		return
	}
	p.found(c, n)
}

func (p *prefetcher) found(c *meta.Call, n node) {
	switch c.Op {
	case meta.OpList, meta.OpGetXattr, meta.OpSetXattr, meta.OpRemoveXattr:
		p.subjects = append(p.subjects, foundSubject{c, n})
	}
}

// walk follows a call's paths as Apply or Read will, which leaves their records in the cache.
func (p *prefetcher) walk(c *meta.Call) {
	resolves, locates, locatesTarget := placesOf(c)
	if resolves {
		if s, code := p.resolve(c); code == meta.OK {
			p.found(c, s.node)
		}
	}
	if locates {
		p.locate(&c.Caller, c.At, c.Path)
	}
	if locatesTarget {
		p.locate(&c.Caller, c.ToAt, c.ToPath)
	}
}

func (p *prefetcher) prefetchBeyond(s *foundSubject) {
	in := s.node.decode()
	if s.call.Op != meta.OpList {
		p.xattr(&in, s.call.Name)
	} else if in.isDirectory() && in.allows(&s.call.Caller, mayRead|maySearch) {
		p.prefetchPage(s.call, &in)
	}
}
