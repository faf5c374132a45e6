package pebble

import (
	"encoding/binary"
	"strings"
	"sync/atomic"

	"ledgerline/meta"
)

const (
	// maxRouteBytes is the longest path that gets a route.
	maxRouteBytes = 512

	disturbanceSlots = 1 << 14
	everyoneSearches = 0o111
)

// A route is the outcome of walking from the root to a directory by plain names.
// It turns two searches of the cache for each component into one for the path.
// It is encoded as the clock of disturbances before the walk (8 bytes) and the
// directory (8), and then for each directory on the way, both ends included, its
// slot of disturbances (2), and its ownership unless everyone may search it.
type route string

const (
	routeHeaderBytes = 16
	hasOwnership     = 1 << 15 // beside a slot
)

func (r route) directory() uint64 { return binary.BigEndian.Uint64([]byte(r[8:routeHeaderBytes])) }

// disturbances tells when a directory was last moved, removed, or given another
// mode or owner, which outdates the routes through it. Directories share slots,
// so a route may be walked again for nothing.
type disturbances struct {
	clock atomic.Uint64
	last  [disturbanceSlots]atomic.Uint64
}

func disturbanceSlot(directory uint64) uint16 {
	return uint16(directory * 0x9e3779b97f4a7c15 >> 48 % disturbanceSlots)
}

// disturb must follow the changes that it is about, or a concurrent walk could
// date old records with the new clock. It marks the slot before it moves the
// clock, so that a walk with the new clock cannot extend an outdated route.
func (t *tree) disturb(n *node) {
	if n.isDirectory() {
		t.disturbances.last[disturbanceSlot(n.number)].Store(t.disturbances.clock.Load() + 1)
		t.disturbances.clock.Add(1)
	}
}

// passable reports whether r is current, and the caller may search all of it.
func (t *tree) passable(r route, c *meta.Caller) bool {
	d := decoder{string(r)}
	walkedAt := d.be64()
	for d.be64(); d.rest != ""; {
		hop := d.be16()
		if t.disturbances.last[hop%disturbanceSlots].Load() > walkedAt ||
			hop&hasOwnership != 0 && !d.ownership().allows(c, maySearch) {
			return false
		}
	}
	return true
}

// touchHops warms what passable reads for the last two directories of a route, if
// everyone may search them. Those nearer the root are warm as a rule.
func (t *tree) touchHops(r route) {
	for d := (decoder{string(r[max(len(r)-4, routeHeaderBytes):])}); len(d.rest) >= 2; {
		hint(&t.disturbances.last[d.be16()%disturbanceSlots])
	}
}

// routeTo returns a passable route. If there is none, for whatever reason, the
// caller takes the full walk of §5, which finds the right error.
func (t *tree) routeTo(path string, c *meta.Caller) (route, bool) {
	k := key{name: path}
	if it := t.routes.get(k); it != nil && t.passable(route(it.value()), c) {
		return route(it.value()), true
	}
	walkedAt := t.disturbances.clock.Load()
	hops, n, ok := t.lastHop(path, c)
	if !ok || !n.isDirectory() || !n.allows(c, maySearch) {
		return "", false
	}
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 128), walkedAt)
	b = append(binary.BigEndian.AppendUint64(b, n.number), hops...)
	if n.mode&everyoneSearches == everyoneSearches {
		b = binary.BigEndian.AppendUint16(b, disturbanceSlot(n.number))
	} else {
		b = n.ownership.append(binary.BigEndian.AppendUint16(b, disturbanceSlot(n.number)|hasOwnership))
	}
	return route(t.routes.put(k, b).value()), true
}

// lastHop returns the inode at a path, and the encoded hops to its directory.
func (t *tree) lastHop(path string, c *meta.Caller) (hops string, n node, ok bool) {
	if path == "" {
		n, ok = t.node(meta.Root)
		return "", n, ok
	}
	above, name, ok := t.shortcut(path, c)
	if !ok {
		return "", n, false
	}
	n, ok = t.glimpseChild(above.directory(), name)
	return string(above[routeHeaderBytes:]), n, ok
}

// shortcutFrom is shortcut for any place.
func (t *tree) shortcutFrom(at uint64, path string, c *meta.Caller) (r route, name string, ok bool) {
	if at > meta.Root {
		return "", "", false
	}
	return t.shortcut(strings.Trim(path, "/"), c)
}

// shortcut splits a path from the root into a passable route and a plain name.
func (t *tree) shortcut(path string, c *meta.Caller) (r route, name string, ok bool) {
	directory, name := splitPath(path)
	if len(directory) > maxRouteBytes || !isPlainName(name) {
		return "", "", false
	}
	r, ok = t.routeTo(directory, c)
	return r, name, ok
}

// isPlainName reports whether a path is one component, which could have an entry.
func isPlainName(path string) bool {
	return path != "" && path != "." && path != ".." && len(path) <= meta.MaxName && strings.IndexByte(path, '/') < 0
}

func splitPath(path string) (directory, name string) {
	slash := strings.LastIndexByte(path, '/')
	return path[:max(slash, 0)], path[slash+1:]
}

// glimpseChild is child without the record, for a route. It leaves the cache alone.
func (t *tree) glimpseChild(directory uint64, name string) (n node, ok bool) {
	var inode key
	if t.glimpse(key{tableEntry, directory, name}, func(value string) { inode = inodeKeyOf(value) }) {
		ok = t.glimpse(inode, func(record string) { n = nodeOf(inode.number, record) })
	}
	n.record = ""
	return n, ok
}
