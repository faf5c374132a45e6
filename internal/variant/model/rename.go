package model

import (
	"cmp"

	"ledgerline/meta"
)

func (r *request) rename() meta.Code {
	source, sourceCode := r.locate(r.At, r.Path)
	target, targetCode := r.locate(r.ToAt, r.ToPath)
	s, t := source.inode, target.inode
	if code := cmp.Or(sourceCode, targetCode, failIf(s == nil, meta.NotFound)); code != meta.OK {
		return code
	}
	if code := cmp.Or(
		r.guard(s),
		failIf(r.has(meta.NoReplace) && t != nil, meta.Exists),
		failIf(r.has(meta.Exchange) && t == nil, meta.NotFound),
	); code != meta.OK {
		return code
	}
	if t != nil && t.Inode == s.Inode {
		return meta.OK
	}
	if code := cmp.Or(r.acyclic(source, target), r.movable(source, target)); code != meta.OK {
		return code
	}
	r.draw()
	r.move(source, target)
	if r.has(meta.Exchange) {
		r.move(target, source)
	} else {
		r.setEntry(source, nil)
		if t != nil {
			r.dropLink(target)
			r.announce(meta.EventRemoved, target, t)
		}
	}
	r.announce(meta.EventMovedFrom, source, s)
	r.announce(meta.EventMovedTo, target, s)
	if r.has(meta.Exchange) {
		r.announce(meta.EventMovedFrom, target, t)
		r.announce(meta.EventMovedTo, source, t)
	}
	return meta.OK
}

// acyclic is step 4 of Rename.
func (r *request) acyclic(source, target spot) meta.Code {
	if source.directory.Inode == target.directory.Inode {
		return meta.OK
	}
	aboveSource := meta.NotEmpty
	if r.has(meta.Exchange) {
		aboveSource = meta.Invalid
	}
	return cmp.Or(
		r.failIfContains(source.inode, target.directory, meta.Invalid),
		r.failIfContains(target.inode, source.directory, aboveSource),
	)
}

func (r *request) failIfContains(outer, inner *inode, code meta.Code) meta.Code {
	if !isDirectory(outer) {
		return meta.OK
	}
	for visit, directory := range r.ancestry(inner.Inode) {
		switch {
		case visit > meta.MaxDepth:
			return meta.Loop
		case directory.Inode == outer.Inode:
			return code
		}
	}
	return meta.OK
}

// movable is steps 5 to 7 of Rename.
func (r *request) movable(source, target spot) meta.Code {
	s, t := source.inode, target.inode
	mayReparent := func(moved *inode) meta.Code {
		return onlyIf(isDirectory(moved) && source.directory.Inode != target.directory.Inode, r.need(write, moved))
	}
	switch {
	case t == nil:
		return cmp.Or(r.removable(source), r.need(write, target.directory), mayReparent(s))
	case r.has(meta.Exchange):
		return cmp.Or(r.removable(source), r.removable(target), mayReparent(s), mayReparent(t))
	default:
		return cmp.Or(r.removable(source), r.removable(target), fits(isDirectory(s), t), mayReparent(s))
	}
}

func (r *request) move(from, to spot) {
	i := from.inode
	if r.tracksParents(i) {
		r.relist(i, from.directory.Inode, to.directory.Inode)
	} else {
		i.Parent = to.directory.Inode
	}
	if isDirectory(i) {
		i.Text = to.name
	}
	r.stamp(i)
	r.setEntry(to, i)
}
