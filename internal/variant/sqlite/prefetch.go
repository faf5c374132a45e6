package sqlite

import (
	"slices"

	"ledgerline/meta"
)

// prefetchStride is how many calls are resolved together. All that they need must
// fit in the processor's cache.
const prefetchStride = 48

// prefetcher resolves the places of many calls a step at a time, and has the
// scout make each step's lookups together. It touches only the caches, the findings and the
// store, since the rest of the machine belongs to Apply.
type prefetcher struct {
	*reader
	places []place
	moving []*place // those that are not yet in their directories
	// approaches is memory for the places, of which a call has at most two.
	approaches [2 * prefetchStride]shortcut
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
	// approach is the shortcut of the first reached bytes of before.
	approach *shortcut
	reached  int
	subject

	// What one step leaves for the next.
	cacheHash uint64
	trail     int
	below     uint64 // the inode of the next directory
	hasXattrs bool   // and the call names one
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
	p.findDirectories(now)
	p.findEntries()
	p.findInodes(now)
	p.findXattrs()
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
		if call.Handle == 0 { // only Apply knows where a handle leads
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

func (p *prefetcher) findEntries() {
	p.scout.reset()
	p.eachUsual(func(at *place) {
		at.directory = at.approach.directory
		at.trail = p.scout.add(tableEntry, at.directory, at.name, reuse(at.located))
	})
	p.sendScout()
	p.eachUsual(func(at *place) { at.number = p.scout.trails[at.trail].inode() })
}

// findInodes leaves in the cache the records that Apply will change, or that a handle
// will lead to.
func (p *prefetcher) findInodes(now uint64) {
	p.scout.reset()
	p.eachUsual(func(at *place) {
		expect(p.findings.after(at.call, 0))
		if at.located {
			p.scout.add(tableInode, at.directory, "", again)
		}
		if at.exists() {
			at.trail = p.scout.add(tableInode, at.number, "", reuse(at.call.Op.ChangesTree() || at.call.Op == meta.OpOpen))
		}
	})
	p.sendScout()
	p.eachUsual(func(at *place) {
		if at.exists() {
			if at.node = p.scout.trails[at.trail].node(); !at.exists() { // a write has just destroyed it
				return
			}
			if len(at.record) > findingRecordBytes {
				p.find(at.number) // its finding will send the call to the cache
				p.get(tableEntry, at.directory, at.name)
			}
			at.hasXattrs = namesXattr(at.call.Op) && at.decode().xattrs > 0
		}
		p.remember(at, now)
	})
}

func namesXattr(op meta.Op) bool {
	return op == meta.OpGetXattr || op == meta.OpSetXattr || op == meta.OpRemoveXattr
}

func (p *prefetcher) findXattrs() {
	p.scout.reset()
	p.eachUsual(func(at *place) {
		if at.hasXattrs {
			p.scout.add(tableXattr, at.number, at.call.Name, again)
		}
	})
	p.sendScout()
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
	case !simple, op == meta.OpList, op == meta.OpChanges:
		p.prefetchSubject()
	}
}

func (p *prefetcher) prefetchSubject() {
	s, code := p.resolve()
	if code != meta.OK {
		return
	}
	switch op := p.call.Op; {
	case namesXattr(op):
		in := s.decode()
		p.xattr(&in)
	case op == meta.OpList && s.isDirectory() && s.decode().size > 0:
		p.prefetchList(s.number)
	case op == meta.OpChanges:
		p.prefetchEvents(&s.node)
	}
}

func (p *prefetcher) prefetchEvents(directory *node) {
	if !directory.decode().watched {
		return
	}
	for i := range uint64(p.limit()) {
		if _, exists := p.glance(tableChange, p.call.Cursor+i, ""); !exists {
			return
		}
	}
}
