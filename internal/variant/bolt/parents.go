package bolt

import (
	"slices"

	"ledgerline/meta"
)

// noDirectory is the parent of an inode whose list of parents is empty.
const noDirectory uint64 = 0

// listsParents reports whether the round's writes keep lists of parents.
func (m *machine) listsParents() bool { return m.round.Rules >= meta.Rules2 }

// parentsRecord returns an inode's parents after the first, as uints. It goes by
// the links in n's record, so a write may already have changed its decoded copy.
func (r *reader) parentsRecord(n *node) []byte {
	if n.isDirectory() || n.links() < 2 {
		return nil
	}
	value, _ := r.get(tableXattr, n.number, meta.ParentsXattr)
	return value
}

// appendParents appends the list of parents of an inode that is not a directory.
func (r *reader) appendParents(dst []uint64, in *inode) []uint64 {
	if in.parent == noDirectory {
		return dst
	}
	dst = append(dst, in.parent)
	for d := (decoder{data: r.parentsRecord(&in.node)}); d.more(); {
		dst = append(dst, d.uint())
	}
	return dst
}

// relist notes that a link has left one directory and reached another, either of
// which may be noDirectory. The caller has set nlink, and puts the inode afterwards.
func (m *machine) relist(in *inode, left, reached uint64) {
	parents := m.appendParents(make([]uint64, 0, meta.MaxParents), in)
	hadRecord := len(parents) > 1
	at := slices.Index(parents, left)
	switch {
	case at >= 0 && reached != noDirectory:
		parents[at] = reached
	case at >= 0:
		parents = slices.Delete(parents, at, at+1)
	case reached != noDirectory && len(parents) < meta.MaxParents:
		parents = append(parents, reached)
	}
	if uint64(len(parents)) > in.nlink {
		parents = parents[1:]
	}
	in.parent = noDirectory
	if len(parents) > 0 {
		in.parent = parents[0]
	}
	if len(parents) > 1 {
		m.value = appendUints(m.value[:0], parents[1:]...)
		m.put(tableXattr, in.number, meta.ParentsXattr, m.value)
	} else if hadRecord {
		m.delete(tableXattr, in.number, meta.ParentsXattr)
	}
}

// announceInOtherParents announces a change once in each parent but the one that
// has had it.
func (m *machine) announceInOtherParents(in *inode, announced uint64) {
	if m.globals.watches == 0 || !m.listsParents() {
		return
	}
	parents := m.appendParents(make([]uint64, 0, meta.MaxParents), in)
	for i, dir := range parents {
		if dir != announced && !slices.Contains(parents[:i], dir) {
			m.announce(meta.EventChanged, dir, "", in.number)
		}
	}
}
