package sqlite

import "ledgerline/meta"

// modifying makes an operation out of a change to one inode. The change is given
// the guarded subject and the access of its handle; if it succeeds, the subject
// is stamped, announced and returned.
func modifying(change func(*writer, *inode, meta.Access) meta.Code) func(*writer) meta.Code {
	return func(w *writer) meta.Code {
		in := &w.modified
		s, code := w.guardedSubject(in)
		if code == meta.OK {
			code = change(w, in, s.access)
		}
		if code != meta.OK {
			return code
		}
		w.draw()
		w.stamp(in)
		switch {
		case in.isDirectory():
			w.announce(meta.EventChanged, in.number, "", in.number)
		case s.directory != 0:
			w.announce(meta.EventChanged, s.directory, s.name, in.number)
			w.announceToParents(in, s.directory)
		default:
			w.announce(meta.EventChanged, in.parent, "", in.number)
			w.announceToParents(in, in.parent)
		}
		return w.replyAttr(&in.node)
	}
}

const setData = meta.SetContent | meta.SetSize

// sets reports whether the call gives any of these attributes.
func (w *writer) sets(any meta.Set) bool { return w.call.Set&any != 0 }

func (w *writer) setAttr(in *inode, access meta.Access) meta.Code {
	if code := w.checkSetAttr(in, access); code != meta.OK {
		return code
	}
	before := in.permissions
	w.setData(in)
	if w.setPermissions(in); in.permissions != before {
		w.disturb(in)
	}
	w.setTimes(in)
	if w.sets(meta.SetContent) {
		w.seal(in)
	}
	return meta.OK
}

func (w *writer) checkSetAttr(in *inode, access meta.Access) meta.Code {
	c, owns, superuser := w.call, in.ownedBy(w.caller), isSuperuser(w.caller)
	writable := access&meta.Write != 0 || in.allow(w.caller, mayWrite)
	switch {
	case w.locked(in):
		return meta.Retained
	case w.sets(setData) && in.isDirectory():
		return meta.IsDirectory
	case w.sets(setData) && in.kind != meta.TypeFile:
		return meta.Invalid
	case w.sets(setData) && !writable:
		return meta.AccessDenied
	case w.sets(meta.SetUID) && !superuser && !(owns && c.UID == in.uid),
		w.sets(meta.SetGID) && !superuser && !(owns && (c.GID == in.gid || inGroup(w.caller, c.GID))),
		w.sets(meta.SetMode) && !owns:
		return meta.NotPermitted
	case w.sets(meta.SetMode) && in.kind == meta.TypeSymlink:
		return meta.Invalid
	case w.sets(meta.SetAtime|meta.SetMtime) && !owns:
		return meta.NotPermitted
	case w.sets(meta.SetAtimeNow|meta.SetMtimeNow) && !owns && !writable:
		return meta.AccessDenied
	}
	return meta.OK
}

func (w *writer) setData(in *inode) {
	if !w.sets(setData) {
		return
	}
	in.size, in.mtime = w.call.Size, w.round.WallTime
	if w.sets(meta.SetContent) {
		in.digest, in.locator = w.call.Digest, w.copyOf(w.call.Value)
	} else if in.size == 0 {
		in.digest, in.locator = meta.Digest{}, nil
	}
}

func (w *writer) setPermissions(in *inode) {
	if w.sets(meta.SetUID) {
		in.uid = w.call.UID
	}
	if w.sets(meta.SetGID) {
		in.gid = w.call.GID
	}
	if !in.isDirectory() && (w.sets(meta.SetUID|meta.SetGID) || w.sets(setData) && !isSuperuser(w.caller)) {
		if in.mode &^= setuid; in.mode&groupSearch != 0 {
			in.mode &^= setgid
		}
	}
	if w.sets(meta.SetMode) {
		in.mode = w.call.Mode
		w.dropForeignSetgid(in)
	}
}

func (w *writer) setTimes(in *inode) {
	if w.sets(meta.SetAtimeNow) {
		in.atime = w.round.WallTime
	} else if w.sets(meta.SetAtime) {
		in.atime = w.call.Atime
	}
	if w.sets(meta.SetMtimeNow) {
		in.mtime = w.round.WallTime
	} else if w.sets(meta.SetMtime) {
		in.mtime = w.call.Mtime
	}
}

// changeXattr serves SetXattr and RemoveXattr.
func (w *writer) changeXattr(in *inode, _ meta.Access) meta.Code {
	c, removing := w.call, w.call.Op == meta.OpRemoveXattr
	_, exists := w.xattr(in)
	switch {
	case w.locked(in):
		return meta.Retained
	case in.isDirectory() && in.mode&sticky != 0 && !in.ownedBy(w.caller):
		return meta.NotPermitted
	case !in.allow(w.caller, mayWrite):
		return meta.AccessDenied
	case exists && !removing && c.Flags&meta.NoReplace != 0:
		return meta.Exists
	case !exists && (removing || c.Flags&meta.MustExist != 0):
		return meta.NoAttribute
	case !exists && in.xattrs >= meta.MaxXattrs:
		return meta.NoSpace
	}
	if removing {
		w.deleteName(group{tableXattr, in.number}, c.Name)
		in.xattrs--
		return meta.OK
	}
	w.putName(group{tableXattr, in.number}, c.Name, 0, w.copyOf(c.Value))
	if !exists {
		in.xattrs++
	}
	return meta.OK
}
