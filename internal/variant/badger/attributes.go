package badger

import "ledgerline/meta"

// alter runs the writes that change one inode in place.
func (m *machine) alter(c *meta.Call) meta.Code {
	var s subject
	code := m.findGuarded(&s, c)
	switch {
	case code != meta.OK:
	case c.Op == meta.OpRetain:
		code = m.retain(c, &s.inode)
	case c.Op == meta.OpHold || c.Op == meta.OpUnhold:
		code = s.changeHolds(c)
	case m.isLocked(c, &s.inode):
		code = meta.Retained
	case c.Op != meta.OpSetAttr:
		code = m.changeXattr(c, &s.inode)
	default:
		if code = s.checkSetAttr(c); code == meta.OK {
			s.setAttr(c, m.round.WallTime)
		}
	}
	if code != meta.OK {
		return code
	}
	if c.Set&meta.SetMode != 0 {
		m.disturb(&s.inode)
	}
	m.draw()
	m.stamp(&s.inode)
	m.replyAttr(&s.inode)
	switch {
	case s.isDirectory():
		s.dir, s.name = s.number, ""
	case s.dir == 0:
		s.dir = s.parent
	}
	m.announce(c, meta.EventChanged, s.dir, s.name, s.number)
	if m.globals.watches > 0 && m.listsParents(&s.inode) {
		m.announceInOtherParents(c, &s)
	}
	return meta.OK
}

func (s *subject) checkSetAttr(c *meta.Call) meta.Code {
	caller := &c.Caller
	gives := func(set meta.Set) bool { return c.Set&set != 0 }
	owns, superuser := s.ownedBy(caller), isSuperuser(caller)
	writable := s.allow(caller, mayWrite) || s.access&meta.Write != 0
	switch resizes := gives(meta.SetContent | meta.SetSize); {
	case resizes && s.isDirectory():
		return meta.IsDirectory
	case resizes && s.kind != meta.TypeFile:
		return meta.Invalid
	case resizes && !writable:
		return meta.AccessDenied
	case gives(meta.SetUID|meta.SetGID|meta.SetMode) && !owns,
		gives(meta.SetUID) && !superuser && c.UID != s.uid,
		gives(meta.SetGID) && !superuser && c.GID != s.gid && !isInGroup(caller, c.GID):
		return meta.NotPermitted
	case gives(meta.SetMode) && s.kind == meta.TypeSymlink:
		return meta.Invalid
	case gives(meta.SetAtime|meta.SetMtime) && !owns:
		return meta.NotPermitted
	case gives(meta.SetAtimeNow|meta.SetMtimeNow) && !owns && !writable:
		return meta.AccessDenied
	}
	return meta.OK
}

func (n *inode) setAttr(c *meta.Call, now int64) {
	switch {
	case c.Set&meta.SetContent != 0:
		n.size, n.mtime, n.digest, n.locator = c.Size, now, c.Digest, []byte(c.Value)
		n.seal(now)
	case c.Set&meta.SetSize != 0:
		if n.size, n.mtime = c.Size, now; n.size == 0 {
			n.digest, n.locator = meta.Digest{}, nil
		}
	}
	n.setPermissions(c)
	if c.Set&meta.SetAtime != 0 {
		n.atime = c.Atime
	}
	if c.Set&meta.SetMtime != 0 {
		n.mtime = c.Mtime
	}
	if c.Set&meta.SetAtimeNow != 0 {
		n.atime = now
	}
	if c.Set&meta.SetMtimeNow != 0 {
		n.mtime = now
	}
}

func (n *inode) setPermissions(c *meta.Call) {
	if c.Set&meta.SetUID != 0 {
		n.uid = c.UID
	}
	if c.Set&meta.SetGID != 0 {
		n.gid = c.GID
	}
	changesOwner := c.Set&(meta.SetUID|meta.SetGID) != 0
	userWrites := c.Set&(meta.SetContent|meta.SetSize) != 0 && !isSuperuser(&c.Caller)
	if !n.isDirectory() && (changesOwner || userWrites) {
		if n.mode &^= setUID; n.mode&groupSearch != 0 {
			n.mode &^= setGID
		}
	}
	if c.Set&meta.SetMode != 0 {
		n.mode = c.Mode
		n.dropForeignSetGID(&c.Caller)
	}
}

func (m *machine) changeXattr(c *meta.Call, n *inode) meta.Code {
	removes := c.Op == meta.OpRemoveXattr
	_, exists := m.xattr(n, c.Name)
	switch {
	case n.isDirectory() && n.mode&sticky != 0 && !n.ownedBy(&c.Caller):
		return meta.NotPermitted
	case !n.allow(&c.Caller, mayWrite):
		return meta.AccessDenied
	case exists && !removes && c.Flags&meta.NoReplace != 0:
		return meta.Exists
	case !exists && (removes || c.Flags&meta.MustExist != 0):
		return meta.NoAttribute
	case !exists && n.xattrs >= meta.MaxXattrs:
		return meta.NoSpace
	case removes:
		n.xattrs--
		m.delete(m.keyOf(xattrTable, n.number, c.Name))
		return meta.OK
	case !exists:
		n.xattrs++
	}
	m.value = append(m.value[:0], c.Value...)
	m.put(m.keyOf(xattrTable, n.number, c.Name), m.value)
	return meta.OK
}
