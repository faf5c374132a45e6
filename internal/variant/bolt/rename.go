package bolt

import "ledgerline/meta"

// A move is a Rename whose two places are located.
type move struct {
	from, to       location
	source, target inode // target need not exist
	exchange       bool
}

func (v *move) crossesDirectories() bool { return v.from.dir.number != v.to.dir.number }

func (m *machine) rename() (code meta.Code) {
	v := move{exchange: m.hasFlag(meta.Exchange)}
	if v.from, code = m.locate(m.call.At, m.call.Path); code != meta.OK {
		return code
	}
	if v.to, code = m.locate(m.call.ToAt, m.call.ToPath); code != meta.OK {
		return code
	}
	switch source, target := &v.from.child, &v.to.child; {
	case !source.exists():
		return meta.NotFound
	case !m.passesGuard(source):
		return meta.VersionMismatch
	case target.exists() && m.hasFlag(meta.NoReplace):
		return meta.Exists
	case !target.exists() && v.exchange:
		return meta.NotFound
	case source.number == target.number:
		return meta.OK
	case target.exists():
		v.target = target.decode()
	}
	v.source = v.from.child.decode()
	if code = m.checkAncestry(&v); code != meta.OK {
		return code
	}
	if code = m.checkMove(&v); code != meta.OK {
		return code
	}
	m.applyMove(&v)
	m.routes.invalidate(&v.from.child)
	m.routes.invalidate(&v.to.child)
	m.announceMove(&v)
	return meta.OK
}

// checkAncestry keeps a directory from being moved beneath itself.
func (m *machine) checkAncestry(v *move) meta.Code {
	if !v.crossesDirectories() {
		return meta.OK
	}
	if code := m.checkOutside(&v.source.node, v.to.dir.node, meta.Invalid); code != meta.OK {
		return code
	}
	if v.exchange {
		return m.checkOutside(&v.target.node, v.from.dir.node, meta.Invalid)
	}
	return m.checkOutside(&v.target.node, v.from.dir.node, meta.NotEmpty)
}

// checkMove makes checks 5 to 7 of Rename.
func (m *machine) checkMove(v *move) meta.Code {
	if code := m.checkRemovable(&v.from.dir.node, &v.source); code != meta.OK {
		return code
	}
	if v.target.exists() {
		code := m.checkRemovable(&v.to.dir.node, &v.target)
		if code == meta.OK && !v.exchange {
			code = checkDroppable(&v.target, v.source.isDirectory())
		}
		if code != meta.OK {
			return code
		}
	} else if !m.may(mayWrite, v.to.dir.permissions) {
		return meta.AccessDenied
	}
	pinned := func(in *inode) bool { return in.isDirectory() && !m.may(mayWrite, in.permissions) }
	if v.crossesDirectories() && (pinned(&v.source) || v.exchange && pinned(&v.target)) {
		return meta.AccessDenied
	}
	return meta.OK
}

func (m *machine) applyMove(v *move) {
	m.draw()
	fromDir, toDir := &v.from.dir, &v.from.dir
	if v.crossesDirectories() {
		toDir = &v.to.dir
	}
	m.place(&v.source, fromDir.number, &v.to)
	fromDir.countEntry(&v.source.node, -1)
	toDir.countEntry(&v.source.node, 1)
	if v.target.exists() {
		toDir.countEntry(&v.target.node, -1)
	}
	if v.exchange {
		m.place(&v.target, toDir.number, &v.from)
		fromDir.countEntry(&v.target.node, 1)
	} else {
		m.delete(tableEntry, fromDir.number, v.from.name)
		if v.target.exists() {
			m.dropLink(&v.target, toDir.number)
		}
	}
	m.stampDirectory(fromDir)
	if v.crossesDirectories() {
		m.stampDirectory(toDir)
	}
}

// place puts the entry at l for an inode that moves there from the directory left.
func (m *machine) place(in *inode, left uint64, l *location) {
	// Relisting an inode with one link always leaves just the directory reached.
	if in.nlink > 1 && !in.isDirectory() && m.listsParents() {
		m.relist(in, left, l.dir.number)
	} else {
		in.parent = l.dir.number
	}
	if in.isDirectory() {
		in.text = bytesOf(l.name)
	}
	m.putEntry(l, &in.node)
	m.stamp(in)
}

func (m *machine) announceMove(v *move) {
	from, to := &v.from, &v.to
	if v.target.exists() && !v.exchange {
		m.announce(meta.EventRemoved, to.dir.number, to.name, v.target.number)
	}
	m.announce(meta.EventMovedFrom, from.dir.number, from.name, v.source.number)
	m.announce(meta.EventMovedTo, to.dir.number, to.name, v.source.number)
	if v.exchange {
		m.announce(meta.EventMovedFrom, to.dir.number, to.name, v.target.number)
		m.announce(meta.EventMovedTo, from.dir.number, from.name, v.target.number)
	}
}
