package badger

import (
	"strings"

	"ledgerline/meta"
)

// subject is the inode that a request is about, and how it was found.
type subject struct {
	inode
	// dir and name are the entry of the last step. dir is 0 if there was none.
	dir  uint64
	name string
	// access is that of the handle, if there was one.
	access meta.Access
}

// place is a name in a directory, and the inode under it, whose number is 0 if
// there is no entry.
type place struct {
	dir      inode
	name     string
	occupant inode
}

func (p *place) isTaken() bool { return p.occupant.number != 0 }

// walk is the progress along a path (§5). Only the head of its inode is decoded.
type walk struct {
	caller *meta.Caller
	at     inode
	rest   string // has no leading slash
	links  int
}

func trimSlashes(path string) string {
	for path != "" && path[0] == '/' {
		path = path[1:]
	}
	return path
}

// next takes a component, and makes the checks that come before looking it up.
func (w *walk) next() (name string, code meta.Code) {
	name, rest, _ := strings.Cut(w.rest, "/")
	w.rest = trimSlashes(rest)
	switch {
	case !w.at.isDirectory():
		code = meta.NotDirectory
	case !w.at.allow(w.caller, maySearch):
		code = meta.AccessDenied
	case len(name) > meta.MaxName:
		code = meta.NameTooLong
	}
	return name, code
}

// moveTo puts n on an inode that need not exist, decoding only its head.
func (v *view) moveTo(n *inode, number uint64) meta.Code {
	record, found := v.record(number)
	if !found {
		return meta.NotFound
	}
	n.decodeHead(number, record)
	return meta.OK
}

func (v *view) start(w *walk, at uint64) meta.Code {
	at = max(at, meta.Root)
	if code := v.moveTo(&w.at, at); code != meta.OK || at == meta.Root || w.caller.Admin || isSuperuser(w.caller) {
		return code
	}
	if v.listsParents(&w.at) {
		return v.checkAnyWay(w.caller, &w.at)
	}
	return v.checkWay(w.caller, &w.at, w.at.parent)
}

// checkWay checks the way to n from the root through one of its parents.
func (v *view) checkWay(caller *meta.Caller, n *inode, parent uint64) meta.Code {
	above := inode{parent: parent}
	for visits := 0; above.number != meta.Root; visits++ {
		switch {
		case visits == meta.MaxDepth:
			return meta.Loop
		case v.moveTo(&above, above.parent) != meta.OK:
			return unless(n.ownedBy(caller), meta.AccessDenied)
		case !above.allow(caller, maySearch):
			return meta.AccessDenied
		}
	}
	return meta.OK
}

// unless returns code, or OK if the condition holds.
func unless(holds bool, code meta.Code) meta.Code {
	if holds {
		return meta.OK
	}
	return code
}

// step goes on by a component that next has passed.
func (v *view) step(w *walk, name string, follow bool) meta.Code {
	switch name {
	case ".":
		return meta.OK
	case "..":
		return v.moveTo(&w.at, w.at.parent)
	}
	return v.descend(w, w.at.number, name, follow)
}

// descend goes to the inode of an entry, and on to where a symlink's target starts.
func (v *view) descend(w *walk, dir uint64, name string, follow bool) meta.Code {
	number := v.entry(dir, name)
	if number == 0 {
		return meta.NotFound
	}
	record, found := v.requireRecord(number)
	if !found {
		return meta.NotFound
	}
	if w.at.decodeHead(number, record); w.at.kind != meta.TypeSymlink || w.rest == "" && !follow {
		return meta.OK
	}
	if w.links++; w.links > meta.MaxSymlinks {
		return meta.Loop
	}
	w.at.decode(number, record)
	if w.at.text[0] == '/' {
		dir = meta.Root
	}
	w.rest = trimSlashes(string(w.at.text) + "/" + w.rest)
	return v.moveTo(&w.at, dir)
}

func (v *view) resolve(s *subject, c *meta.Call) meta.Code {
	w, follow := walk{caller: &c.Caller}, c.Flags&meta.Follow != 0
	var code meta.Code
	if dir, name := v.shortcut(c.At, c.Path); dir != 0 {
		s.dir, s.name = dir, name
		code = v.descend(&w, dir, name, follow)
	} else {
		w.rest = trimSlashes(c.Path)
		code = v.start(&w, c.At)
	}
	for code == meta.OK && w.rest != "" {
		s.dir = w.at.number
		if s.name, code = w.next(); code == meta.OK {
			code = v.step(&w, s.name, follow)
		}
	}
	if code == meta.OK {
		s.decode(w.at.number, w.at.record)
	}
	return code
}

func (v *view) locate(p *place, caller *meta.Caller, at uint64, path string) meta.Code {
	w := walk{caller: caller, rest: trimSlashes(path)}
	var code meta.Code
	if dir, name := v.shortcut(at, path); dir != 0 {
		w.rest, code = name, v.moveTo(&w.at, dir)
	} else {
		code = v.start(&w, at)
	}
	for code == meta.OK && w.rest != "" {
		if p.name, code = w.next(); code == meta.OK && w.rest != "" {
			code = v.step(&w, p.name, false)
		}
	}
	switch {
	case code != meta.OK:
		return code
	case p.name == "" || p.name == "." || p.name == "..":
		return meta.Invalid
	case w.at.nlink == 0:
		return meta.NotFound
	}
	p.dir.decode(w.at.number, w.at.record)
	number := v.entry(p.dir.number, p.name)
	return unless(number == 0 || v.loadRequired(&p.occupant, number), meta.NotFound)
}

// find finds the subject of a request.
func (v *view) find(s *subject, c *meta.Call) meta.Code {
	if c.Handle == 0 {
		return v.resolve(s, c)
	}
	holder, code := v.sessions.of(c)
	if code != meta.OK {
		return code
	}
	h, found := holder.handles[c.Handle]
	s.access = h.access
	return unless(found && v.loadRequired(&s.inode, h.inode), meta.BadHandle)
}

// findGuarded finds the subject and guards it.
func (v *view) findGuarded(s *subject, c *meta.Call) meta.Code {
	if code := v.find(s, c); code != meta.OK {
		return code
	}
	return unless(s.passesGuard(c), meta.VersionMismatch)
}

// checkNotWithin returns refusal if the inode outer contains the directory inner.
func (v *view) checkNotWithin(inner, outer *inode, refusal meta.Code) meta.Code {
	if !outer.isDirectory() {
		return meta.OK
	}
	visited := inode{parent: inner.number}
	for visits := 0; visited.number != meta.Root; visits++ {
		switch {
		case visits == meta.MaxDepth:
			return meta.Loop
		case visited.parent == outer.number:
			return refusal
		case !v.loadRequired(&visited, visited.parent):
			return meta.NotFound
		}
	}
	return meta.OK
}
