package model

import (
	"cmp"

	"ledgerline/meta"
)

// The writes of §6 that change one inode.

func (r *request) given(fields meta.Set) bool { return r.Set&fields != 0 }

// changed finishes a write to the subject's inode.
func (r *request) changed(s spot) meta.Code {
	r.draw()
	r.stamp(s.inode)
	switch {
	case isDirectory(s.inode):
		s.directory, s.name = s.inode, ""
	case s.directory == nil:
		s.directory = r.inode(s.inode.Parent)
	}
	var told uint64
	if s.directory != nil {
		r.announce(meta.EventChanged, s, s.inode)
		told = s.directory.Inode
	}
	if r.tracksParents(s.inode) {
		r.announceElsewhere(s.inode, told)
	}
	r.replyAttr(s.inode)
	return meta.OK
}

func (r *request) setAttr() meta.Code {
	s, code := r.guardedSubject()
	if code != meta.OK {
		return code
	}
	if code := cmp.Or(r.unlocked(s.inode), r.settable(s)); code != meta.OK {
		return code
	}
	r.setContent(s.inode)
	r.setOwnerAndMode(s.inode)
	r.setTimes(s.inode)
	if r.given(meta.SetContent) {
		r.seal(s.inode)
	}
	return r.changed(s)
}

// settable is steps 2 to 7 of SetAttr.
func (r *request) settable(s spot) meta.Code {
	i := s.inode
	owns, writable := r.owns(i), r.may(write, i) || s.access&meta.Write != 0
	return cmp.Or(
		onlyIf(r.given(meta.SetContent|meta.SetSize), cmp.Or(
			failIf(isDirectory(i), meta.IsDirectory),
			failIf(i.Type != meta.TypeFile, meta.Invalid),
			failIf(!writable, meta.AccessDenied),
		)),
		onlyIf(r.given(meta.SetUID) && !r.superuser(), failIf(!owns || r.UID != i.UID, meta.NotPermitted)),
		onlyIf(r.given(meta.SetGID) && !r.superuser(), failIf(!owns || r.GID != i.GID && !r.inGroup(r.GID), meta.NotPermitted)),
		onlyIf(r.given(meta.SetMode), cmp.Or(
			failIf(!owns, meta.NotPermitted),
			failIf(i.Type == meta.TypeSymlink, meta.Invalid),
		)),
		onlyIf(r.given(meta.SetAtime|meta.SetMtime), failIf(!owns, meta.NotPermitted)),
		onlyIf(r.given(meta.SetAtimeNow|meta.SetMtimeNow), failIf(!owns && !writable, meta.AccessDenied)),
	)
}

func (r *request) setContent(i *inode) {
	if !r.given(meta.SetContent | meta.SetSize) {
		return
	}
	i.Size, i.Mtime = r.Size, r.round.WallTime
	if r.given(meta.SetContent) {
		i.Digest, i.Locator = r.Digest, r.Value
	} else if r.Size == 0 {
		i.Digest, i.Locator = meta.Digest{}, ""
	}
}

func (r *request) setOwnerAndMode(i *inode) {
	if r.given(meta.SetUID) {
		i.UID = r.UID
	}
	if r.given(meta.SetGID) {
		i.GID = r.GID
	}
	if !isDirectory(i) && (r.given(meta.SetUID|meta.SetGID) || r.given(meta.SetContent|meta.SetSize) && !r.superuser()) {
		i.Mode &^= setuid
		if i.Mode&groupSearch != 0 {
			i.Mode &^= setgid
		}
	}
	if r.given(meta.SetMode) {
		i.Mode = r.Mode
		if !r.superuser() && !r.inGroup(i.GID) {
			i.Mode &^= setgid
		}
	}
}

func (r *request) setTimes(i *inode) {
	if r.given(meta.SetAtime) {
		i.Atime = r.Atime
	}
	if r.given(meta.SetMtime) {
		i.Mtime = r.Mtime
	}
	if r.given(meta.SetAtimeNow) {
		i.Atime = r.round.WallTime
	}
	if r.given(meta.SetMtimeNow) {
		i.Mtime = r.round.WallTime
	}
}

// changeXattr is SetXattr and RemoveXattr.
func (r *request) changeXattr() meta.Code {
	s, code := r.guardedSubject()
	if code != meta.OK {
		return code
	}
	i, setting := s.inode, r.Op == meta.OpSetXattr
	xattr := xattrKey(i.Inode, r.Name)
	_, exists := r.get(xattr)
	if code := cmp.Or(
		r.unlocked(i),
		failIf(isDirectory(i) && i.Mode&sticky != 0 && !r.owns(i), meta.NotPermitted),
		r.need(write, i),
		failIf(exists && setting && r.has(meta.NoReplace), meta.Exists),
		failIf(!exists && (!setting || r.has(meta.MustExist)), meta.NoAttribute),
		failIf(!exists && i.Xattrs == meta.MaxXattrs, meta.NoSpace),
	); code != meta.OK {
		return code
	}
	if exists {
		i.Xattrs--
	}
	if setting {
		i.Xattrs++
		r.put(xattr, encoder(r.Value))
	} else {
		r.delete(xattr)
	}
	return r.changed(s)
}
