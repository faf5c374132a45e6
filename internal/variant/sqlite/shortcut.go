package sqlite

import "ledgerline/meta"

// tableShortcut leads the cache's keys for shortcuts. It is no table of the state.
const tableShortcut = 'w'

// A shortcut says where a path of plain directories leads, and replaces two
// lookups for each of its components by one in all. It is a pin that it was true
// at, and then every directory on the way, the first and the last included, as
// its number and its permissions. It holds until one of them is disturbed: moved,
// removed, or given other permissions.

// checkShortcut returns the directory that a shortcut leads to, if it still does
// and the caller may search all the way into it.
func (r *reader) checkShortcut(d decoder) (directory uint64, ok bool) {
	trueAt := d.uint()
	for r.way = r.way[:0]; len(d) > 0; r.way = append(r.way, uint16(directory)) {
		if directory = d.uint(); !d.permissions().allow(r.caller, maySearch) {
			return 0, false
		}
	}
	return directory, !r.wasDisturbed(r.way, trueAt)
}

// takeShortcut returns the directory that path leads to, and leaves the way there
// in r.way. It gives up on anything unusual, which is left to walk.
func (r *reader) takeShortcut(from uint64, path string) (directory uint64, ok bool) {
	r.key = r.key[:0].key(tableShortcut, from, path)
	if r.shortcut, _, ok = r.cache.get(r.key, r.shortcut[:0]); ok {
		directory, ok = r.checkShortcut(decoder(r.shortcut))
	}
	if ok {
		return directory, true
	}
	return r.makeShortcut(from, path)
}

func (r *reader) makeShortcut(from uint64, path string) (directory uint64, ok bool) {
	r.shortcut, r.way = r.shortcut[:0].uint(r.applied.Load()), r.way[:0]
	at := r.find(from)
	for rest := skipSlashes(path); ; rest = skipSlashes(rest) {
		if !at.isDirectory() || !at.allow(r.caller, maySearch) {
			return 0, false
		}
		r.way = append(r.way, uint16(at.number))
		if r.shortcut = r.shortcut.uint(at.number).permissions(at.permissions); rest == "" {
			break
		}
		var component string
		if component, rest = cutComponent(rest); len(component) > meta.MaxName {
			return 0, false
		}
		at = r.lookup(at.number, component) // "." and ".." have no entries
	}
	r.key = r.key[:0].key(tableShortcut, from, path)
	r.cache.put(r.key, r.shortcut, true, 0)
	return at.number, true
}

// wasDisturbed reports whether any directory on a way may have been, since a pin.
func (r *reader) wasDisturbed(way []uint16, pin uint64) bool {
	if r.disturbances.quietSince(pin) {
		return false
	}
	for _, directory := range way {
		if r.disturbances.changedSince(uint64(directory), pin) {
			return true
		}
	}
	return false
}

// disturb ends the shortcuts that lead through an inode.
func (w *writer) disturb(in *inode) {
	if in.isDirectory() {
		w.disturbances.note(in.number, pinOf(w.round.Number))
	}
}
