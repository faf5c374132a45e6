package bolt

import (
	"cmp"
	"strings"

	"ledgerline/meta"
)

// A place is a path from a starting inode. If it is plain, which means that it goes
// through directories by their names to a last name, it has a route to the
// directory of that name. For any other path, a walk finds the answer.
type place struct {
	at    uint64
	path  string
	name  string
	route route
}

// A trip is a place whose route is being found.
type trip struct {
	*place
	dirPath string
	reached int      // how much of dirPath the route covers, or is hoped to
	key     routeKey // of that much
}

// router is a reader's scratch space for finding routes.
type router struct {
	single               [1]place
	climbing, descending []trip
	lookups              []lookup
}

// findPlace returns a place with a good route, or nil. It lasts until the next use.
func (r *reader) findPlace(at uint64, path string) *place {
	p := r.hint.place(at, path)
	if p == nil || !r.m.routes.renew(&p.route) {
		p = &r.router.single[0]
		*p = place{at: at, path: path}
		r.findRoutes(r.router.single[:])
	}
	if p.route.dir == 0 {
		return nil
	}
	return p
}

// findRoutes gives each place its name, and a route if it is plain.
func (r *reader) findRoutes(places []place) {
	t := &r.router
	t.climbing, t.descending = t.climbing[:0], t.descending[:0]
	for i := range places {
		p := &places[i]
		var dirPath string
		if dirPath, p.name = splitPath(p.path); isPlainName(p.name) && len(dirPath) <= maxRoutePath {
			t.climbing = append(t.climbing, trip{place: p, dirPath: dirPath, reached: len(dirPath)})
		}
	}
	for len(t.climbing) > 0 {
		r.climb()
	}
	for len(t.descending) > 0 {
		r.descend()
	}
}

func (r *reader) aim(t *trip, reached int) {
	t.reached, t.key = reached, r.m.routes.key(t.at, t.dirPath[:reached])
	r.m.routes.cache.warm(t.key.hash())
}

// climb looks for each trip's route in the cache. Those that fail will next try a
// shorter one.
func (r *reader) climb() {
	trips := r.router.climbing
	for i := range trips {
		r.aim(&trips[i], trips[i].reached)
	}
	r.router.climbing = trips[:0]
	for i := range trips {
		t := &trips[i]
		if way, ok := r.cachedRoute(&t.key); ok {
			t.route = way
		} else if above, name := splitPath(t.dirPath[:t.reached]); name != "" {
			t.reached = len(above)
			r.router.climbing = append(r.router.climbing, *t)
			continue
		} else {
			way = route{asOf: r.m.routes.changes.Load()}
			r.fetch(r.want(r.single[:0], recordKey{table: tableInode, number: cmp.Or(t.at, meta.Root)}))
			t.route = r.extendRoute(way, &t.key, &r.single[0])
		}
		r.goOn(t)
	}
}

// goOn has a trip descend, unless it has arrived or failed.
func (r *reader) goOn(t *trip) {
	if t.route.dir != 0 && t.reached < len(t.dirPath) {
		r.router.descending = append(r.router.descending, *t)
	}
}

// descend takes each trip one directory further.
func (r *reader) descend() {
	trips, lookups := r.router.descending, r.router.lookups[:0]
	for i := range trips {
		t := &trips[i]
		name, rest, _ := strings.Cut(t.dirPath[t.reached:], "/")
		r.aim(t, len(t.dirPath)-len(trimSlashes(rest)))
		lookups = r.want(lookups, recordKey{tableEntry, t.route.dir, name})
	}
	r.fetch(lookups)
	for i := range trips {
		lookups = r.wantChild(lookups, &lookups[i])
	}
	inodes := lookups[len(trips):]
	r.fetch(inodes)
	r.router.descending, r.router.lookups = trips[:0], lookups
	for i := range trips {
		t := &trips[i]
		t.route = r.extendRoute(t.route, &t.key, &inodes[i])
		r.goOn(t)
	}
}

// wantChild appends a lookup for an entry's inode. Without an entry it is for
// inode 0, which no store has.
func (r *reader) wantChild(lookups []lookup, entry *lookup) []lookup {
	k := recordKey{table: tableInode}
	if entry.found == present {
		k.number = entryInode(entry.value)
	}
	return r.want(lookups, k)
}
