package bolt

import "ledgerline/meta"

// An edit is a subject whose attributes are being changed.
type edit struct {
	inode
	found subject
}

// beginEdit finds the subject and guards it.
func (m *machine) beginEdit() (e edit, code meta.Code) {
	if e.found, code = m.guardedSubject(); code == meta.OK {
		e.inode = e.found.decode()
	}
	return e, code
}

// finishEdit draws a number, stamps the subject, announces it and replies.
func (m *machine) finishEdit(e *edit) meta.Code {
	m.draw()
	m.stamp(&e.inode)
	if e.permissions != e.found.permissions {
		m.routes.invalidate(&e.node)
	}
	switch {
	case e.isDirectory():
		m.announce(meta.EventChanged, e.number, "", e.number)
	case e.found.dir != 0:
		m.announce(meta.EventChanged, e.found.dir, e.found.name, e.number)
		m.announceInOtherParents(&e.inode, e.found.dir)
	default:
		m.announce(meta.EventChanged, e.parent, "", e.number)
		m.announceInOtherParents(&e.inode, e.parent)
	}
	m.out.attr(&e.node)
	return meta.OK
}

// sets reports whether the call gives any of these attributes.
func (m *machine) sets(attributes meta.Set) bool { return m.call.Set&attributes != 0 }

func (m *machine) setAttr() meta.Code {
	e, code := m.beginEdit()
	if code == meta.OK {
		code = m.checkSetAttr(&e)
	}
	if code != meta.OK {
		return code
	}
	m.setContent(&e.inode)
	m.setPermissions(&e.inode)
	m.setTimes(&e.inode)
	if m.sets(meta.SetContent) {
		e.seal(m.round.WallTime)
	}
	return m.finishEdit(&e)
}

func (m *machine) checkSetAttr(e *edit) meta.Code {
	c, owner := m.call, m.owns(&e.node)
	writable := m.may(mayWrite, e.permissions) || e.found.access&meta.Write != 0
	resizes := m.sets(meta.SetContent | meta.SetSize)
	switch {
	case m.isLocked(&e.inode):
		return meta.Retained
	case resizes && e.isDirectory():
		return meta.IsDirectory
	case resizes && e.kind != meta.TypeFile:
		return meta.Invalid
	case resizes && !writable:
		return meta.AccessDenied
	case m.sets(meta.SetUID) && !m.isSuperuser() && !(owner && c.UID == e.uid),
		m.sets(meta.SetGID) && !m.isSuperuser() && !(owner && (c.GID == e.gid || m.inGroup(c.GID))),
		m.sets(meta.SetMode) && !owner:
		return meta.NotPermitted
	case m.sets(meta.SetMode) && e.kind == meta.TypeSymlink:
		return meta.Invalid
	case m.sets(meta.SetAtime|meta.SetMtime) && !owner:
		return meta.NotPermitted
	case m.sets(meta.SetAtimeNow|meta.SetMtimeNow) && !owner && !writable:
		return meta.AccessDenied
	}
	return meta.OK
}

func (m *machine) setContent(in *inode) {
	if !m.sets(meta.SetContent | meta.SetSize) {
		return
	}
	in.size, in.mtime = m.call.Size, m.round.WallTime
	if m.sets(meta.SetContent) {
		in.digest, in.locator = m.call.Digest, bytesOf(m.call.Value)
	} else if in.size == 0 {
		in.digest, in.locator = meta.Digest{}, nil
	}
}

func (m *machine) setPermissions(in *inode) {
	if m.sets(meta.SetUID) {
		in.uid = m.call.UID
	}
	if m.sets(meta.SetGID) {
		in.gid = m.call.GID
	}
	tampered := m.sets(meta.SetUID|meta.SetGID) || m.sets(meta.SetContent|meta.SetSize) && !m.isSuperuser()
	if tampered && !in.isDirectory() {
		in.mode &^= modeSetuid
		if in.mode&modeGroupSearch != 0 {
			in.mode &^= modeSetgid
		}
	}
	if m.sets(meta.SetMode) {
		in.mode = m.grantedMode(m.call.Mode, in.gid)
	}
}

func (m *machine) setTimes(in *inode) {
	if m.sets(meta.SetAtimeNow) {
		in.atime = m.round.WallTime
	} else if m.sets(meta.SetAtime) {
		in.atime = m.call.Atime
	}
	if m.sets(meta.SetMtimeNow) {
		in.mtime = m.round.WallTime
	} else if m.sets(meta.SetMtime) {
		in.mtime = m.call.Mtime
	}
}

// changeXattr runs SetXattr and RemoveXattr.
func (m *machine) changeXattr() meta.Code {
	e, code := m.beginEdit()
	switch {
	case code != meta.OK:
		return code
	case m.isLocked(&e.inode):
		return meta.Retained
	case e.isDirectory() && e.mode&modeSticky != 0 && !m.owns(&e.node):
		return meta.NotPermitted
	case !m.may(mayWrite, e.permissions):
		return meta.AccessDenied
	}
	_, exists := m.xattr(&e.node)
	removing := m.call.Op == meta.OpRemoveXattr
	switch {
	case exists && !removing && m.hasFlag(meta.NoReplace):
		return meta.Exists
	case !exists && (removing || m.hasFlag(meta.MustExist)):
		return meta.NoAttribute
	case !exists && e.xattrs >= meta.MaxXattrs:
		return meta.NoSpace
	case removing:
		e.xattrs--
		m.delete(tableXattr, e.number, m.call.Name)
	default:
		if !exists {
			e.xattrs++
		}
		m.put(tableXattr, e.number, m.call.Name, bytesOf(m.call.Value))
	}
	return m.finishEdit(&e)
}
