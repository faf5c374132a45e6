package pebble

import (
	"strings"

	"ledgerline/meta"
)

// subject is the inode that a request is about, and how it was found.
type subject struct {
	node
	// directory and name are the entry that the last step took, if it took one. Only
	// the writes that change the tree may count on them.
	directory uint64
	name      string
	// access is the handle's, if it was found through one.
	access meta.Access
}

// place is a located name (§5). Its target is valid if it has an entry.
type place struct {
	directory inode
	name      string
	target    node
	hasEntry  bool
}

// walk follows a path (§5).
type walk struct {
	tree     *tree
	caller   *meta.Caller
	at       subject
	rest     string // the components that remain, with no slash in front
	symlinks int
}

func trimSlashes(path string) string {
	for path != "" && path[0] == '/' {
		path = path[1:]
	}
	return path
}

func (w *walk) start(at uint64, path string) meta.Code {
	w.rest = trimSlashes(path)
	var ok bool
	if w.at.node, ok = w.tree.node(max(at, meta.Root)); !ok {
		return meta.NotFound
	}
	if w.at.number == meta.Root || w.caller.Admin || isSuperuser(w.caller) {
		return meta.OK
	}
	start := w.at.decode()
	if w.tree.listsParents() {
		return w.checkWayThroughParents(&start)
	}
	return w.checkWayFrom(start.parent)
}

// checkWayFrom checks the way from one of the start's parents up to the root.
func (w *walk) checkWayFrom(directory uint64) meta.Code {
	for range meta.MaxDepth {
		n, ok := w.tree.node(directory)
		switch {
		case !ok && w.at.ownedBy(w.caller):
			return meta.OK
		case !ok || !n.allows(w.caller, maySearch):
			return meta.AccessDenied
		case n.number == meta.Root:
			return meta.OK
		}
		directory = n.decode().parent
	}
	return meta.Loop
}

// next takes a component, and makes the checks that come before looking it up.
func (w *walk) next() (string, meta.Code) {
	name := w.rest
	if i := strings.IndexByte(name, '/'); i >= 0 {
		name = name[:i]
	}
	w.rest = trimSlashes(w.rest[len(name):])
	switch {
	case !w.at.isDirectory():
		return "", meta.NotDirectory
	case !w.at.allows(w.caller, maySearch):
		return "", meta.AccessDenied
	case len(name) > meta.MaxName:
		return "", meta.NameTooLong
	}
	return name, meta.OK
}

func (w *walk) step(name string, follow bool) meta.Code {
	n, ok := w.at.node, true
	switch name {
	case ".":
	case "..":
		n, ok = w.tree.node(n.decode().parent)
	default:
		n, ok = w.tree.child(n.number, name)
	}
	if !ok {
		return meta.NotFound
	}
	if n.kind == meta.TypeSymlink && (follow || w.rest != "") {
		return w.follow(n.decode().text)
	}
	w.at.directory, w.at.name, w.at.node = w.at.number, name, n
	return meta.OK
}

func (w *walk) follow(target string) meta.Code {
	if w.symlinks++; w.symlinks > meta.MaxSymlinks {
		return meta.Loop
	}
	if strings.HasPrefix(target, "/") {
		w.at.node = w.tree.linkedNode(meta.Root)
	}
	w.rest = trimSlashes(target + "/" + w.rest)
	return meta.OK
}

// resolve finds the inode at a call's own place.
func (t *tree) resolve(c *meta.Call) (subject, meta.Code) {
	if n, ok := t.recall(c); ok {
		return subject{node: n}, meta.OK
	}
	if r, name, ok := t.shortcutFrom(c.At, c.Path, &c.Caller); ok {
		n, ok := t.child(r.directory(), name)
		if !ok {
			return subject{}, meta.NotFound
		}
		if n.kind != meta.TypeSymlink || c.Flags&meta.Follow == 0 {
			return subject{node: n, directory: r.directory(), name: name}, meta.OK
		}
	}
	w := walk{tree: t, caller: &c.Caller}
	code := w.start(c.At, c.Path)
	for code == meta.OK && w.rest != "" {
		var name string
		if name, code = w.next(); code == meta.OK {
			code = w.step(name, c.Flags&meta.Follow != 0)
		}
	}
	return w.at, code
}

func (t *tree) locate(caller *meta.Caller, at uint64, path string) (place, meta.Code) {
	if r, name, ok := t.shortcutFrom(at, path, caller); ok {
		directory := t.linkedNode(r.directory())
		return t.placeIn(&directory, name)
	}
	w := walk{tree: t, caller: caller}
	code := w.start(at, path)
	if code == meta.OK && w.rest == "" {
		code = meta.Invalid
	}
	for code == meta.OK {
		var name string
		if name, code = w.next(); code != meta.OK {
			break
		}
		if w.rest == "" {
			return t.placeIn(&w.at.node, name)
		}
		code = w.step(name, false)
	}
	return place{}, code
}

func (t *tree) placeIn(directory *node, name string) (p place, code meta.Code) {
	if name == "." || name == ".." {
		return p, meta.Invalid
	}
	p.directory, p.name = directory.decode(), name
	if p.directory.nlink == 0 {
		return p, meta.NotFound
	}
	p.target, p.hasEntry = t.child(directory.number, name)
	return p, meta.OK
}

// checkOutside returns ifInside if ancestor is a directory that contains directory.
func (t *tree) checkOutside(directory *inode, ancestor *node, ifInside meta.Code) meta.Code {
	if !ancestor.isDirectory() {
		return meta.OK
	}
	number := directory.number
	for range meta.MaxDepth {
		switch number {
		case ancestor.number:
			return ifInside
		case meta.Root:
			return meta.OK
		}
		n := t.linkedNode(number)
		number = n.decode().parent
	}
	return meta.Loop
}

// findSubject finds the subject of a request, by its handle or its place.
func (m *machine) findSubject(c *meta.Call) (subject, meta.Code) {
	if c.Handle == 0 {
		return m.tree.resolve(c)
	}
	s, code := m.sessionOf(c)
	if code != meta.OK {
		return subject{}, code
	}
	i, ok := s.findHandle(c.Handle)
	if !ok {
		return subject{}, meta.BadHandle
	}
	return subject{node: m.tree.linkedNode(s.handles[i].inode), access: s.handles[i].access}, meta.OK
}

// findGuarded finds, decodes and guards the subject of a write.
func (m *machine) findGuarded(c *meta.Call) (subject, inode, meta.Code) {
	s, code := m.findSubject(c)
	if code != meta.OK {
		return s, inode{}, code
	}
	in := s.decode()
	return s, in, guard(c, &in)
}

func guard(c *meta.Call, in *inode) meta.Code {
	if c.IfInode != 0 && c.IfInode != in.number || c.IfVersion != 0 && c.IfVersion != in.version {
		return meta.VersionMismatch
	}
	return meta.OK
}
