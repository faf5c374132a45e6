package pebble

import (
	"strings"
	"unsafe"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// A write makes a dozen reads of memory that is in no processor cache, and each
// depends on the one before. The same reads for different writes are independent,
// and a processor overlaps those if they come close together. So this file goes
// over a batch of writes once for each step, fetching what that step will need. It
// changes no outcome.

// Batches are small enough that what is read stays near until it is used.
const (
	warmBatch  = 32            // calls
	touchBatch = 4 * warmBatch // keys of the cache
)

// warmResolutions warms the resolutions of at most warmBatch calls.
func (t *tree) warmResolutions(calls []meta.Call) {
	keys := make([]key, 0, warmBatch)
	for i := range calls {
		if c := &calls[i]; usesResolution(c) {
			keys = append(keys, resolutionKey(c))
		}
	}
	t.resolutions.touch(keys)
}

// warmedPath is one of a write's places, as far as warming has followed it.
type warmedPath struct {
	call            *meta.Call
	directory, name string
	entry           key // unless the directory has no route
}

func changesEntry(c *meta.Call) bool { return c.Op >= meta.OpCreate && c.Op <= meta.OpRename }

func grantsLease(c *meta.Call) bool {
	return c.Op == meta.OpAcquire || c.Op == meta.OpOpen && c.LeaseMode != 0
}

func (m *machine) warmWrites(calls []meta.Call) {
	sessions := make([]uint64, 0, warmBatch)
	for i := range calls {
		sessions = append(sessions, calls[i].Session)
		m.sessions.touch(calls[i].Session)
		if calls[i].Path != "" {
			hintString(calls[i].Path[:min(len(calls[i].Path), touchedBytes)])
		}
	}
	m.warmNumbers(calls)
	for i := range calls {
		m.tree.bookmarks.touch(&calls[i], 0)
	}
	m.warmSessions(sessions)
	paths := m.warmRoutes(calls, make([]warmedPath, 0, 2*warmBatch))
	m.warmEntries(paths)
	m.warmInodes(paths)
}

// warmNumbers warms the places of the leases that calls name, and of the leases and
// inodes that they will make if none fails.
func (m *machine) warmNumbers(calls []meta.Call) {
	drawn := m.counter
	for i := range calls {
		c := &calls[i]
		if c.Lease != 0 {
			m.leases.touch(c.Lease)
		}
		switch {
		case grantsLease(c):
			drawn++
			m.leases.touch(drawn)
		case c.Op == meta.OpCreate || c.Op == meta.OpMkdir:
			drawn++
			s, t := m.tree.cache.locate(key{table: tableInode, number: drawn})
			s.index.Load().touch(t)
			hint(m.tree.revisions.slot(drawn))
		case c.Op.ChangesTree() || c.Op == meta.OpOpenSession:
			drawn++
		}
	}
}

// warmRoutes appends the places that have no resolution.
func (m *machine) warmRoutes(calls []meta.Call, paths []warmedPath) []warmedPath {
	keys := make([]key, 0, 2*warmBatch)
	for i := range calls {
		c := &calls[i]
		if it := m.tree.bookmarks.of(c, 0).Load(); usesResolution(c) && it != nil {
			r := decodeResolution(it.value())
			m.warmSubject(c, r.inode)
			m.tree.touchHops(r.route)
			continue
		}
		for _, path := range [...]string{c.Path, c.ToPath} {
			if path = strings.Trim(path, "/"); path != "" {
				directory, name := splitPath(path)
				paths, keys = append(paths, warmedPath{call: c, directory: directory, name: name}), append(keys, key{name: directory})
			}
		}
	}
	m.tree.routes.touch(keys)
	return paths
}

func (m *machine) warmEntries(paths []warmedPath) {
	t, keys := &m.tree, make([]key, 0, touchBatch)
	for i := range paths {
		p := &paths[i]
		it := t.routes.get(key{name: p.directory})
		if it == nil {
			continue
		}
		r := route(it.value())
		t.touchHops(r)
		p.entry = key{tableEntry, r.directory(), p.name}
		if keys = append(keys, p.entry); changesEntry(p.call) {
			keys = append(keys, key{table: tableInode, number: p.entry.number})
			hint(t.revisions.slot(p.entry.number))
			t.touchName(p.entry)
		}
	}
	t.cache.touch(keys)
}

func (m *machine) warmInodes(paths []warmedPath) {
	t, keys := &m.tree, make([]key, 0, touchBatch)
	for _, p := range paths {
		if p.entry.name == "" || p.call.Op == meta.OpCreate {
			continue
		}
		e := t.cache.peek(p.entry)
		if !e.exists {
			continue
		}
		inode := inodeKeyOf(e.value)
		m.warmSubject(p.call, inode.number)
		if keys = append(keys, inode); p.call.Op == meta.OpSetXattr || p.call.Op == meta.OpRemoveXattr {
			xattr := key{tableXattr, inode.number, p.call.Name}
			keys = append(keys, xattr)
			t.touchName(xattr)
		}
	}
	t.cache.touch(keys)
}

// warmSubject warms what the machine keeps about an inode apart from its record.
func (m *machine) warmSubject(c *meta.Call, inode uint64) {
	hint(m.tree.revisions.slot(inode))
	if grantsLease(c) {
		m.leasesOn.touch(inode)
	}
	if c.Op == meta.OpOpen || c.Op == meta.OpUnlink {
		m.handlesOn.touch(inode)
	}
}

// touchName warms what changing an entry or an xattr needs, beside the cache.
func (t *tree) touchName(k key) {
	if t.pending.touch(k); t.filtered(k) {
		hint(t.newNames.word(t.cache.hash(k)))
	}
}

func (m *machine) warmDecisions(decisions []variant.Timer) {
	for _, d := range decisions {
		m.leases.touch(d.ID)
	}
	sessions := make([]uint64, 0, warmBatch)
	for _, d := range decisions {
		l := m.leases.get(d.ID)
		sessions = append(sessions, l.session)
		m.sessions.touch(l.session)
		m.leasesOn.touch(l.inode)
		hint(m.timers.at(l.timer))
	}
	m.warmSessions(sessions)
}

// warmSessions warms sessions whose places in the map are warm.
func (m *machine) warmSessions(ids []uint64) {
	sessions := make([]*session, 0, warmBatch)
	for _, id := range ids {
		if s := m.sessions.get(id); s != nil {
			sessions = append(sessions, s)
			hintLines(unsafe.Pointer(s), int(unsafe.Sizeof(*s)))
		}
	}
	for _, s := range sessions {
		if len(s.retries) > 0 {
			hintString(borrow(s.retries[0].reply))
		}
		if len(s.leases) > 0 {
			hint(&s.leases[len(s.leases)-1])
		}
		if cap(s.handles) > 0 {
			hint(unsafe.SliceData(s.handles))
		}
	}
}
