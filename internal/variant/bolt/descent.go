package bolt

import "strings"

// On a cold machine most routes are unknown, and finding one takes two lookups
// in the store for each directory on it. Prefetch makes those in lockstep too.
// That only fills the cache of records, from which the routes are then built.

// A descent goes from a known directory towards a target's.
type descent struct {
	dir  uint64
	rest string // the path that remains
}

// findRoute gives a target its directory if its route is cached, and otherwise
// begins a descent from the longest part of it that is.
func (r *reader) findRoute(t *target) {
	if len(t.dirPath) > maxRoutePath {
		return
	}
	r.call = t.call
	for path := t.dirPath; ; {
		known, permitted, _ := r.cachedRoute(t.at, path)
		switch {
		case known.dir != 0 && !permitted:
			return
		case known.dir != 0 && len(path) == len(t.dirPath):
			t.dir = known.dir
			return
		case known.dir != 0:
			r.descents = append(r.descents, descent{known.dir, t.dirPath[len(path):]})
			return
		case path == "":
			return
		}
		path, _ = splitPath(path)
	}
}

// descend takes every descent to its end, one directory at a time.
func (r *reader) descend() {
	for len(r.descents) > 0 {
		for i := range r.descents {
			d := &r.descents[i]
			var name string
			name, d.rest, _ = strings.Cut(d.rest, "/")
			r.want(tableEntry, d.dir, name)
		}
		for i, entry := range r.getWanted() {
			if r.descents[i].dir = 0; entry.found == present {
				r.descents[i].dir = entryInode(entry.value)
			}
		}
		going := r.descents[:0]
		for _, d := range r.descents {
			if d.dir == 0 {
				continue
			}
			if r.want(tableInode, d.dir, ""); d.rest != "" {
				going = append(going, d)
			}
		}
		r.descents = going
		r.getWanted()
	}
}
