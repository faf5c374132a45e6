package sqlite

import (
	"slices"

	"ledgerline/meta"
)

// prefetchStride is how many calls are resolved together. All that they need must
// fit in the processor's cache.
const prefetchStride = 48

// prefetcher resolves the places of many calls a step at a time, and sends the
// scout ahead of each step. It touches only the caches, the findings and the
// store, since the rest of the machine belongs to Apply.
type prefetcher struct {
	*reader
	places []place
}

// place is one of a call's places, and what is known of it so far.
type place struct {
	call         *meta.Call
	from         uint64
	path, before string
	// located says that the call needs the directory's record too.
	located bool
	// usual is false once the path has turned out to need a walk.
	usual bool
	way   way
	subject
}

func (m *machine) Prefetch(calls []meta.Call) {
	p := m.prefetchers.Get().(*prefetcher)
	for some := range slices.Chunk(calls, prefetchStride) {
		// A walk that races a write can meet half of it. A real failure will
		// come again when the call is served.
		_ = p.prefetch(some)
	}
	p.rest()
	m.prefetchers.Put(p)
}

func (p *prefetcher) prefetch(calls []meta.Call) (err error) {
	defer catchFailure(&err)
	p.places = p.places[:0]
	for i := range calls {
		p.addPlaces(&calls[i])
	}
	now := p.applied.Load()
	p.findDirectories()
	p.findEntries()
	p.findInodes(now)
	for i := range p.places {
		p.finish(&p.places[i])
	}
	return nil
}

func (p *prefetcher) addPlaces(call *meta.Call) {
	add := func(at uint64, path string, located bool) {
		expectString(path)
		p.places = append(p.places, place{call: call, from: max(at, meta.Root), path: path, located: located})
	}
	switch call.Op {
	case meta.OpGetLease, meta.OpOpenSession, meta.OpKeepAlive, meta.OpCloseSession,
		meta.OpClose, meta.OpNonce, meta.OpRenew, meta.OpRelease:
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpUnlink, meta.OpRmdir, meta.OpRename:
		add(call.At, call.Path, true)
	default:
		if call.Handle == 0 { // opening a handle has read its inode
			add(call.At, call.Path, false)
		}
	}
	if call.Op == meta.OpRename || call.Op == meta.OpLink {
		add(call.ToAt, call.ToPath, true)
	}
}

// eachUsual takes one step for the places that need no walk.
func (p *prefetcher) eachUsual(step func(*place)) {
	for i := range p.places {
		if at := &p.places[i]; at.usual {
			p.begin(at.call)
			step(at)
		}
	}
}

func (p *prefetcher) findDirectories() {
	p.scout.reset()
	for i := range p.places {
		at := &p.places[i]
		at.before, at.name = splitPath(at.path)
		if at.usual = isPlainName(at.name); at.usual {
			p.scout.add(tableShortcut, at.from, at.before)
		}
	}
	p.scout.searchCache(p.cache)
	p.scout.reset()
	p.eachUsual(func(at *place) {
		if at.directory, at.usual = p.takeShortcut(at.from, at.before); at.usual {
			at.way = p.way
			p.scout.add(tableEntry, at.directory, at.name)
		}
	})
}

func (p *prefetcher) findEntries() {
	p.sendScout()
	p.eachUsual(func(at *place) {
		expect(p.findings.after(at.call, 0))
		if value, exists := p.get(tableEntry, at.directory, at.name); exists {
			d := decoder(value)
			at.number = d.uint()
			p.scout.add(tableInode, at.number, "")
		}
		if at.located {
			p.scout.add(tableInode, at.directory, "")
		}
	})
}

func (p *prefetcher) findInodes(now uint64) {
	p.sendScout()
	p.eachUsual(func(at *place) {
		if at.located {
			p.find(at.directory)
		}
		if at.exists() {
			if at.node = p.find(at.number); !at.exists() { // a write has just destroyed it
				return
			}
		}
		p.remember(at, now)
	})
}

// finish reads whatever else the call will, as Apply or Read would.
func (p *prefetcher) finish(at *place) {
	p.begin(at.call)
	simple := at.usual && at.from == meta.Root && at.kind != meta.TypeSymlink
	switch op := at.call.Op; {
	case at.located && !simple:
		var s site
		p.locate(at.from, at.path, &s)
	case at.located:
	case !simple, op == meta.OpList, op == meta.OpChanges,
		op == meta.OpGetXattr, op == meta.OpSetXattr, op == meta.OpRemoveXattr:
		p.prefetchSubject()
	}
}

func (p *prefetcher) prefetchSubject() {
	s, code := p.resolve()
	if code != meta.OK {
		return
	}
	switch p.call.Op {
	case meta.OpGetXattr, meta.OpSetXattr, meta.OpRemoveXattr:
		in := s.decode()
		p.xattr(&in)
	case meta.OpList:
		if s.isDirectory() {
			p.prefetchList(s.number)
		}
	case meta.OpChanges:
		p.prefetchEvents(&s.node)
	}
}

func (p *prefetcher) prefetchEvents(directory *node) {
	if !directory.decode().watched {
		return
	}
	for i := range uint64(p.limit()) {
		if _, exists := p.appendValue(p.room(), tableChange, p.call.Cursor+i, "", again); !exists {
			return
		}
	}
}
