package pebble

import (
	"strings"

	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// A write makes a dozen reads of memory that is in no processor cache, and each
// depends on the one before. The same reads for different writes are independent,
// and a processor overlaps those if they come close together. So this file goes
// over a batch of writes once for each step, reading what that step will need. It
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

// warmPaths warms what leads to the inodes of at most warmBatch calls, as far as
// the caches have it. It appends the inodes' numbers to found.
func (t *tree) warmPaths(calls []meta.Call, found []uint64) []uint64 {
	t.warmResolutions(calls)
	unresolved := make([]*meta.Call, 0, warmBatch)
	for i := range calls {
		var e entry
		if c := &calls[i]; usesResolution(c) {
			e = t.resolutions.peek(resolutionKey(c))
		}
		if e.exists {
			found = append(found, decodeResolution(e.value).inode)
		} else {
			unresolved = append(unresolved, &calls[i])
		}
	}
	for _, inode := range found {
		t.revisions.slot(inode).Load()
	}
	return t.warmWalks(unresolved, found)
}

// warmWalks warms routes, then entries, then inodes.
func (t *tree) warmWalks(calls []*meta.Call, found []uint64) []uint64 {
	type split struct {
		directory, name string
		changesEntry    bool
	}
	paths := make([]split, 0, 2*warmBatch)
	keys := make([]key, 0, touchBatch)
	for _, c := range calls {
		for _, path := range [...]string{c.Path, c.ToPath} {
			if path = strings.Trim(path, "/"); path != "" {
				directory, name := splitPath(path)
				paths = append(paths, split{directory, name, c.Op >= meta.OpCreate && c.Op <= meta.OpRename})
				keys = append(keys, key{name: directory})
			}
		}
	}
	t.routes.touch(keys)

	keys = keys[:0]
	for _, p := range paths {
		if e := t.routes.peek(key{name: p.directory}); e.exists {
			directory := route(e.value).directory()
			if keys = append(keys, key{tableEntry, directory, p.name}); p.changesEntry {
				keys = append(keys, key{table: tableInode, number: directory})
			}
		}
	}
	t.cache.touch(keys)
	return t.warmChildren(keys, found)
}

// warmChildren warms the inodes of the entries among keys, which it overwrites.
func (t *tree) warmChildren(keys []key, found []uint64) []uint64 {
	inodes := keys[:0]
	for _, k := range keys {
		if k.table != tableEntry {
			t.revisions.slot(k.number).Load()
			continue
		}
		if e := t.cache.peek(k); e.exists {
			inode := inodeKeyOf(e.value)
			inodes, found = append(inodes, inode), append(found, inode.number)
		}
	}
	for _, k := range inodes {
		t.revisions.slot(k.number).Load()
	}
	t.cache.touch(inodes)
	return found
}

func (m *machine) warmWrites(calls []meta.Call) {
	sessions := make([]uint64, 0, warmBatch)
	for i := range calls {
		sessions = append(sessions, calls[i].Session)
		m.warmth += m.leases.touch(calls[i].Lease) + m.leases.touch(m.counter+uint64(i)+1)
	}
	m.warmSessions(sessions)
	for _, inode := range m.tree.warmPaths(calls, make([]uint64, 0, 2*warmBatch)) {
		m.warmth += m.leasesOn.touch(inode) + m.handlesOn.touch(inode)
	}
}

func (m *machine) warmDecisions(decisions []variant.Timer) {
	for _, d := range decisions {
		m.warmth += m.leases.touch(d.ID)
	}
	sessions := make([]uint64, 0, warmBatch)
	for _, d := range decisions {
		l := m.leases.get(d.ID)
		sessions = append(sessions, l.session)
		m.warmth += m.leasesOn.touch(l.inode) + m.timers.at(l.timer).ID
	}
	m.warmSessions(sessions)
}

func (m *machine) warmSessions(ids []uint64) {
	for _, id := range ids {
		m.warmth += m.sessions.touch(id)
	}
	sessions := make([]*session, 0, warmBatch)
	for _, id := range ids {
		if s := m.sessions.get(id); s != nil {
			sessions = append(sessions, s)
		}
	}
	for _, s := range sessions {
		m.warmth += s.id + uint64(len(s.handles)) + s.firstRetry[0].id + uint64(s.firstReply[16]) + s.firstLeases[0]
	}
	for _, s := range sessions {
		m.warmth += s.touchLists()
	}
}

func (s *session) touchLists() (sum uint64) {
	if len(s.retries) > 0 {
		sum += uint64(s.retries[0].reply[0])
	}
	if len(s.leases) > 0 {
		sum += s.leases[len(s.leases)-1]
	}
	if len(s.handles) > 0 {
		sum += s.handles[0].id
	}
	return sum
}
