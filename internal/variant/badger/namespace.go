package badger

import (
	"cmp"

	"ledgerline/meta"
)

// attach gives n the place's name. The directory is still to be stamped.
func (m *machine) attach(dir *inode, name string, n *inode) {
	m.value = m.value[:0].uint(n.number).byte(byte(n.kind))
	m.put(m.keyOf(entryTable, dir.number, name), m.value)
	m.gaps.fill(dir.number, name)
	if dir.size++; n.isDirectory() {
		dir.nlink++
	}
}

// detach removes the entry of n. The directory is still to be stamped.
func (m *machine) detach(dir *inode, name string, n *inode) {
	m.delete(m.keyOf(entryTable, dir.number, name))
	if dir.size--; n.isDirectory() {
		dir.nlink--
	}
}

func (m *machine) stampForEntry(dir *inode) {
	dir.mtime = m.round.WallTime
	m.stamp(dir)
}

// locateVacant locates a place where the caller can make an entry.
func (m *machine) locateVacant(p *place, caller *meta.Caller, at uint64, path string) meta.Code {
	if code := m.locate(p, caller, at, path); code != meta.OK {
		return code
	}
	return cmp.Or(unless(!p.isTaken(), meta.Exists), unless(p.dir.allow(caller, mayWrite), meta.AccessDenied))
}

// enter ends a write that gives n a new name.
func (m *machine) enter(c *meta.Call, p *place, n *inode) {
	m.stamp(n)
	m.replyAttr(n)
	m.attach(&p.dir, p.name, n)
	m.stampForEntry(&p.dir)
	m.announce(c, meta.EventCreated, p.dir.number, p.name, n.number)
}

func isDevice(kind meta.Type) bool {
	return kind == meta.TypeCharDevice || kind == meta.TypeBlockDevice
}

func (m *machine) create(c *meta.Call) meta.Code {
	var p place
	switch code := m.locateVacant(&p, &c.Caller, c.At, c.Path); {
	case code != meta.OK:
		return code
	case !p.dir.passesGuard(c):
		return meta.VersionMismatch
	case c.Op == meta.OpMknod && isDevice(c.Type) && !isSuperuser(&c.Caller):
		return meta.NotPermitted
	}
	n, now := &p.occupant, m.round.WallTime
	n.number, n.nlink, n.parent, n.mtime, n.atime = m.draw(), 1, p.dir.number, now, now
	n.permissions = permissions{c.Mode, c.Caller.UID, c.Caller.GID}
	switch c.Op {
	case meta.OpCreate:
		n.kind, n.size, n.digest, n.locator = meta.TypeFile, c.Size, c.Digest, []byte(c.Value)
	case meta.OpMkdir:
		n.kind, n.nlink, n.text = meta.TypeDirectory, 2, []byte(p.name)
	case meta.OpMknod:
		if n.kind = c.Type; isDevice(n.kind) {
			n.device = c.Device
		}
	case meta.OpSymlink:
		n.kind, n.mode, n.size, n.text = meta.TypeSymlink, 0o777, uint64(len(c.Value)), []byte(c.Value)
	}
	n.inherit(&p.dir, &c.Caller)
	n.seal(now)
	m.enter(c, &p, n)
	return meta.OK
}

// inherit gives a new inode its directory's group and default retention.
func (n *inode) inherit(dir *inode, caller *meta.Caller) {
	if dir.mode&setGID != 0 {
		n.gid = dir.gid
	}
	if n.isDirectory() {
		n.mode |= dir.mode & setGID
	} else {
		n.dropForeignSetGID(caller)
	}
	if n.isDirectory() || n.kind == meta.TypeFile {
		n.retention = retention{defaultMode: dir.retention.defaultMode, defaultPeriodSeconds: dir.retention.defaultPeriodSeconds}
	}
}

func (m *machine) link(c *meta.Call) meta.Code {
	var s subject
	if code := m.findGuarded(&s, c); code != meta.OK {
		return code
	}
	var p place
	switch code := m.locateVacant(&p, &c.Caller, c.ToAt, c.ToPath); {
	case code != meta.OK:
		return code
	case s.isDirectory():
		return meta.NotPermitted
	case s.nlink == 0:
		return meta.NotFound
	case s.nlink >= meta.MaxLinks:
		return meta.TooManyLinks
	case m.isLocked(c, &s.inode):
		return meta.Retained
	case m.rules >= meta.Rules2 && !s.ownedBy(&c.Caller):
		return meta.NotPermitted
	}
	m.draw()
	if m.listsParents(&s.inode) {
		m.relist(&s.inode, linkChange{reached: p.dir.number}, s.nlink+1)
	}
	s.nlink++
	m.enter(c, &p, &s.inode)
	return meta.OK
}

func (m *machine) checkRemovable(c *meta.Call, p *place) meta.Code {
	switch {
	case !p.dir.allow(&c.Caller, mayWrite):
		return meta.AccessDenied
	case p.dir.mode&sticky != 0 && !p.dir.ownedBy(&c.Caller) && !p.occupant.ownedBy(&c.Caller):
		return meta.NotPermitted
	}
	return unless(!m.isLocked(c, &p.occupant), meta.Retained)
}

// checkDisposable checks that n is a directory just if one is expected, and then an empty one.
func checkDisposable(n *inode, directory bool) meta.Code {
	switch {
	case !directory:
		return unless(!n.isDirectory(), meta.IsDirectory)
	case !n.isDirectory():
		return meta.NotDirectory
	}
	return unless(n.size == 0, meta.NotEmpty)
}

func (m *machine) remove(c *meta.Call) meta.Code {
	var p place
	if code := m.locate(&p, &c.Caller, c.At, c.Path); code != meta.OK {
		return code
	}
	n := &p.occupant
	code := cmp.Or(
		unless(p.isTaken(), meta.NotFound),
		unless(n.passesGuard(c), meta.VersionMismatch),
		m.checkRemovable(c, &p),
		checkDisposable(n, c.Op == meta.OpRmdir))
	if code != meta.OK {
		return code
	}
	m.draw()
	m.detach(&p.dir, p.name, n)
	m.dropLink(p.dir.number, n)
	m.stampForEntry(&p.dir)
	m.announce(c, meta.EventRemoved, p.dir.number, p.name, n.number)
	return meta.OK
}

func (m *machine) dropLink(dir uint64, n *inode) {
	m.disturb(n)
	if n.nlink > 1 && m.listsParents(n) {
		m.relist(n, linkChange{left: dir}, n.nlink-1)
	}
	if n.nlink--; n.isDirectory() {
		n.nlink = 0
	}
	if n.watched {
		n.watched = false
		m.globals.watches--
	}
	if n.nlink > 0 || m.sessions.keepOrphan(n.number) {
		m.stamp(n)
	} else {
		m.destroy(n)
	}
}

func (m *machine) destroy(n *inode) {
	for _, name := range m.xattrNames(n) {
		m.delete(m.keyOf(xattrTable, n.number, name))
	}
	m.delete(m.keyOf(inodeTable, n.number, ""))
}
