package sqlite

import (
	"sync/atomic"

	"ledgerline/meta"
)

// tableShortcut leads the cache's keys for shortcuts. It is no table of the state.
const tableShortcut = 'w'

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

// checkShortcut returns the directory that a shortcut leads to, if it still does
// and the caller may search all the way into it.
func (r *reader) checkShortcut(d decoder) (directory uint64, ok bool) {
	for trueAt := d.uint(); len(d) > 0; {
		directory = d.uint()
		if r.disturbances.changedSince(directory, trueAt) || !d.permissions().allow(r.caller, maySearch) {
			return 0, false
		}
	}
	return directory, true
}

// takeShortcut returns the directory that path leads to, and leaves the way there
// in r.shortcut. It gives up on anything unusual, which is left to walk.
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

// A finding is the whole result of resolving a place: a pin that it was true at,
// the inode's number and record, and the shortcut to its directory. Prefetch
// leaves findings in a small cache of their own, so that Apply and Read make one
// lookup where they would make three. The entry needs no check, because an inode
// cannot lose a name without being touched.

// recall returns the subject of the call's place, if a finding of it still holds.
func (r *reader) recall(from uint64, name string) (s subject, ok bool) {
	r.key = r.key[:0].key(tableShortcut, from, r.call.Path)
	finding, _, known := r.findings.get(r.key, r.room())
	if !known {
		return s, false
	}
	d := decoder(r.keep(finding))
	trueAt, inode, record := d.uint(), d.uint(), d.bytes()
	if r.touches.changedSince(inode, trueAt) {
		return s, false
	}
	directory, ok := r.checkShortcut(d)
	return subject{node: decodeNode(inode, record), directory: directory, name: name}, ok
}

// remember makes a finding of an inode in the directory of r.shortcut.
func (r *reader) remember(from, trueAt uint64, n *node) {
	r.key = r.key[:0].key(tableShortcut, from, r.call.Path)
	finding := encoder(r.room()).uint(trueAt).uint(n.number).bytes(n.record)
	r.findings.put(r.key, append(finding, r.shortcut...), true, 0)
}

// resolveQuickly finds the call's subject without following it, or that there is
// none, unless its path is unusual.
func (r *reader) resolveQuickly(from uint64) (s subject, ok bool) {
	before, name := splitPath(r.call.Path)
	if !isPlainName(name) {
		return s, false
	}
	if s, ok = r.recall(from, name); ok {
		return s, true
	}
	now := r.applied.Load()
	directory, ok := r.takeShortcut(from, before)
	if !ok {
		return s, false
	}
	s = subject{node: r.lookup(directory, name), directory: directory, name: name}
	if r.prefetching && s.exists() {
		r.remember(from, now, &s.node)
	}
	return s, true
}

// disturb ends the shortcuts that lead through an inode.
func (w *writer) disturb(in *inode) {
	if in.isDirectory() {
		w.disturbances.note(in.number, pinOf(w.round.Number))
	}
}
