package check

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"ledgerline/meta"
)

// model is what an arena holds, sorted by path. It is never changed in place.
// It knows of spec/SPEC.md §5 and §6 only what an owner can see without
// symlinks, and its paths start below the arena, whose own is empty.
type model []entry

// entry is a name. Names of one file share its mark, the size that it was
// created with; a directory has mark 0.
type entry struct {
	path       string
	mark, size uint64
}

func (e entry) isDir() bool { return e.mark == 0 }

func parent(p string) string { return strings.TrimSuffix(p[:len(p)-len(path.Base(p))], "/") }

func within(p, dir string) bool { return dir == "" || p == dir || strings.HasPrefix(p, dir+"/") }

func (m model) find(p string) (entry, bool) {
	if i := slices.IndexFunc(m, func(e entry) bool { return e.path == p }); i >= 0 {
		return m[i], true
	}
	return entry{}, p == ""
}

// locate checks the way to a path's directory.
func (m model) locate(p string) meta.Code {
	if p == "" {
		return meta.OK
	}
	dir, code := m.resolve(parent(p))
	if code == meta.OK && !dir.isDir() {
		return meta.NotDirectory
	}
	return code
}

func (m model) resolve(p string) (entry, meta.Code) {
	if code := m.locate(p); code != meta.OK {
		return entry{}, code
	}
	if e, found := m.find(p); found {
		return e, meta.OK
	}
	return entry{}, meta.NotFound
}

// vacant checks that a path can be given an entry.
func (m model) vacant(p string) meta.Code {
	if _, found := m.find(p); found {
		return meta.Exists
	}
	return m.locate(p)
}

func (m model) children(dir string) model {
	return slices.DeleteFunc(slices.Clone(m), func(e entry) bool { return parent(e.path) != dir })
}

func (m model) without(p string) model {
	return slices.DeleteFunc(slices.Clone(m), func(e entry) bool { return e.path == p })
}

func (m model) with(e entry) model { return append(slices.Clone(m), e).sorted() }

func (m model) sorted() model {
	slices.SortFunc(m, func(a, b entry) int { return strings.Compare(a.path, b.path) })
	return m
}

// show is showAttr for the inode of an entry.
func (m model) show(e entry) string {
	attr := meta.Attr{Type: meta.TypeFile, Mode: fileMode, Size: e.size}
	if e.isDir() {
		attr = meta.Attr{Type: meta.TypeDirectory, Mode: dirMode, Nlink: 2}
	}
	for _, other := range m {
		inside := e.isDir() && parent(other.path) == e.path
		if inside {
			attr.Size++
		}
		if inside && other.isDir() || !e.isDir() && other.mark == e.mark {
			attr.Nlink++
		}
	}
	return showAttr(&attr)
}

// showAttr is the part of an inode that the model can foretell.
func showAttr(a *meta.Attr) string {
	return fmt.Sprintf("{type %d mode %o size %d nlink %d}", a.Type, a.Mode, a.Size, a.Nlink)
}

// showAnswer is an answer in the form that step foretells.
func showAnswer(op meta.Op, a answer) string {
	if a.err != nil {
		return a.code().String()
	}
	shown := "OK"
	for name, attr := range a.reply.Page.All() {
		shown += " " + name + showAttr(attr)
	}
	if op != meta.OpList && a.reply.Attr.Inode != 0 {
		shown += " " + showAttr(&a.reply.Attr)
	}
	return shown
}

// step returns the state after a request, and its answer.
func (m model) step(r *meta.Request) (model, string) {
	next, code := m.apply(r)
	if code != meta.OK {
		return m, code.String()
	}
	shown := "OK"
	switch subject, _ := next.find(r.Path); r.Op {
	case meta.OpUnlink, meta.OpRmdir, meta.OpRename:
	case meta.OpList:
		for _, e := range m.children(r.Path) {
			shown += " " + path.Base(e.path) + m.show(e)
		}
	default:
		shown += " " + next.show(subject)
	}
	return next, shown
}

// apply returns a state that counts only if the code is OK.
func (m model) apply(r *meta.Request) (model, meta.Code) {
	switch r.Op {
	case meta.OpCreate, meta.OpMkdir:
		return m.with(entry{r.Path, r.Size, r.Size}), m.vacant(r.Path)
	case meta.OpRename:
		return m.rename(r)
	}
	subject, code := m.resolve(r.Path)
	switch {
	case code != meta.OK:
		return m, code
	case r.Op == meta.OpLink:
		if code = m.vacant(r.ToPath); code == meta.OK && subject.isDir() {
			code = meta.NotPermitted
		}
		return m.with(entry{r.ToPath, subject.mark, subject.size}), code
	case (r.Op == meta.OpList || r.Op == meta.OpRmdir) && !subject.isDir():
		return m, meta.NotDirectory
	case (r.Op == meta.OpUnlink || r.Op == meta.OpSetAttr) && subject.isDir():
		return m, meta.IsDirectory
	case r.Op == meta.OpRmdir && len(m.children(r.Path)) > 0:
		return m, meta.NotEmpty
	case r.Op == meta.OpUnlink || r.Op == meta.OpRmdir:
		return m.without(r.Path), meta.OK
	case r.Op == meta.OpSetAttr:
		m = slices.Clone(m)
		for i := range m {
			if m[i].mark == subject.mark {
				m[i].size = r.Size
			}
		}
	}
	return m, meta.OK
}

func (m model) rename(r *meta.Request) (model, meta.Code) {
	for _, code := range []meta.Code{m.locate(r.Path), m.locate(r.ToPath)} {
		if code != meta.OK {
			return m, code
		}
	}
	source, found := m.find(r.Path)
	target, replaces := m.find(r.ToPath)
	exchange := r.Flags&meta.Exchange != 0
	switch {
	case !found, exchange && !replaces:
		return m, meta.NotFound
	case replaces && r.Flags&meta.NoReplace != 0:
		return m, meta.Exists
	case replaces && (r.Path == r.ToPath || !source.isDir() && source.mark == target.mark):
		return m, meta.OK
	case within(r.ToPath, r.Path), exchange && within(r.Path, r.ToPath):
		return m, meta.Invalid
	case within(r.Path, r.ToPath):
		return m, meta.NotEmpty
	case exchange || !replaces:
	case source.isDir() && !target.isDir():
		return m, meta.NotDirectory
	case !source.isDir() && target.isDir():
		return m, meta.IsDirectory
	case len(m.children(r.ToPath)) > 0:
		return m, meta.NotEmpty
	}
	var next model
	for _, e := range m {
		switch {
		case within(e.path, r.Path):
			e.path = r.ToPath + e.path[len(r.Path):]
		case within(e.path, r.ToPath) && exchange:
			e.path = r.Path + e.path[len(r.ToPath):]
		case e.path == r.ToPath:
			continue
		}
		next = append(next, e)
	}
	return next.sorted(), meta.OK
}
