package bolt

import (
	"cmp"
	"encoding/binary"
	"strings"
	"sync/atomic"

	"ledgerline/meta"
)

const (
	maxRoutePath = 400 // a longer one would not fit in a set
	changeSlots  = 16 << 10
	searchByAll  = 0o111
)

// routes remembers where paths of plain directories lead, so that most requests
// need one lookup for their directory instead of two for each component.
//
// Nothing is removed when a directory moves, goes or changes its permissions.
// Instead the change is counted, and noted in the directory's slot. A route is
// good while no directory on it has a note later than the route itself.
type routes struct {
	cache     cache
	changes   atomic.Uint64
	changedAt [changeSlots]atomic.Uint64
}

// A route is encoded as uints: its directory and its birth, and then for each
// directory from the start to that one its slot and mode, followed by its uid
// and gid unless everybody may search it.
type route struct {
	dir   uint64
	birth uint64 // routes.changes before any of it was read
	chain []byte
}

// invalidate ends the routes through n. It must follow the changes to the records.
func (t *routes) invalidate(n *node) {
	if n.isDirectory() {
		change := t.changes.Load() + 1
		t.changedAt[n.number%changeSlots].Store(change)
		t.changes.Store(change)
	}
}

// splitPath returns the last component of a path and what comes before it.
func splitPath(path string) (dir, name string) {
	path = strings.TrimRight(path, "/")
	split := strings.LastIndexByte(path, '/') + 1
	return path[:split], path[split:]
}

// isPlainName reports whether a component can be the name of an entry.
func isPlainName(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= meta.MaxName
}

// routeKey builds in r.key the key of a route, and returns its hash.
func (r *reader) routeKey(at uint64, path string) uint64 {
	r.key = append(binary.AppendUvarint(r.key[:0], cmp.Or(at, meta.Root)), path...)
	return hashKey(r.key)
}

// shortcut returns the directory at a path, if the way to it is plain and the
// caller may search all of it. In any other case, a walk finds the answer.
func (r *reader) shortcut(at uint64, path string) (dir uint64, ok bool) {
	if len(path) > maxRoutePath {
		return 0, false
	}
	found, ok := r.route(at, path)
	return found.dir, ok
}

// cachedRoute returns a route that is cached and still good. Otherwise its dir
// is 0, and the ticket is for a fill.
func (r *reader) cachedRoute(at uint64, path string) (_ route, permitted bool, ticket uint64) {
	start, hash := len(r.values), r.routeKey(at, path)
	var found presence
	if r.values, found, ticket = r.m.routes.cache.get(r.values, r.key, hash); found == present {
		d := decoder{data: r.values[start:]}
		cached := route{dir: d.uint(), birth: d.uint(), chain: d.rest()}
		if good, permitted := r.checkRoute(cached); good {
			return cached, permitted, ticket
		}
	}
	return route{}, false, ticket
}

func (r *reader) route(at uint64, path string) (route, bool) {
	routes := &r.m.routes
	birth := routes.changes.Load()
	cached, permitted, ticket := r.cachedRoute(at, path)
	if cached.dir != 0 {
		return cached, permitted
	}
	parent, dir := r.lastStep(at, path)
	if !dir.isDirectory() {
		return route{}, false
	}
	start := len(r.values)
	r.values = appendUints(r.values, dir.number, birth)
	chainStart := len(r.values)
	r.values = appendUints(append(r.values, parent.chain...), dir.number%changeSlots, uint64(dir.mode))
	if dir.mode&searchByAll != searchByAll {
		r.values = appendUints(r.values, uint64(dir.uid), uint64(dir.gid))
	}
	if !r.outdated && r.err == nil {
		hash := r.routeKey(at, path)
		routes.cache.fill(r.key, hash, r.values[start:], present, ticket)
	}
	return route{dir: dir.number, birth: birth, chain: r.values[chainStart:]}, r.may(maySearch, dir.permissions)
}

// lastStep returns the inode at a plain path, if any, and the route before it.
func (r *reader) lastStep(at uint64, path string) (parent route, n node) {
	parentPath, name := splitPath(path)
	if name == "" {
		n, _ = r.node(cmp.Or(at, meta.Root))
	} else if isPlainName(name) {
		var ok bool
		if parent, ok = r.route(at, parentPath); ok {
			n, _ = r.child(parent.dir, name)
		}
	}
	return parent, n
}

func (r *reader) checkRoute(cached route) (good, permitted bool) {
	good, permitted = true, true
	for d := (decoder{data: cached.chain}); d.more(); {
		if r.m.routes.changedAt[d.uint()].Load() > cached.birth {
			good = false
		}
		if mode := uint32(d.uint()); mode&searchByAll != searchByAll {
			permitted = r.may(maySearch, permissions{mode: mode, uid: uint32(d.uint()), gid: uint32(d.uint())}) && permitted
		}
	}
	return good, permitted
}
