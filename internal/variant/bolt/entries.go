package bolt

import "ledgerline/meta"

// putInode puts an inode's record, and brings its node up to date.
func (m *machine) putInode(in *inode) {
	start := len(m.values)
	m.values = in.appendRecord(m.values)
	in.record = m.values[start:len(m.values):len(m.values)]
	m.put(tableInode, in.number, "", in.record)
}

func (m *machine) stamp(in *inode) {
	in.version, in.ctime = m.globals.counter, m.round.WallTime
	m.putInode(in)
}

// stampDirectory stamps a directory for an entry, which countEntry has counted.
func (m *machine) stampDirectory(dir *inode) {
	dir.mtime = m.round.WallTime
	m.stamp(dir)
}

func (m *machine) putEntry(l *location, child *node) {
	m.value = append(appendUints(m.value[:0], child.number), byte(child.kind))
	m.put(tableEntry, l.dir.number, l.name, m.value)
}

// locateVacancy locates a name that the caller is about to add.
func (m *machine) locateVacancy(at uint64, path string) (location, meta.Code) {
	l, code := m.locate(at, path)
	switch {
	case code != meta.OK:
	case l.child.exists():
		code = meta.Exists
	case !m.may(mayWrite, l.dir.permissions):
		code = meta.AccessDenied
	}
	return l, code
}

// addEntry finishes a write that gives an inode a new name.
func (m *machine) addEntry(l *location, child *inode) meta.Code {
	m.stamp(child)
	m.putEntry(l, &child.node)
	l.dir.countEntry(&child.node, 1)
	m.stampDirectory(&l.dir)
	m.announce(meta.EventCreated, l.dir.number, l.name, child.number)
	m.out.attr(&child.node)
	return meta.OK
}

// create runs Create, Mkdir, Mknod and Symlink.
func (m *machine) create() meta.Code {
	l, code := m.locateVacancy(m.call.At, m.call.Path)
	switch {
	case code != meta.OK:
		return code
	case !m.passesGuard(&l.dir.node):
		return meta.VersionMismatch
	case m.call.Op == meta.OpMknod && isDevice(m.call.Type) && !m.isSuperuser():
		return meta.NotPermitted
	}
	child := m.newInode(&l)
	return m.addEntry(&l, &child)
}

func isDevice(kind meta.Type) bool {
	return kind == meta.TypeCharDevice || kind == meta.TypeBlockDevice
}

// newInode draws a number and returns the inode that the call makes at l.
func (m *machine) newInode(l *location) inode {
	c, now := m.call, m.round.WallTime
	in := inode{nlink: 1, parent: l.dir.number, mtime: now, atime: now}
	in.number, in.uid, in.gid = m.draw(), c.Caller.UID, c.Caller.GID
	if l.dir.mode&modeSetgid != 0 {
		in.gid = l.dir.gid
	}
	in.mode = m.grantedMode(c.Mode, in.gid)
	inherited := retention{defaultMode: l.dir.retention.defaultMode, defaultPeriodSeconds: l.dir.retention.defaultPeriodSeconds}
	switch c.Op {
	case meta.OpCreate:
		in.kind, in.retention = meta.TypeFile, inherited
		in.size, in.digest, in.locator = c.Size, c.Digest, bytesOf(c.Value)
		in.seal(now)
	case meta.OpMkdir:
		in.kind, in.retention = meta.TypeDirectory, inherited
		in.mode, in.nlink, in.text = c.Mode|l.dir.mode&modeSetgid, 2, bytesOf(l.name)
	case meta.OpSymlink:
		in.kind, in.mode = meta.TypeSymlink, 0o777
		in.size, in.text = uint64(len(c.Value)), bytesOf(c.Value)
	case meta.OpMknod:
		if in.kind = c.Type; isDevice(c.Type) {
			in.device = c.Device
		}
	}
	return in
}

func (m *machine) link() meta.Code {
	s, code := m.guardedSubject()
	if code != meta.OK {
		return code
	}
	l, code := m.locateVacancy(m.call.ToAt, m.call.ToPath)
	in := s.decode()
	switch {
	case code != meta.OK:
		return code
	case in.isDirectory():
		return meta.NotPermitted
	case in.nlink == 0:
		return meta.NotFound
	case in.nlink >= meta.MaxLinks:
		return meta.TooManyLinks
	case m.isLocked(&in):
		return meta.Retained
	case m.listsParents() && !m.owns(&in.node):
		return meta.NotPermitted
	}
	m.draw()
	in.nlink++
	if m.listsParents() {
		m.relist(&in, noDirectory, l.dir.number)
	}
	return m.addEntry(&l, &in)
}

// remove runs Unlink and Rmdir.
func (m *machine) remove() meta.Code {
	l, code := m.locate(m.call.At, m.call.Path)
	switch {
	case code != meta.OK:
		return code
	case !l.child.exists():
		return meta.NotFound
	case !m.passesGuard(&l.child):
		return meta.VersionMismatch
	}
	child := l.child.decode()
	if code := m.checkRemovable(&l.dir.node, &child); code != meta.OK {
		return code
	}
	if code := checkDroppable(&child, m.call.Op == meta.OpRmdir); code != meta.OK {
		return code
	}
	m.draw()
	m.delete(tableEntry, l.dir.number, l.name)
	m.dropLink(&child, l.dir.number)
	l.dir.countEntry(&l.child, -1)
	m.stampDirectory(&l.dir)
	m.routes.invalidate(&l.child)
	m.announce(meta.EventRemoved, l.dir.number, l.name, child.number)
	return meta.OK
}

// checkDroppable checks that an inode about to lose its entry is of the expected
// kind, and has no entries itself.
func checkDroppable(in *inode, wantDirectory bool) meta.Code {
	switch {
	case wantDirectory && !in.isDirectory():
		return meta.NotDirectory
	case !wantDirectory && in.isDirectory():
		return meta.IsDirectory
	case wantDirectory && in.size > 0:
		return meta.NotEmpty
	}
	return meta.OK
}

func (m *machine) dropLink(in *inode, dir uint64) {
	if in.nlink--; in.isDirectory() {
		in.nlink = 0
	}
	if in.watched {
		in.watched = false
		m.globals.watches--
	}
	switch {
	case in.nlink > 0:
		if m.listsParents() {
			m.relist(in, dir, noDirectory)
		}
		m.stamp(in)
	case m.opened.get(in.number) > 0:
		m.orphans[in.number] = true
		m.stamp(in)
	default:
		m.destroy(in)
	}
}

// destroy meets no parents record, since that went with the last link but one.
func (m *machine) destroy(in *inode) {
	var xattrs []string // collected first: the overlay must not change under a cursor
	for name := range m.names(tableXattr, in.number, "", in.xattrs) {
		xattrs = append(xattrs, string(name))
	}
	for _, name := range xattrs {
		m.delete(tableXattr, in.number, name)
	}
	m.delete(tableInode, in.number, "")
}
