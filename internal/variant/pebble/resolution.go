package pebble

import (
	"encoding/binary"

	"ledgerline/meta"
)

// maxResolvedBytes bounds the path and record that get a resolution.
const maxResolvedBytes = 1024

// A resolution is what Prefetch found at a path, kept so that Apply and Read, and
// later calls for the same path, make one search where there would be three. It
// holds while the route is passable and the inode is unchanged, since a write that
// takes an entry from an inode also stamps or destroys it.
type resolution struct {
	copiedAt uint64 // by the clock of revisions
	inode    uint64
	route    route
	record   string // never a symlink's, so Follow makes no difference
}

func decodeResolution(encoded string) resolution {
	d := decoder{encoded}
	return resolution{d.be64(), d.be64(), route(d.bytes()), d.rest}
}

// usesResolution leaves out the writes that would outdate their resolution.
func usesResolution(c *meta.Call) bool {
	return c.At <= meta.Root && c.Path != "" && !c.Op.ChangesTree()
}

func resolutionKey(c *meta.Call) key { return key{name: c.Path} }

// recall returns the inode at a call's place, if it has a resolution that holds.
func (t *tree) recall(c *meta.Call) (node, bool) {
	if !usesResolution(c) {
		return node{}, false
	}
	if it := t.bookmarks.of(c, 0).Load(); it.holds(resolutionKey(c)) {
		if n, ok := t.resolved(c, it); ok {
			return n, true
		}
	}
	return t.resolved(c, t.resolutions.get(resolutionKey(c)))
}

// recallAndMark is recall for Prefetch, which sets the call's bookmark.
func (t *tree) recallAndMark(c *meta.Call) (node, bool) {
	var it *item
	if usesResolution(c) {
		it = t.resolutions.get(resolutionKey(c))
	}
	t.bookmarks.of(c, 0).Store(it)
	return t.resolved(c, it)
}

// resolved returns the inode of a resolution of the call's path, unless that is nil or outdated.
func (t *tree) resolved(c *meta.Call, it *item) (node, bool) {
	if it == nil {
		return node{}, false
	}
	r := decodeResolution(it.value())
	if t.revisions.changedSince(r.inode, r.copiedAt) || !t.passable(r.route, &c.Caller) {
		return node{}, false
	}
	return nodeOf(r.inode, r.record), true
}

// leaveResolution keeps what Prefetch found at a path, or reports that it cannot.
func (t *tree) leaveResolution(c *meta.Call, r resolution) bool {
	if meta.Type(r.record[0]) == meta.TypeSymlink || len(c.Path)+len(r.record) > maxResolvedBytes {
		return false
	}
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 256), r.copiedAt)
	b = append(appendBytes(binary.BigEndian.AppendUint64(b, r.inode), string(r.route)), r.record...)
	t.bookmarks.of(c, 0).Store(t.resolutions.put(resolutionKey(c), b))
	return true
}
