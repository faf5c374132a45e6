package sqlite

import (
	"strings"

	"ledgerline/meta"
)

// subject is the inode that a request is about, and how it was found (spec §5).
type subject struct {
	node
	// directory and name are the entry that led to it. Directory is 0 if none did.
	directory uint64
	name      string
	// access is that of the handle that led to it.
	access meta.Access
}

// site is a located place: a name in a directory, and its inode if it has one.
type site struct {
	directory inode
	name      string
	entry     node
}

func (r *reader) subject() (subject, meta.Code) {
	if r.call.Handle == 0 {
		return r.resolve()
	}
	s, code := r.sessionOf(r.call)
	if code != meta.OK {
		return subject{}, code
	}
	h, ok := s.handles[r.call.Handle]
	if !ok {
		return subject{}, meta.BadHandle
	}
	return subject{node: r.load(h.inode), access: h.access}, meta.OK
}

// splitPath returns a path's last component, and what comes before it.
func splitPath(path string) (before, last string) {
	path = strings.TrimRight(path, "/")
	split := strings.LastIndexByte(path, '/') + 1
	return path[:split], path[split:]
}

func isPlainName(s string) bool { return s != "" && s != "." && s != ".." && len(s) <= meta.MaxName }

func (r *reader) resolve() (subject, meta.Code) {
	at, follow := max(r.call.At, meta.Root), r.call.Flags&meta.Follow != 0
	if code := r.checkStart(at); code != meta.OK {
		return subject{}, code
	}
	switch s, ok := r.resolveQuickly(at, r.call.Path); {
	case ok && !s.exists():
		return s, meta.NotFound
	case ok && (!follow || s.kind != meta.TypeSymlink):
		return s, meta.OK
	}
	return r.walk(at, r.call.Path, follow)
}

func (r *reader) locate(at uint64, path string, into *site) meta.Code {
	at = max(at, meta.Root)
	if code := r.checkStart(at); code != meta.OK {
		return code
	}
	if s, ok := r.resolveQuickly(at, path); ok {
		holder := r.load(s.directory)
		*into = site{holder.decode(), s.name, s.node}
	} else if code := r.walkToSite(at, path, into); code != meta.OK {
		return code
	}
	if into.directory.nlink == 0 {
		return meta.NotFound
	}
	return meta.OK
}

func (r *reader) walkToSite(from uint64, path string, into *site) meta.Code {
	before, name := splitPath(path)
	holder, code := r.walk(from, before, true)
	switch {
	case code != meta.OK:
		return code
	case name == "":
		return meta.Invalid
	}
	if code := r.checkStep(&holder.node, name); code != meta.OK {
		return code
	}
	if !isPlainName(name) {
		return meta.Invalid
	}
	*into = site{holder.decode(), name, r.lookup(holder.number, name)}
	return meta.OK
}

// checkStart checks that the caller can reach the inode that a place starts at.
func (r *reader) checkStart(at uint64) meta.Code {
	if at == meta.Root {
		return meta.OK
	}
	n := r.find(at)
	if !n.exists() {
		return meta.NotFound
	}
	if r.caller.Admin || isSuperuser(r.caller) {
		return meta.OK
	}
	in := n.decode()
	var room parentsRoom
	answer := meta.AccessDenied
	for i, parent := range r.parentsOf(&in, &room) {
		code := r.checkWay(&n, parent)
		if code == meta.OK {
			return meta.OK
		}
		if i == 0 {
			answer = code
		}
	}
	return answer
}

// checkWay checks the directories from one of an inode's parents up to the root.
func (r *reader) checkWay(n *node, directory uint64) meta.Code {
	for range meta.MaxDepth {
		above := r.find(directory)
		switch {
		case !above.exists() && n.ownedBy(r.caller):
			return meta.OK
		case !above.exists() || !above.allow(r.caller, maySearch):
			return meta.AccessDenied
		case directory == meta.Root:
			return meta.OK
		}
		directory = above.decode().parent
	}
	return meta.Loop
}

func (r *reader) checkStep(from *node, component string) meta.Code {
	switch {
	case !from.isDirectory():
		return meta.NotDirectory
	case !from.allow(r.caller, maySearch):
		return meta.AccessDenied
	case len(component) > meta.MaxName:
		return meta.NameTooLong
	}
	return meta.OK
}

// walk steps through every component of path.
func (r *reader) walk(from uint64, path string, followLast bool) (subject, meta.Code) {
	at, links := subject{node: r.find(from)}, 0
	if !at.exists() { // the root, before genesis
		return at, meta.NotFound
	}
	for path = skipSlashes(path); path != ""; path = skipSlashes(path) {
		var component string
		component, path = cutComponent(path)
		if code := r.checkStep(&at.node, component); code != meta.OK {
			return at, code
		}
		next := r.step(&at.node, component)
		if !next.exists() {
			return at, meta.NotFound
		}
		if next.kind != meta.TypeSymlink || !followLast && skipSlashes(path) == "" {
			at.directory, at.name, at.node = at.number, component, next
			continue
		}
		if links++; links > meta.MaxSymlinks {
			return at, meta.Loop
		}
		if path = string(next.decode().text) + "/" + path; path[0] == '/' {
			at.node = r.load(meta.Root)
		}
	}
	return at, meta.OK
}

func (r *reader) step(from *node, component string) node {
	switch component {
	case ".":
		return *from
	case "..":
		return r.find(from.decode().parent)
	}
	return r.lookup(from.number, component)
}

func cutComponent(path string) (component, rest string) {
	component, rest, _ = strings.Cut(path, "/")
	return component, rest
}

func skipSlashes(path string) string {
	for path != "" && path[0] == '/' {
		path = path[1:]
	}
	return path
}

// checkOutside returns inside if the directory outer contains the directory inner.
func (r *reader) checkOutside(outer uint64, inner node, inside meta.Code) meta.Code {
	for range meta.MaxDepth {
		switch inner.number {
		case outer:
			return inside
		case meta.Root:
			return meta.OK
		}
		inner = r.load(inner.decode().parent)
	}
	return meta.Loop
}
