package pebble

import "ledgerline/meta"

// modify runs the writes that change one inode in place.
func (m *machine) modify(c *meta.Call) meta.Code {
	s, in, code := m.findGuarded(c)
	switch {
	case code != meta.OK:
	case c.Op == meta.OpRetain:
		code = in.retain(c, m.round.WallTime)
	case c.Op == meta.OpHold || c.Op == meta.OpUnhold:
		code = in.changeHolds(c)
	case m.locked(c, &in):
		code = meta.Retained
	case c.Op == meta.OpSetAttr:
		if code = checkSetAttr(c, &s); code == meta.OK {
			in.setAttr(c, m.round.WallTime)
		}
	default:
		code = m.changeXattr(c, &in)
	}
	if code != meta.OK {
		return code
	}
	m.draw()
	m.stampAndReply(&in)
	if in.ownership != s.ownership {
		m.tree.disturb(&in.node)
	}
	switch {
	case in.isDirectory():
		m.announce(c, meta.EventChanged, in.number, "", in.number)
	case s.name != "":
		m.announce(c, meta.EventChanged, s.directory, s.name, in.number)
		m.announceInParents(c, &in, s.directory)
	default:
		m.announce(c, meta.EventChanged, in.parent, "", in.number)
		m.announceInParents(c, &in, in.parent)
	}
	return meta.OK
}

func checkSetAttr(c *meta.Call, s *subject) meta.Code {
	caller := &c.Caller
	given := func(set meta.Set) bool { return c.Set&set != 0 }
	resizes := given(meta.SetContent | meta.SetSize)
	owns, writable := s.ownedBy(caller), s.allows(caller, mayWrite) || s.access&meta.Write != 0
	switch {
	case resizes && s.isDirectory():
		return meta.IsDirectory
	case resizes && s.kind != meta.TypeFile:
		return meta.Invalid
	case resizes && !writable:
		return meta.AccessDenied
	case given(meta.SetUID) && !isSuperuser(caller) && !(owns && c.UID == s.uid),
		given(meta.SetGID) && !isSuperuser(caller) && !(owns && (c.GID == s.gid || inGroup(caller, c.GID))),
		given(meta.SetMode) && !owns:
		return meta.NotPermitted
	case given(meta.SetMode) && s.kind == meta.TypeSymlink:
		return meta.Invalid
	case given(meta.SetAtime|meta.SetMtime) && !owns:
		return meta.NotPermitted
	case given(meta.SetAtimeNow|meta.SetMtimeNow) && !owns && !writable:
		return meta.AccessDenied
	}
	return meta.OK
}

func (in *inode) setAttr(c *meta.Call, now int64) {
	switch {
	case c.Set&meta.SetContent != 0:
		in.size, in.digest, in.locator, in.mtime = c.Size, c.Digest, c.Value, now
		in.seal(now)
	case c.Set&meta.SetSize != 0:
		if in.size, in.mtime = c.Size, now; c.Size == 0 {
			in.digest, in.locator = meta.Digest{}, ""
		}
	}
	in.setOwnership(c)
	in.setTimes(c, now)
}

func (in *inode) setOwnership(c *meta.Call) {
	if c.Set&meta.SetUID != 0 {
		in.uid = c.UID
	}
	if c.Set&meta.SetGID != 0 {
		in.gid = c.GID
	}
	rewritten := c.Set&(meta.SetContent|meta.SetSize) != 0 && !isSuperuser(&c.Caller)
	if !in.isDirectory() && (rewritten || c.Set&(meta.SetUID|meta.SetGID) != 0) {
		if in.mode &^= setuid; in.mode&groupSearch != 0 {
			in.mode &^= setgid
		}
	}
	if c.Set&meta.SetMode != 0 {
		in.mode = c.Mode
		in.dropForeignSetgid(&c.Caller)
	}
}

func (in *inode) setTimes(c *meta.Call, now int64) {
	switch {
	case c.Set&meta.SetAtimeNow != 0:
		in.atime = now
	case c.Set&meta.SetAtime != 0:
		in.atime = c.Atime
	}
	switch {
	case c.Set&meta.SetMtimeNow != 0:
		in.mtime = now
	case c.Set&meta.SetMtime != 0:
		in.mtime = c.Mtime
	}
}

// changeXattr is SetXattr and RemoveXattr from step 2, short of the stamp.
func (m *machine) changeXattr(c *meta.Call, in *inode) meta.Code {
	if in.isDirectory() && in.mode&sticky != 0 && !in.ownedBy(&c.Caller) {
		return meta.NotPermitted
	}
	if !in.allows(&c.Caller, mayWrite) {
		return meta.AccessDenied
	}
	k, exists := key{tableXattr, in.number, c.Name}, m.tree.xattr(in, c.Name).exists
	switch removes := c.Op == meta.OpRemoveXattr; {
	case exists && removes:
		in.xattrs--
		m.delete(k)
		return meta.OK
	case exists && c.Flags&meta.NoReplace != 0:
		return meta.Exists
	case exists:
	case removes || c.Flags&meta.MustExist != 0:
		return meta.NoAttribute
	case in.xattrs >= meta.MaxXattrs:
		return meta.NoSpace
	default:
		in.xattrs++
	}
	m.value = append(m.value[:0], c.Value...)
	m.put(k, m.value)
	return meta.OK
}
