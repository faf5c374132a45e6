package sqlite

import (
	"encoding/binary"
	"strings"

	"ledgerline/meta"
)

const (
	// tableShortcut leads the cache's keys for shortcuts. It is no table of the state.
	tableShortcut = 'w'
	// longestWay is how many directories a shortcut can pass. Deeper paths are walked.
	longestWay = 15
)

// A shortcut says where a path of plain directories leads, and replaces two
// lookups for each of its components by one in all. It is a pin that it was true
// at, and then every directory on the way, the first and the last included, as
// its number and its permissions. It holds until one of them is disturbed: moved,
// removed, or given other permissions.

// way is the low bits of the numbers of a shortcut's directories.
type way struct {
	directories [longestWay]uint16
	length      uint8
}

func (w *way) add(directory uint64) {
	w.directories[w.length] = uint16(directory)
	w.length++
}

// wasDisturbed reports whether any directory on the way may have been, since a pin.
func (w *way) wasDisturbed(disturbances *changeLog, pin uint64) bool {
	if disturbances.quietSince(pin) {
		return false
	}
	for _, directory := range w.directories[:w.length] {
		if disturbances.changedSince(uint64(directory), pin) {
			return true
		}
	}
	return false
}

func (r *reader) shortcutKey(from uint64, path string) []byte {
	r.key = r.key[:0].key(tableShortcut, from, path)
	return r.key
}

// checkShortcut returns the directory that r.shortcut leads to, if it still does
// and the caller may search all the way into it.
func (r *reader) checkShortcut() (directory uint64, ok bool) {
	trueAt, d := binary.BigEndian.Uint64(r.shortcut), decoder(r.shortcut[8:])
	for r.way.length = 0; len(d) > 0; r.way.add(directory) {
		if directory = d.uint(); !d.permissions().allow(r.caller, maySearch) {
			return 0, false
		}
	}
	return directory, !r.way.wasDisturbed(&r.disturbances, trueAt)
}

// takeShortcut returns the directory that path leads to, and leaves the shortcut in
// r.shortcut and r.way. It gives up on anything unusual, which is left to walk.
func (r *reader) takeShortcut(from uint64, path string) (directory uint64, ok bool) {
	if r.shortcut, _, ok = r.cache.get(r.shortcutKey(from, path), r.shortcut[:0]); ok {
		directory, ok = r.checkShortcut()
	}
	if ok {
		return directory, true
	}
	return r.makeShortcut(from, path)
}

// makeShortcut extends the shortcut to the directory above. Path is empty or ends
// with a slash.
func (r *reader) makeShortcut(from uint64, path string) (directory uint64, ok bool) {
	now := r.applied.Load()
	var at node
	switch before, name := splitPath(path); {
	case name == "":
		r.shortcut, r.way.length = r.shortcut[:0].be64(now), 0
		at = r.find(from)
	case len(name) <= meta.MaxName && strings.Count(path, "/") < longestWay:
		if above, ok := r.takeShortcut(from, before); ok {
			at = r.lookup(above, name) // "." and ".." have no entries
		}
	}
	if !at.isDirectory() || !at.allow(r.caller, maySearch) {
		return 0, false
	}
	binary.BigEndian.PutUint64(r.shortcut, now)
	r.shortcut = r.shortcut.uint(at.number).permissions(at.permissions)
	r.way.add(at.number)
	r.cache.put(r.shortcutKey(from, path), r.shortcut, true, 0)
	return at.number, true
}

// disturb ends the shortcuts that lead through an inode.
func (w *writer) disturb(in *inode) {
	if in.isDirectory() {
		w.disturbances.note(in.number, pinOf(w.round.Number))
	}
}
