package badger

import (
	"cmp"

	"ledgerline/meta"
)

func (m *machine) rename(c *meta.Call) meta.Code {
	var from, to place
	if code := m.locate(&from, &c.Caller, c.At, c.Path); code != meta.OK {
		return code
	}
	exchange := c.Flags&meta.Exchange != 0
	switch code := m.locate(&to, &c.Caller, c.ToAt, c.ToPath); {
	case code != meta.OK:
		return code
	case !from.isTaken():
		return meta.NotFound
	case !from.occupant.passesGuard(c):
		return meta.VersionMismatch
	case c.Flags&meta.NoReplace != 0 && to.isTaken():
		return meta.Exists
	case exchange && !to.isTaken():
		return meta.NotFound
	case from.occupant.number == to.occupant.number:
		return meta.OK
	}
	if code := m.checkRename(c, &from, &to, exchange); code != meta.OK {
		return code
	}
	m.draw()
	m.move(&from, &to, exchange)
	if to.isTaken() && !exchange {
		m.announce(c, meta.EventRemoved, to.dir.number, to.name, to.occupant.number)
	}
	m.announceMove(c, &from, &to)
	if exchange {
		m.announceMove(c, &to, &from)
	}
	return meta.OK
}

// checkRename makes checks 4 to 7.
func (m *machine) checkRename(c *meta.Call, from, to *place, exchange bool) meta.Code {
	source, target := &from.occupant, &to.occupant
	crosses, code := from.dir.number != to.dir.number, meta.OK
	if crosses {
		refusal := meta.NotEmpty
		if exchange {
			refusal = meta.Invalid
		}
		code = cmp.Or(m.checkNotWithin(&to.dir, source, meta.Invalid), m.checkNotWithin(&from.dir, target, refusal))
	}
	code = cmp.Or(code, m.checkRemovable(c, from), unless(to.dir.allow(&c.Caller, mayWrite), meta.AccessDenied))
	if to.isTaken() {
		code = cmp.Or(code, m.checkRemovable(c, to))
	}
	if to.isTaken() && !exchange {
		code = cmp.Or(code, checkDisposable(target, source.isDirectory()))
	}
	mayReparent := func(n *inode) bool { return !crosses || !n.isDirectory() || n.allow(&c.Caller, mayWrite) }
	return cmp.Or(code, unless(mayReparent(source) && (!exchange || mayReparent(target)), meta.AccessDenied))
}

func (m *machine) move(from, to *place, exchange bool) {
	fromDir, toDir := &from.dir, &to.dir
	if fromDir.number == toDir.number {
		toDir = fromDir
	}
	m.detach(fromDir, from.name, &from.occupant)
	if to.isTaken() {
		m.detach(toDir, to.name, &to.occupant)
	}
	m.settle(fromDir.number, toDir, to.name, &from.occupant)
	if exchange {
		m.settle(toDir.number, fromDir, from.name, &to.occupant)
	} else if to.isTaken() {
		m.dropLink(toDir.number, &to.occupant)
	}
	if m.stampForEntry(fromDir); toDir != fromDir {
		m.stampForEntry(toDir)
	}
}

// settle gives an inode that moved out of the directory left its new place.
func (m *machine) settle(left uint64, dir *inode, name string, n *inode) {
	m.disturb(n)
	m.attach(dir, name, n)
	if m.listsParents(n) {
		m.relist(n, linkChange{left: left, reached: dir.number}, n.nlink)
	} else {
		n.parent = dir.number
	}
	if n.isDirectory() {
		n.text = []byte(name)
	}
	m.stamp(n)
}

func (m *machine) announceMove(c *meta.Call, from, to *place) {
	m.announce(c, meta.EventMovedFrom, from.dir.number, from.name, from.occupant.number)
	m.announce(c, meta.EventMovedTo, to.dir.number, to.name, from.occupant.number)
}
