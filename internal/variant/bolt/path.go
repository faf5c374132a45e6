package bolt

import (
	"cmp"
	"strings"

	"ledgerline/meta"
)

// A subject is the inode that a request is about, and how it was found.
type subject struct {
	node
	dir    uint64      // the directory of the entry that led to it, or 0
	name   string      // that entry's name
	access meta.Access // of the handle that led to it
}

// A location is a name in a directory.
type location struct {
	dir   inode
	name  string
	child node // the entry's inode, if there is one
}

// subject finds the call's subject.
func (r *reader) subject() (subject, meta.Code) {
	if r.call.Handle == 0 {
		return r.resolve(r.call.At, r.call.Path)
	}
	s := r.m.sessions.get(r.call.Session)
	if code := s.admit(r.call); code != meta.OK {
		return subject{}, code
	}
	h, ok := s.handles.Get(r.call.Handle)
	if !ok {
		return subject{}, meta.BadHandle
	}
	n, ok := r.linkedNode(h.inode)
	if !ok {
		return subject{}, meta.NotFound
	}
	return subject{node: n, access: h.access}, meta.OK
}

// guardedSubject finds the call's subject and guards it.
func (r *reader) guardedSubject() (subject, meta.Code) {
	s, code := r.subject()
	if code == meta.OK && !r.passesGuard(&s.node) {
		code = meta.VersionMismatch
	}
	return s, code
}

func (r *reader) resolve(at uint64, path string) (s subject, code meta.Code) {
	if code = r.checkStart(at); code != meta.OK {
		return s, code
	}
	follow := r.hasFlag(meta.Follow)
	switch s, ok := r.plainEntry(at, path); {
	case ok && !s.exists():
		return s, meta.NotFound
	case ok && (s.kind != meta.TypeSymlink || !follow):
		return s, meta.OK
	}
	return r.walk(at, path, follow)
}

// plainEntry returns the entry at the end of a path, if that needs no walk. The
// subject's node does not exist if the directory has no such entry.
func (r *reader) plainEntry(at uint64, path string) (s subject, ok bool) {
	p := r.findPlace(at, path)
	if p == nil || !r.maySearchAll(&p.route) {
		return s, false
	}
	s.dir, s.name = p.route.dir, p.name
	s.node, _ = r.child(s.dir, s.name)
	return s, true
}

func (r *reader) locate(at uint64, path string) (l location, code meta.Code) {
	if code = r.checkStart(at); code != meta.OK {
		return l, code
	}
	if entry, ok := r.plainEntry(at, path); ok {
		dir, ok := r.linkedNode(entry.dir)
		if !ok {
			return l, meta.NotFound
		}
		if l = (location{dir: dir.decode(), name: entry.name, child: entry.node}); l.dir.nlink == 0 {
			return l, meta.NotFound
		}
		return l, meta.OK
	}
	if path, l.name = splitPath(path); l.name == "" {
		return l, meta.Invalid
	}
	s, code := r.walk(at, path, true)
	if code != meta.OK {
		return l, code
	}
	if code = r.checkStep(&s.node, l.name); code != meta.OK {
		return l, code
	}
	if !isPlainName(l.name) {
		return l, meta.Invalid
	}
	if l.dir = s.decode(); l.dir.nlink == 0 {
		return l, meta.NotFound
	}
	l.child, _ = r.child(s.number, l.name)
	return l, meta.OK
}

// checkStart checks that a path's starting inode exists, and that the caller
// could have walked to it.
func (r *reader) checkStart(at uint64) meta.Code {
	if at == 0 || at == meta.Root {
		return meta.OK
	}
	start, ok := r.node(at)
	if !ok {
		return meta.NotFound
	}
	if r.call.Caller.Admin || r.isSuperuser() {
		return meta.OK
	}
	// Version 1 leaves every inode exactly one parent, so this serves both versions.
	first := start.decode().parent
	if first == noDirectory {
		return meta.AccessDenied
	}
	code := r.checkWay(&start, first)
	if code == meta.OK {
		return code
	}
	for d := (decoder{data: r.parentsRecord(&start)}); d.more(); {
		if r.checkWay(&start, d.uint()) == meta.OK {
			return meta.OK
		}
	}
	return code
}

// checkWay checks that the caller may search dir, which is a parent of start, and
// all directories above it.
func (r *reader) checkWay(start *node, dir uint64) meta.Code {
	for range meta.MaxDepth {
		n, ok := r.node(dir)
		switch {
		case !ok && r.owns(start):
			return meta.OK
		case !ok || !r.may(maySearch, n.permissions):
			return meta.AccessDenied
		case dir == meta.Root:
			return meta.OK
		}
		dir = n.decode().parent
	}
	return meta.Loop
}

func (r *reader) checkStep(dir *node, name string) meta.Code {
	switch {
	case !dir.isDirectory():
		return meta.NotDirectory
	case !r.may(maySearch, dir.permissions):
		return meta.AccessDenied
	case len(name) > meta.MaxName:
		return meta.NameTooLong
	}
	return meta.OK
}

// walk steps through the components of a path, one by one.
func (r *reader) walk(at uint64, path string, followLast bool) (s subject, code meta.Code) {
	var ok bool
	if s.node, ok = r.node(cmp.Or(at, meta.Root)); !ok {
		return s, meta.NotFound
	}
	followed := 0
	for path = trimSlashes(path); path != ""; path = trimSlashes(path) {
		name := path
		if end := strings.IndexByte(path, '/'); end >= 0 {
			name = path[:end]
		}
		path = trimSlashes(path[len(name):])
		next, code := r.step(&s.node, name)
		if code != meta.OK {
			return s, code
		}
		if next.kind != meta.TypeSymlink || path == "" && !followLast {
			s.dir, s.name, s.node = s.number, name, next
			continue
		}
		if followed++; followed > meta.MaxSymlinks {
			return s, meta.Loop
		}
		if path = string(next.decode().text) + "/" + path; path[0] == '/' {
			s.node, _ = r.linkedNode(meta.Root)
		}
	}
	return s, meta.OK
}

func trimSlashes(path string) string {
	for path != "" && path[0] == '/' {
		path = path[1:]
	}
	return path
}

func (r *reader) step(dir *node, name string) (next node, code meta.Code) {
	if code = r.checkStep(dir, name); code != meta.OK {
		return next, code
	}
	switch name {
	case ".":
		next = *dir
	case "..":
		next, _ = r.node(dir.decode().parent)
	default:
		next, _ = r.child(dir.number, name)
	}
	if !next.exists() {
		code = meta.NotFound
	}
	return next, code
}

// checkOutside answers ifInside if ancestor is a directory that contains dir.
func (r *reader) checkOutside(ancestor *node, dir node, ifInside meta.Code) meta.Code {
	if !ancestor.isDirectory() {
		return meta.OK
	}
	for visit := 1; visit <= meta.MaxDepth; visit++ {
		if dir.number == ancestor.number {
			return ifInside
		}
		if dir.number == meta.Root || !dir.exists() {
			return meta.OK
		}
		dir, _ = r.linkedNode(dir.decode().parent)
	}
	return meta.Loop
}
