package bolt

import (
	"slices"

	"ledgerline/meta"
)

// prefetchCalls is how many calls go through the stages together: enough to
// overlap their waits, and few enough that what they touch stays close.
const prefetchCalls = 64

// A target is a place that a call will resolve or locate.
type target struct {
	call          *meta.Call
	at            uint64
	path          string
	dirPath, name string
	locates       bool // the directory's own record is needed too
	routeHash     uint64
	second        bool // it is the call's ToPath, which gets no hint

	lookup               int    // its index in the batch of the present stage, or noLookup
	value                []byte // what the last stage found: its entry, then its inode record
	dir, inode           uint64
	entryHash, inodeHash uint64
	sure                 bool // that all this was true at the reader's tick or later
}

const noLookup = -1

// Prefetch looks up what each call will need, and leaves it a hint. It leaves sessions, handles and
// leases alone, for they belong to Apply; and it ignores errors, which Apply or
// Read will meet again.
func (m *machine) Prefetch(calls []meta.Call) {
	m.resizing.RLock()
	defer m.resizing.RUnlock()
	r := m.borrowReader(true)
	defer m.readers.Put(r)
	for some := range slices.Chunk(calls, prefetchCalls) {
		r.prefetch(some)
	}
}

func (r *reader) prefetch(calls []meta.Call) {
	r.begin(nil)
	r.targets = r.targets[:0]
	for i := range calls {
		r.addTargets(&calls[i])
	}
	for i := range r.targets {
		r.m.routes.cache.touch(r.targets[i].routeHash)
	}
	for i := range r.targets {
		r.findRoute(&r.targets[i])
	}
	r.descend()
	for i := range r.targets {
		r.wantEntry(&r.targets[i])
	}
	r.collectTargets()
	for i := range r.targets {
		if t := &r.targets[i]; t.value != nil {
			t.inode = entryInode(t.value)
			t.lookup = r.want(tableInode, t.inode, "")
			t.inodeHash = r.batch.lookups[t.lookup].hash
		}
	}
	r.collectTargets()
	for i := range r.targets {
		t := &r.targets[i]
		var p *page
		if t.value != nil {
			p = r.prefetchBeneath(t)
		}
		if t.sure && !t.second && t.at <= meta.Root && r.err == nil {
			r.leaveHint(t, p)
		}
	}
}

func (r *reader) addTargets(c *meta.Call) {
	switch c.Op {
	case meta.OpGetLease, meta.OpOpenSession, meta.OpKeepAlive, meta.OpCloseSession,
		meta.OpClose, meta.OpNonce, meta.OpRenew, meta.OpRelease:
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpUnlink, meta.OpRmdir, meta.OpRename:
		r.addTarget(target{call: c, at: c.At, path: c.Path, locates: true})
	default:
		if c.Handle == 0 {
			r.addTarget(target{call: c, at: c.At, path: c.Path})
		}
	}
	if c.Op == meta.OpLink || c.Op == meta.OpRename {
		r.addTarget(target{call: c, at: c.ToAt, path: c.ToPath, locates: true, second: true})
	}
}

func (r *reader) addTarget(t target) {
	t.dirPath, t.name = splitPath(t.path)
	t.routeHash, t.lookup = r.routeKey(t.at, t.dirPath), noLookup
	r.targets = append(r.targets, t)
}

// wantEntry adds a target's entry to the batch. A path that has no shortcut is
// walked at once instead.
func (r *reader) wantEntry(t *target) {
	r.call, r.outdated = t.call, false
	if r.checkStart(t.at) != meta.OK {
		return
	}
	dir, ok := t.dir, t.dir != 0
	if !ok {
		dir, ok = r.shortcut(t.at, t.dirPath)
	}
	if !ok || !isPlainName(t.name) {
		kept := len(r.values)
		r.resolve(t.at, t.path)
		r.values = r.values[:kept]
		return
	}
	t.lookup, t.dir, t.sure = r.want(tableEntry, dir, t.name), dir, !r.outdated
	t.entryHash = r.batch.lookups[t.lookup].hash
	if t.locates {
		r.want(tableInode, dir, "")
	}
}

// collectTargets runs the batch, and gives each target what was found for it.
func (r *reader) collectTargets() {
	lookups := r.getWanted()
	for i := range r.targets {
		t := &r.targets[i]
		if t.value = nil; t.lookup == noLookup {
			continue
		}
		l := &lookups[t.lookup]
		if t.lookup, t.sure = noLookup, t.sure && l.current; l.found == present {
			t.value = l.value
		}
	}
}

// prefetchBeneath fetches the entries or xattrs that a call needs of its inode.
// For a List it returns the page, if it can.
func (r *reader) prefetchBeneath(t *target) (p *page) {
	var n node
	n.parse(t.inode, t.value)
	kept := len(r.values)
	switch r.call = t.call; r.call.Op {
	case meta.OpGetXattr, meta.OpSetXattr, meta.OpRemoveXattr:
		r.xattr(&n)
	case meta.OpUnlink:
		for range r.names(tableXattr, n.number, "", n.decode().xattrs) {
			// Reading them has brought their pages in.
		}
	case meta.OpList:
		if n.isDirectory() && t.sure {
			p = r.findPage(&n)
		}
	}
	r.values = r.values[:kept]
	return p
}
