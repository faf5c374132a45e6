package bolt

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/dchest/siphash"

	"ledgerline/meta"
)

const (
	maxRoutePath = 1024 // finding a route that is not cached hashes each start of its path
	changeSlots  = 32 << 10
	searchByAll  = 0o111
)

// routes remembers where paths of plain directories lead, so that most requests
// need one lookup for their directory instead of two for each component.
//
// Nothing is removed when a directory moves, goes or changes its permissions.
// Instead the change is counted, and noted in the directory's slot. A route is
// good while no directory on it has a note later than the route itself.
type routes struct {
	cache     *cache
	secret    [2]uint64 // a machine's own, so that it finds no route of an earlier one
	changes   atomic.Uint64
	changedAt [changeSlots]atomic.Uint64
}

// A route leads from a starting inode to a directory.
type route struct {
	dir  uint64 // 0 if there is no route
	asOf uint64 // a count of routes.changes at which it was good
	// slots holds the slot of each directory on the way, in 16 bits. guards holds as
	// uints the mode, uid and gid of those that not everybody may search.
	slots, guards []byte
}

// A routeKey stands for a start and a path. It is their 128-bit SipHash, under a
// key that clients do not know, so two never share one.
type routeKey [16]byte

func (k *routeKey) hash() uint64 { return binary.LittleEndian.Uint64(k[:]) }

func (t *routes) init(c *cache) { t.cache, t.secret = c, [2]uint64{rand.Uint64(), rand.Uint64()} }

func (t *routes) key(at uint64, path string) (k routeKey) {
	low, high := siphash.Hash128(t.secret[0]^cmp.Or(at, meta.Root), t.secret[1], bytesOf(path))
	binary.LittleEndian.PutUint64(k[:], low)
	binary.LittleEndian.PutUint64(k[8:], high)
	return k
}

// invalidate ends the routes through n. It must follow the changes to the records.
func (t *routes) invalidate(n *node) {
	if n.isDirectory() {
		change := t.changes.Load() + 1
		t.changedAt[n.number%changeSlots].Store(change)
		t.changes.Store(change)
	}
}

// renew reports whether a route is still good, and if so brings it up to date.
func (t *routes) renew(way *route) bool {
	changes := t.changes.Load()
	for i := 0; i < len(way.slots) && changes != way.asOf; i += 2 {
		if t.changedAt[binary.LittleEndian.Uint16(way.slots[i:])].Load() > way.asOf {
			return false
		}
	}
	way.asOf = changes
	return true
}

func (r *reader) maySearchAll(way *route) bool {
	for d := (decoder{data: way.guards}); d.more(); {
		if !r.may(maySearch, permissions{mode: uint32(d.uint()), uid: uint32(d.uint()), gid: uint32(d.uint())}) {
			return false
		}
	}
	return true
}

// cachedRoute returns a route, if it is cached and still good.
func (r *reader) cachedRoute(k *routeKey) (route, bool) {
	start := len(r.values)
	var found presence
	if r.values, found = r.m.routes.cache.get(r.values, k[:], k.hash()); found != present {
		return route{}, false
	}
	way := decodeRoute(r.values[start:])
	return way, r.m.routes.renew(&way)
}

func decodeRoute(encoded []byte) route {
	d := decoder{data: slices.Clip(encoded)}
	return route{dir: d.uint(), asOf: d.uint(), slots: d.bytes(), guards: d.rest()}
}

// extendRoute caches and returns a route that goes one step further, to the inode
// that was looked up. There is none unless that is a directory.
func (r *reader) extendRoute(way route, k *routeKey, inode *lookup) route {
	var dir node
	if inode.found == present {
		dir.parse(inode.number, inode.value)
	}
	if !dir.isDirectory() {
		return route{}
	}
	encoded := append(appendUints(r.values, dir.number, way.asOf, uint64(len(way.slots)+2)), way.slots...)
	encoded = append(binary.LittleEndian.AppendUint16(encoded, uint16(dir.number%changeSlots)), way.guards...)
	if dir.mode&searchByAll != searchByAll {
		encoded = appendUints(encoded, uint64(dir.mode), uint64(dir.uid), uint64(dir.gid))
	}
	r.values, encoded = encoded, encoded[len(r.values):]
	r.m.routes.cache.put(k[:], k.hash(), encoded, present)
	return decodeRoute(encoded)
}

// splitPath returns the last component of a path and what comes before it.
func splitPath(path string) (dir, name string) {
	for path != "" && path[len(path)-1] == '/' {
		path = path[:len(path)-1]
	}
	split := strings.LastIndexByte(path, '/') + 1
	return path[:split], path[split:]
}

// isPlainName reports whether a component can be the name of an entry.
func isPlainName(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= meta.MaxName
}
