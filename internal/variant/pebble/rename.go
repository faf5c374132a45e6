package pebble

import "ledgerline/meta"

// move is a Rename whose places are located.
type move struct {
	from, to       place
	source, target inode // the target is valid if to.hasEntry
	exchange       bool
}

func (v *move) crosses() bool { return v.from.directory.number != v.to.directory.number }

func (m *machine) rename(c *meta.Call) meta.Code {
	var v move
	if code := m.locateMove(c, &v); code != meta.OK {
		return code
	}
	if v.to.hasEntry && v.target.number == v.source.number {
		return meta.OK
	}
	code := m.checkAncestry(&v)
	if code == meta.OK {
		code = m.checkMovable(c, &v)
	}
	if code != meta.OK {
		return code
	}
	m.draw()
	m.applyMove(&v)
	m.announceMove(c, &v)
	return meta.OK
}

// locateMove is steps 1 and 2.
func (m *machine) locateMove(c *meta.Call, v *move) (code meta.Code) {
	if v.from, code = m.tree.locate(&c.Caller, c.At, c.Path); code != meta.OK {
		return code
	}
	if v.to, code = m.tree.locate(&c.Caller, c.ToAt, c.ToPath); code != meta.OK {
		return code
	}
	if !v.from.hasEntry {
		return meta.NotFound
	}
	v.source, v.exchange = v.from.target.decode(), c.Flags&meta.Exchange != 0
	switch code = guard(c, &v.source); {
	case code != meta.OK:
		return code
	case v.to.hasEntry && c.Flags&meta.NoReplace != 0:
		return meta.Exists
	case v.to.hasEntry:
		v.target = v.to.target.decode()
	case v.exchange:
		return meta.NotFound
	}
	return meta.OK
}

// checkAncestry is step 4.
func (m *machine) checkAncestry(v *move) meta.Code {
	if !v.crosses() {
		return meta.OK
	}
	code := m.tree.checkOutside(&v.to.directory, &v.source.node, meta.Invalid)
	switch {
	case code != meta.OK || !v.to.hasEntry:
		return code
	case v.exchange:
		return m.tree.checkOutside(&v.from.directory, &v.target.node, meta.Invalid)
	}
	return m.tree.checkOutside(&v.from.directory, &v.target.node, meta.NotEmpty)
}

// checkMovable is steps 5 to 7.
func (m *machine) checkMovable(c *meta.Call, v *move) meta.Code {
	code := m.checkRemovable(c, &v.from.directory, &v.source)
	switch {
	case code != meta.OK:
	case v.to.hasEntry:
		if code = m.checkRemovable(c, &v.to.directory, &v.target); code == meta.OK && !v.exchange {
			code = checkReplaceable(&v.target, v.source.isDirectory())
		}
	case !v.to.directory.allows(&c.Caller, mayWrite):
		code = meta.AccessDenied
	}
	keepsParent := func(in *inode) bool { return in.isDirectory() && !in.allows(&c.Caller, mayWrite) }
	if code == meta.OK && v.crosses() && (keepsParent(&v.source) || v.exchange && keepsParent(&v.target)) {
		return meta.AccessDenied
	}
	return code
}

func (m *machine) applyMove(v *move) {
	from, to := &v.from.directory, &v.to.directory
	if !v.crosses() {
		to = from
	}
	from.lose(&v.source.node)
	if v.to.hasEntry {
		to.lose(&v.target.node)
	}
	m.settle(&v.source, from, to, v.to.name)
	if v.exchange {
		m.settle(&v.target, to, from, v.from.name)
	} else {
		m.delete(key{tableEntry, from.number, v.from.name})
		if v.to.hasEntry {
			m.dropLink(&v.target, to.number)
		}
	}
	m.tree.disturb(&v.source.node)
	if v.exchange {
		m.tree.disturb(&v.target.node)
	}
	m.stampForEntry(from)
	if to != from {
		m.stampForEntry(to)
	}
}

// settle gives an inode that moved its new entry.
func (m *machine) settle(in, left, reached *inode, name string) {
	m.putEntry(reached, name, &in.node)
	switch {
	case in.isDirectory():
		in.parent = reached.number
		in.text = name
	case in.nlink >= 2 && m.tree.listsParents():
		m.relist(in, left.number, reached.number)
	default: // relisting an only link comes to the same
		in.parent = reached.number
	}
	m.stamp(in)
}

func (m *machine) announceMove(c *meta.Call, v *move) {
	announce := func(kind meta.EventKind, p *place, in *inode) {
		m.announce(c, kind, p.directory.number, p.name, in.number)
	}
	if v.to.hasEntry && !v.exchange {
		announce(meta.EventRemoved, &v.to, &v.target)
	}
	announce(meta.EventMovedFrom, &v.from, &v.source)
	announce(meta.EventMovedTo, &v.to, &v.source)
	if v.exchange {
		announce(meta.EventMovedFrom, &v.to, &v.target)
		announce(meta.EventMovedTo, &v.from, &v.target)
	}
}
