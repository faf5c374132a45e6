package model

import (
	"cmp"
	"strings"

	"ledgerline/meta"
)

// spot is an inode and the entry that leads to it (§5). A spot that was
// located always has a directory and a name, and has a nil inode if there is
// no such entry. A subject always has an inode, and has a nil directory unless
// its last step went by an entry.
type spot struct {
	inode     *inode
	directory *inode
	name      string
	access    meta.Access // of the handle that it was found through
}

// walk is a place being resolved or located.
type walk struct {
	spot
	remaining []string
	followed  int
}

func components(path string) []string {
	return strings.FieldsFunc(path, func(c rune) bool { return c == '/' })
}

func (r *request) start(at uint64, path string) (walk, meta.Code) {
	first := r.inode(cmp.Or(at, meta.Root))
	if first == nil {
		return walk{}, meta.NotFound
	}
	return walk{spot: spot{inode: first}, remaining: components(path)}, r.reachable(first)
}

// reachable checks the ways from the root to a starting inode.
func (r *request) reachable(first *inode) meta.Code {
	if first.Inode == meta.Root || r.Caller.Admin || r.superuser() {
		return meta.OK
	}
	if first.Parent == 0 {
		return meta.AccessDenied
	}
	for _, parent := range r.parents(first) {
		if r.reachableThrough(parent, first) == meta.OK {
			return meta.OK
		}
	}
	return r.reachableThrough(first.Parent, first)
}

func (r *request) reachableThrough(parent uint64, first *inode) meta.Code {
	for visit, directory := range r.ancestry(parent) {
		switch {
		case visit > meta.MaxDepth:
			return meta.Loop
		case directory == nil:
			return failIf(!r.owns(first), meta.AccessDenied)
		case !r.may(search, directory):
			return meta.AccessDenied
		}
	}
	return meta.OK
}

// searchable makes checks 1 to 3 of a step.
func (r *request) searchable(current *inode, name string) meta.Code {
	return cmp.Or(
		failIf(!isDirectory(current), meta.NotDirectory),
		r.need(search, current),
		failIf(len(name) > meta.MaxName, meta.NameTooLong),
	)
}

func (r *request) step(w *walk, follow bool) meta.Code {
	current, name := w.inode, w.remaining[0]
	w.remaining = w.remaining[1:]
	if code := r.searchable(current, name); code != meta.OK {
		return code
	}
	switch name {
	case ".":
		w.spot = spot{inode: current}
	case "..":
		w.spot = spot{inode: r.inode(current.Parent)}
	default:
		w.spot = spot{inode: r.child(current, name), directory: current, name: name}
	}
	if w.inode == nil {
		return meta.NotFound
	}
	if w.inode.Type != meta.TypeSymlink || len(w.remaining) == 0 && !follow {
		return meta.OK
	}
	if w.followed == meta.MaxSymlinks {
		return meta.Loop
	}
	w.followed++
	target := w.inode.Text
	w.remaining = append(components(target), w.remaining...)
	if strings.HasPrefix(target, "/") {
		current = r.inode(meta.Root)
	}
	w.spot = spot{inode: current}
	return meta.OK
}

func (r *request) resolve(at uint64, path string) (spot, meta.Code) {
	w, code := r.start(at, path)
	for code == meta.OK && len(w.remaining) > 0 {
		code = r.step(&w, r.has(meta.Follow))
	}
	return w.spot, code
}

func (r *request) locate(at uint64, path string) (spot, meta.Code) {
	w, code := r.start(at, path)
	code = cmp.Or(code, failIf(len(w.remaining) == 0, meta.Invalid))
	for code == meta.OK && len(w.remaining) > 1 {
		code = r.step(&w, false)
	}
	if code != meta.OK {
		return spot{}, code
	}
	directory, name := w.inode, w.remaining[0]
	return spot{inode: r.child(directory, name), directory: directory, name: name}, cmp.Or(
		r.searchable(directory, name),
		failIf(name == "." || name == "..", meta.Invalid),
		failIf(directory.Nlink == 0, meta.NotFound),
	)
}

func (r *request) subject() (spot, meta.Code) {
	if r.Handle == 0 {
		return r.resolve(r.At, r.Path)
	}
	if _, code := r.ownSession(); code != meta.OK {
		return spot{}, code
	}
	value, ok := r.get(handleKey(r.Session, r.Handle))
	if !ok {
		return spot{}, meta.BadHandle
	}
	h := decodeHandle(value)
	return spot{inode: r.inode(h.inode), access: h.access}, meta.OK
}

// guardedSubject finds the subject and guards it.
func (r *request) guardedSubject() (spot, meta.Code) {
	s, code := r.subject()
	if code != meta.OK {
		return s, code
	}
	return s, r.guard(s.inode)
}
