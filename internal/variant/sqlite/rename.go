package sqlite

import "ledgerline/meta"

// move is a Rename whose places are located.
type move struct {
	from, to       site
	source, target inode // the target may not exist
	exchange       bool
}

func (m *move) crosses() bool { return m.from.directory.number != m.to.directory.number }

func (w *writer) rename() meta.Code {
	m := move{exchange: w.call.Flags&meta.Exchange != 0}
	if code := w.locateMove(&m); code != meta.OK || m.source.number == m.target.number {
		return code
	}
	if code := w.checkAncestry(&m); code != meta.OK {
		return code
	}
	if code := w.checkMove(&m); code != meta.OK {
		return code
	}
	w.draw()
	w.makeMove(&m)
	w.announceMove(&m)
	return meta.OK
}

func (w *writer) locateMove(m *move) meta.Code {
	if code := w.locate(w.call.At, w.call.Path, &m.from); code != meta.OK {
		return code
	}
	if code := w.locate(w.call.ToAt, w.call.ToPath, &m.to); code != meta.OK {
		return code
	}
	if !m.from.entry.exists() {
		return meta.NotFound
	}
	if m.source = m.from.entry.decode(); m.to.entry.exists() {
		m.target = m.to.entry.decode()
	}
	switch code := m.source.guard(&w.call.Request); {
	case code != meta.OK:
		return code
	case m.target.exists() && w.call.Flags&meta.NoReplace != 0:
		return meta.Exists
	case !m.target.exists() && m.exchange:
		return meta.NotFound
	}
	return meta.OK
}

// checkAncestry keeps a directory from ending up beneath itself.
func (w *writer) checkAncestry(m *move) meta.Code {
	if m.crosses() && m.source.isDirectory() {
		if code := w.checkOutside(m.source.number, m.to.directory.node, meta.Invalid); code != meta.OK {
			return code
		}
	}
	if !m.crosses() || !m.target.isDirectory() {
		return meta.OK
	}
	inside := meta.NotEmpty
	if m.exchange {
		inside = meta.Invalid
	}
	return w.checkOutside(m.target.number, m.from.directory.node, inside)
}

func (w *writer) checkMove(m *move) meta.Code {
	code := w.checkRemovable(&m.from.directory, &m.source)
	switch {
	case !m.target.exists() && !m.to.directory.allow(w.caller, mayWrite):
		code = firstProblem(code, meta.AccessDenied)
	case m.exchange:
		code = firstProblem(code, w.checkRemovable(&m.to.directory, &m.target))
	case m.target.exists():
		code = firstProblem(code, w.checkRemovable(&m.to.directory, &m.target),
			checkReplaceable(&m.target, m.source.isDirectory()))
	}
	stuck := func(in *inode) bool { return in.isDirectory() && !in.allow(w.caller, mayWrite) }
	if m.crosses() && (stuck(&m.source) || m.exchange && stuck(&m.target)) {
		code = firstProblem(code, meta.AccessDenied)
	}
	return code
}

func (w *writer) makeMove(m *move) {
	from, to := &m.from.directory, &m.from.directory
	if m.crosses() {
		to = &m.to.directory
	}
	from.discount(&m.source.node)
	w.arrive(&m.source, from.number, to, m.to.name)
	if m.exchange {
		w.arrive(&m.target, to.number, from, m.from.name)
	} else {
		w.deleteName(group{tableEntry, from.number}, m.from.name)
	}
	if m.target.exists() {
		if to.discount(&m.target.node); !m.exchange {
			w.dropLink(&m.target, to.number)
		}
	}
	if w.stampForEntry(from); m.crosses() {
		w.stampForEntry(to)
	}
}

func (w *writer) arrive(in *inode, left uint64, directory *inode, name string) {
	w.disturb(in)
	w.putEntry(directory, name, &in.node)
	if in.nlink > 1 && w.listsParents(in) {
		w.relist(in, left, directory.number)
	} else { // relisting an only link would come to the same
		in.parent = directory.number
	}
	if in.isDirectory() {
		in.text = w.copyOf(name)
	}
	w.stamp(in)
}

func (w *writer) announceMove(m *move) {
	from, to := m.from.directory.number, m.to.directory.number
	if m.target.exists() && !m.exchange {
		w.announce(meta.EventRemoved, to, m.to.name, m.target.number)
	}
	w.announce(meta.EventMovedFrom, from, m.from.name, m.source.number)
	w.announce(meta.EventMovedTo, to, m.to.name, m.source.number)
	if m.exchange {
		w.announce(meta.EventMovedFrom, to, m.to.name, m.target.number)
		w.announce(meta.EventMovedTo, from, m.from.name, m.target.number)
	}
}
