package pebble

import (
	"slices"

	"ledgerline/meta"
)

// noDirectory is the parent of an inode whose list is empty. To relist, it stands
// for a link that left none, or reached none.
const noDirectory = 0

// listsParents reports whether §12 is in force. Prefetch may get an outdated answer,
// which only decides what it fetches.
func (t *tree) listsParents() bool { return meta.Rules(t.rules.Load()) >= meta.Rules2 }

func parentsKey(inode uint64) key { return key{tableXattr, inode, meta.ParentsXattr} }

// mayHaveParentsRecord spares an inode with one link the search for that record.
func (n *node) mayHaveParentsRecord() bool {
	if n.isDirectory() {
		return false
	}
	d := decoder{n.record}
	d.byte()
	d.ownership()
	nlink := d.uint()
	return nlink >= 2
}

// appendParents appends an inode's list of parents, as of when it was last put.
func (t *tree) appendParents(list []uint64, in *inode) []uint64 {
	if in.parent == noDirectory {
		return list
	}
	list = append(list, in.parent)
	if !in.mayHaveParentsRecord() {
		return list
	}
	d := decoder{t.get(parentsKey(in.number)).value}
	for d.rest != "" {
		list = append(list, d.uint())
	}
	return list
}

// relist is that of §12. The caller has set nlink, and puts the inode afterwards.
func (m *machine) relist(in *inode, left, reached uint64) {
	list := m.tree.appendParents(make([]uint64, 0, meta.MaxParents), in)
	hadRecord := len(list) >= 2
	i := slices.Index(list, left)
	switch {
	case i >= 0 && reached != noDirectory:
		list[i] = reached
	case i >= 0:
		list = slices.Delete(list, i, i+1)
	case reached != noDirectory && len(list) < meta.MaxParents:
		list = append(list, reached)
	}
	if uint64(len(list)) > in.nlink {
		list = list[1:]
	}
	in.parent = noDirectory
	if len(list) > 0 {
		in.parent = list[0]
	}
	if len(list) >= 2 {
		m.value = appendUints(m.value[:0], list[1:]...)
		m.put(parentsKey(in.number), m.value)
	} else if hadRecord {
		m.delete(parentsKey(in.number))
	}
}

// checkWayThroughParents is the check of the way to a walk's start, as §12 amends it.
func (w *walk) checkWayThroughParents(start *inode) meta.Code {
	answer := meta.AccessDenied
	for i, parent := range w.tree.appendParents(make([]uint64, 0, meta.MaxParents), start) {
		code := w.checkWayFrom(parent)
		if code == meta.OK {
			return meta.OK
		}
		if i == 0 {
			answer = code
		}
	}
	return answer
}

// announceInParents announces a change in an inode's parents, but for the directory
// that has had its event already.
func (m *machine) announceInParents(c *meta.Call, in *inode, announced uint64) {
	if m.watches == 0 || !m.tree.listsParents() {
		return
	}
	list := m.tree.appendParents(make([]uint64, 0, meta.MaxParents), in)
	for i, parent := range list {
		if parent != announced && !slices.Contains(list[:i], parent) {
			m.announce(c, meta.EventChanged, parent, "", in.number)
		}
	}
}
