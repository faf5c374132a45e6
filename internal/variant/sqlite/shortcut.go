package sqlite

import (
	"encoding/binary"
	"hash/maphash"
	"strings"
)

const (
	// tableShortcut leads the cache's keys for shortcuts. It is no table of the state.
	tableShortcut = 'w'
	// longestWay is how many directories a shortcut can pass. Deeper paths are walked.
	longestWay = 15
)

// shortcut says where a path of plain directories leads, and replaces two lookups for
// each of its components by one in all. It holds until one of the directories is
// disturbed: moved, removed, or given other permissions.
type shortcut struct {
	// key has 128 bits of a secretly seeded hash for the path, which is several times
	// as long. So the cache can hold the shortcuts to half a million directories.
	key encoder
	// value is a pin that it was true at, and then every directory on the way, the
	// first and the last included, as its number and its permissions.
	value     encoder
	way       way
	directory uint64 // the last
}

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

// hasShortcut reports whether a path, whose last component is name, may have one.
func hasShortcut(path, name string) bool {
	return isPlainName(name) && strings.Count(path, "/") < longestWay
}

// nameShortcut sets the key of s. Path is empty or ends with a slash.
func (r *reader) nameShortcut(s *shortcut, from uint64, path string) {
	s.key = s.key[:0].key(tableShortcut, from, "")
	for _, seed := range r.pathSeeds {
		s.key = s.key.be64(maphash.String(seed, path))
	}
}

// recallShortcut fills s from the cache, if it is there, still holds, and the caller
// may search all the way into its directory.
func (r *reader) recallShortcut(s *shortcut) (ok bool) {
	if s.value, _, ok = r.cache.get(s.key, s.value[:0]); !ok {
		return false
	}
	trueAt, d := binary.BigEndian.Uint64(s.value), decoder(s.value[8:])
	for s.way.length = 0; len(d) > 0; s.way.add(s.directory) {
		if s.directory = d.uint(); !d.permissions().allow(r.caller, maySearch) {
			return false
		}
	}
	return !s.way.wasDisturbed(&r.disturbances, trueAt)
}

// beginShortcut makes s the shortcut that leads nowhere but to its start.
func (r *reader) beginShortcut(s *shortcut, from, now uint64) bool {
	s.value, s.way.length = s.value[:0].be64(now), 0
	return r.extendShortcut(s, r.find(from), now)
}

// extendShortcut leads s on to a directory, and caches it under its key. Both were
// found to hold after the round of the pin now was applied.
func (r *reader) extendShortcut(s *shortcut, to node, now uint64) bool {
	if !to.isDirectory() || !to.allow(r.caller, maySearch) {
		return false
	}
	binary.BigEndian.PutUint64(s.value, now)
	s.value, s.directory = s.value.uint(to.number).permissions(to.permissions), to.number
	s.way.add(to.number)
	r.cache.put(s.key, s.value, true, 0)
	return true
}

// takeShortcut sets s to the shortcut of a path, which it makes if need be from the
// one to the directory above. It gives up on anything unusual, which is left to walk.
func (r *reader) takeShortcut(s *shortcut, from uint64, path string) bool {
	if r.nameShortcut(s, from, path); r.recallShortcut(s) {
		return true
	}
	now := r.applied.Load()
	above, name := splitPath(path)
	if name == "" {
		return r.beginShortcut(s, from, now)
	}
	if !hasShortcut(path, name) || !r.takeShortcut(s, from, above) {
		return false
	}
	r.nameShortcut(s, from, path)
	return r.extendShortcut(s, r.lookup(s.directory, name), now)
}

// disturb ends the shortcuts that lead through an inode.
func (w *writer) disturb(in *inode) {
	if in.isDirectory() {
		w.disturbances.note(in.number, pinOf(w.round.Number))
	}
}
