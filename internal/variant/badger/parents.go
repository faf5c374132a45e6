package badger

import (
	"slices"

	"ledgerline/meta"
)

// parentsName is the name of the xattr record that lists an inode's parents
// after the first (§12).
const parentsName = "\x00"

// parentsBuffer holds any list of parents, so that none needs the heap.
type parentsBuffer [meta.MaxParents]uint64

// listsParents reports whether the rules in force give n a list of parents.
func (v *view) listsParents(n *inode) bool { return v.rules >= meta.Rules2 && !n.isDirectory() }

// parents returns the list of an inode whose nlink is still that of its record.
// An inode with one link costs no lookup.
func (v *view) parents(n *inode, buffer *parentsBuffer) []uint64 {
	if n.parent == 0 {
		return buffer[:0]
	}
	list := append(buffer[:0], n.parent)
	if n.nlink < 2 {
		return list
	}
	value, _ := v.get(v.keyOf(xattrTable, n.number, parentsName))
	for rest := decoder(value); len(rest) > 0; {
		list = append(list, rest.uint())
	}
	return list
}

// linkChange is the directory that a link left and the one that it reached. Either may be 0, for none.
type linkChange struct{ left, reached uint64 }

// relist brings n's parents up to date. It must be called before n's own nlink
// is changed, with the nlink that the write will leave. n is still to be stamped.
func (m *machine) relist(n *inode, link linkChange, nlink uint64) {
	var buffer parentsBuffer
	list := m.parents(n, &buffer)
	hadRecord := len(list) > 1
	switch i := slices.Index(list, link.left); {
	case i >= 0 && link.reached != 0:
		list[i] = link.reached
	case i >= 0:
		list = slices.Delete(list, i, i+1)
	case link.reached != 0 && len(list) < meta.MaxParents:
		list = append(list, link.reached)
	}
	if uint64(len(list)) > nlink {
		list = list[1:]
	}
	n.parent = 0
	if len(list) > 0 {
		n.parent = list[0]
	}
	if len(list) > 1 {
		m.putParents(n, list[1:])
	} else if hadRecord {
		m.delete(m.keyOf(xattrTable, n.number, parentsName))
	}
}

func (m *machine) putParents(n *inode, rest []uint64) {
	m.value = m.value[:0]
	for _, dir := range rest {
		m.value = m.value.uint(dir)
	}
	m.put(m.keyOf(xattrTable, n.number, parentsName), m.value)
}

// checkAnyWay passes if the caller can reach one of n's parents. Otherwise it
// gives the answer of the first.
func (v *view) checkAnyWay(caller *meta.Caller, n *inode) meta.Code {
	if n.parent == 0 {
		return meta.AccessDenied
	}
	first := v.checkWay(caller, n, n.parent)
	if first == meta.OK {
		return meta.OK
	}
	var buffer parentsBuffer
	for _, dir := range v.parents(n, &buffer)[1:] {
		if v.checkWay(caller, n, dir) == meta.OK {
			return meta.OK
		}
	}
	return first
}

// announceInOtherParents announces a change once in each parent but s.dir, which has had it.
func (m *machine) announceInOtherParents(c *meta.Call, s *subject) {
	var buffer parentsBuffer
	list := m.parents(&s.inode, &buffer)
	for i, dir := range list {
		if dir != s.dir && !slices.Contains(list[:i], dir) {
			m.announce(c, meta.EventChanged, dir, "", s.number)
		}
	}
}
