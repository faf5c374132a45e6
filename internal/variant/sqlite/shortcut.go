package sqlite

import (
	"sync/atomic"

	"ledgerline/meta"
)

// Besides records, the cache holds two things that are derived from them, under
// letters that are no table of the state.
const (
	tableShortcut = 'w'
	tablePage     = 'p'
)

// changeLog remembers when inodes last changed, as pins, so that what is derived
// from them can be checked when it is used rather than hunted down when they
// change. Inodes share cells, so it errs towards saying that one has changed.
type changeLog []atomic.Uint64 // its length is a power of two

func (l changeLog) cell(inode uint64) *atomic.Uint64 { return &l[inode&uint64(len(l)-1)] }

func (l changeLog) note(inode, pin uint64) { l.cell(inode).Store(pin) }

func (l changeLog) changedSince(inode, pin uint64) bool { return l.cell(inode).Load() > pin }

// A shortcut says where a path of plain directories leads, and replaces two
// lookups for each of its components by one in all. It is a pin that it was true
// at, and then every directory on the way, the first and the last included, as
// its number and its permissions. It holds until one of them is disturbed: moved,
// removed, or given other permissions.

// followShortcut returns the directory that path leads to, if that is known and
// the caller may search all the way into it.
func (r *reader) followShortcut(from uint64, path string) (directory uint64, ok bool) {
	r.key = r.key[:0].key(tableShortcut, from, path)
	value, _, known := r.cache.get(r.key, r.room())
	if !known {
		return 0, false
	}
	d := decoder(value)
	for trueAt := d.uint(); len(d) > 0; {
		directory = d.uint()
		if r.disturbances.changedSince(directory, trueAt) || !d.permissions().allow(r.caller, maySearch) {
			return 0, false
		}
	}
	return directory, true
}

// makeShortcut is followShortcut for a path that has none yet. It gives up on
// anything unusual, which is left to walk.
func (r *reader) makeShortcut(from uint64, path string) (directory uint64, ok bool) {
	r.shortcut = r.shortcut[:0].uint(r.applied.Load())
	at := r.find(from)
	for rest := skipSlashes(path); ; rest = skipSlashes(rest) {
		if !at.isDirectory() || !at.allow(r.caller, maySearch) {
			return 0, false
		}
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

func (r *reader) takeShortcut(from uint64, path string) (directory uint64, ok bool) {
	if directory, ok = r.followShortcut(from, path); !ok {
		directory, ok = r.makeShortcut(from, path)
	}
	return directory, ok
}

// disturb ends the shortcuts that lead through an inode.
func (w *writer) disturb(in *inode) {
	if in.isDirectory() {
		w.disturbances.note(in.number, pinOf(w.round.Number))
	}
}
