package pebble

import "ledgerline/meta"

// putInode puts an inode's record. in.record is then valid until the next put.
func (m *machine) putInode(in *inode) {
	m.inodeRecord = in.append(m.inodeRecord[:0])
	in.record = borrow(m.inodeRecord)
	m.put(key{table: tableInode, number: in.number}, m.inodeRecord)
}

func (m *machine) stamp(in *inode) {
	in.version, in.ctime = m.counter, m.round.WallTime
	m.putInode(in)
}

// stampAndReply stamps an inode, and appends its attr section to the reply.
func (m *machine) stampAndReply(in *inode) {
	m.stamp(in)
	m.out.Replies = appendAttr(m.out.Replies, &in.node)
}

func (m *machine) stampForEntry(directory *inode) {
	directory.mtime = m.round.WallTime
	m.stamp(directory)
}

// gain and lose keep a directory's size and nlink in step with its entries.
func (in *inode) gain(child *node) {
	in.size++
	if child.isDirectory() {
		in.nlink++
	}
}

func (in *inode) lose(child *node) {
	in.size--
	if child.isDirectory() {
		in.nlink--
	}
}

func (m *machine) putEntry(directory *inode, name string, child *node) {
	m.value = append(appendUints(m.value[:0], child.number), byte(child.kind))
	m.put(key{tableEntry, directory.number, name}, m.value)
	directory.gain(child)
}

// locateVacant locates a place for a new entry.
func (m *machine) locateVacant(c *meta.Call, at uint64, path string) (place, meta.Code) {
	p, code := m.tree.locate(&c.Caller, at, path)
	switch {
	case code != meta.OK:
	case p.hasEntry:
		code = meta.Exists
	case !p.directory.allows(&c.Caller, mayWrite):
		code = meta.AccessDenied
	}
	return p, code
}

// addLink finishes a write that gives an inode a new name.
func (m *machine) addLink(c *meta.Call, p *place, in *inode) {
	m.stampAndReply(in)
	m.putEntry(&p.directory, p.name, &in.node)
	m.stampForEntry(&p.directory)
	m.announce(c, meta.EventCreated, p.directory.number, p.name, in.number)
}

func (m *machine) create(c *meta.Call) meta.Code {
	p, code := m.locateVacant(c, c.At, c.Path)
	if code == meta.OK {
		code = guard(c, &p.directory)
	}
	if code != meta.OK {
		return code
	}
	if c.Op == meta.OpMknod && isDevice(c.Type) && !isSuperuser(&c.Caller) {
		return meta.NotPermitted
	}
	in := m.newInode(c, &p)
	m.addLink(c, &p, &in)
	return meta.OK
}

func isDevice(t meta.Type) bool { return t == meta.TypeCharDevice || t == meta.TypeBlockDevice }

func (m *machine) newInode(c *meta.Call, p *place) inode {
	now, parent := m.round.WallTime, &p.directory
	in := inode{nlink: 1, parent: parent.number, mtime: now, atime: now}
	in.number, in.ownership = m.draw(), ownership{c.Mode, c.Caller.UID, c.Caller.GID}
	if parent.mode&setgid != 0 {
		in.gid = parent.gid
	}
	inherited := retention{defaultMode: parent.retention.defaultMode, periodSeconds: parent.retention.periodSeconds}
	switch c.Op {
	case meta.OpCreate:
		in.kind, in.size, in.digest, in.locator, in.retention = meta.TypeFile, c.Size, c.Digest, c.Value, inherited
		in.seal(now)
	case meta.OpMkdir:
		in.kind, in.nlink, in.text, in.retention = meta.TypeDirectory, 2, p.name, inherited
		in.mode |= parent.mode & setgid
		return in
	case meta.OpMknod:
		if in.kind = c.Type; isDevice(c.Type) {
			in.device = c.Device
		}
	case meta.OpSymlink:
		in.kind, in.mode, in.size, in.text = meta.TypeSymlink, 0o777, uint64(len(c.Value)), c.Value
	}
	in.dropForeignSetgid(&c.Caller)
	return in
}

func (in *inode) dropForeignSetgid(c *meta.Caller) {
	if !isSuperuser(c) && !inGroup(c, in.gid) {
		in.mode &^= setgid
	}
}

func (m *machine) link(c *meta.Call) meta.Code {
	_, in, code := m.findGuarded(c)
	if code != meta.OK {
		return code
	}
	p, code := m.locateVacant(c, c.ToAt, c.ToPath)
	switch {
	case code != meta.OK:
		return code
	case in.isDirectory():
		return meta.NotPermitted
	case in.nlink == 0:
		return meta.NotFound
	case in.nlink >= meta.MaxLinks:
		return meta.TooManyLinks
	case m.locked(c, &in):
		return meta.Retained
	case m.tree.listsParents() && !in.ownedBy(&c.Caller):
		return meta.NotPermitted
	}
	m.draw()
	in.nlink++
	if m.tree.listsParents() {
		m.relist(&in, noDirectory, p.directory.number)
	}
	m.addLink(c, &p, &in)
	return meta.OK
}

// remove is Unlink and Rmdir.
func (m *machine) remove(c *meta.Call) meta.Code {
	p, code := m.tree.locate(&c.Caller, c.At, c.Path)
	if code != meta.OK {
		return code
	}
	if !p.hasEntry {
		return meta.NotFound
	}
	in := p.target.decode()
	if code = guard(c, &in); code == meta.OK {
		code = m.checkRemovable(c, &p.directory, &in)
	}
	if code == meta.OK {
		code = checkReplaceable(&in, c.Op == meta.OpRmdir)
	}
	if code != meta.OK {
		return code
	}
	m.draw()
	m.delete(key{tableEntry, p.directory.number, p.name})
	p.directory.lose(&in.node)
	m.dropLink(&in, p.directory.number)
	m.stampForEntry(&p.directory)
	m.announce(c, meta.EventRemoved, p.directory.number, p.name, in.number)
	return meta.OK
}

func (m *machine) checkRemovable(c *meta.Call, directory, in *inode) meta.Code {
	switch {
	case !directory.allows(&c.Caller, mayWrite):
		return meta.AccessDenied
	case directory.mode&sticky != 0 && !directory.ownedBy(&c.Caller) && !in.ownedBy(&c.Caller):
		return meta.NotPermitted
	case m.locked(c, in):
		return meta.Retained
	}
	return meta.OK
}

// checkReplaceable checks that an inode whose entry is about to go is of the
// expected sort, and empty if it is a directory.
func checkReplaceable(in *inode, wantDirectory bool) meta.Code {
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

func (m *machine) dropLink(in *inode, directory uint64) {
	if in.nlink--; in.isDirectory() {
		in.nlink = 0
	}
	if in.watched {
		in.watched = false
		m.watches--
	}
	switch {
	case in.nlink > 0:
		if m.tree.listsParents() {
			m.relist(in, directory, noDirectory)
		}
		m.stamp(in)
	case m.handlesOn.get(in.number).handles > 0:
		m.handlesOn.at(in.number).linked = false
		m.stamp(in)
	default:
		m.destroy(in)
	}
	m.tree.disturb(&in.node)
}

func (m *machine) destroy(in *inode) {
	for _, name := range m.tree.xattrNames(in) {
		m.delete(key{tableXattr, in.number, name})
	}
	m.delete(key{table: tableInode, number: in.number})
}
