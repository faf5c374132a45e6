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

func (r *reader) resolve() (subject, meta.Code) {
	from, code := r.start(r.call.At)
	if code != meta.OK {
		return subject{}, code
	}
	return r.walk(from, r.call.Path, r.call.Flags&meta.Follow != 0)
}

func (r *reader) locate(at uint64, path string, into *site) meta.Code {
	from, code := r.start(at)
	if code != meta.OK {
		return code
	}
	path = strings.TrimRight(path, "/")
	if path == "" {
		return meta.Invalid
	}
	split := strings.LastIndexByte(path, '/') + 1
	holder, code := r.walk(from, path[:split], true)
	if code != meta.OK {
		return code
	}
	into.name = path[split:]
	if code := r.checkStep(&holder.node, into.name); code != meta.OK {
		return code
	}
	if into.name == "." || into.name == ".." {
		return meta.Invalid
	}
	if into.directory = holder.decode(); into.directory.nlink == 0 {
		return meta.NotFound
	}
	if into.entry = (node{}); into.directory.size > 0 {
		into.entry = r.lookup(holder.number, into.name)
	}
	return meta.OK
}

// start returns the inode that a place starts at, if the caller can reach it.
func (r *reader) start(at uint64) (node, meta.Code) {
	n := r.find(max(at, meta.Root))
	if !n.exists() {
		return n, meta.NotFound
	}
	if r.caller.Admin || isSuperuser(r.caller) {
		return n, meta.OK
	}
	for above, visits := n, 0; above.number != meta.Root; visits++ {
		if visits == meta.MaxDepth {
			return n, meta.Loop
		}
		above = r.find(above.decode().parent)
		if !above.exists() && n.ownedBy(r.caller) {
			break
		}
		if !above.exists() || !above.allow(r.caller, maySearch) {
			return n, meta.AccessDenied
		}
	}
	return n, meta.OK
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
func (r *reader) walk(from node, path string, followLast bool) (subject, meta.Code) {
	at, links := subject{node: from}, 0
	for path = skipSlashes(path); path != ""; path = skipSlashes(path) {
		var component string
		component, path, _ = strings.Cut(path, "/")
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
