package pebble

import (
	"cmp"
	"encoding/binary"
	"slices"

	"ledgerline/meta"
)

type handle struct {
	id     uint64
	inode  uint64
	access meta.Access
}

// openInode is what the machine knows of an inode that has handles.
type openInode struct {
	handles int32
	// linked says that nlink is known to be above 0, so the last Close need not
	// read the inode, which Prefetch cannot fetch for it.
	linked bool
}

func (s *session) findHandle(id uint64) (int, bool) {
	return slices.BinarySearchFunc(s.handles, id, func(h handle, id uint64) int { return cmp.Compare(h.id, id) })
}

func (m *machine) handleKey(s *session, id uint64) []byte {
	m.key = binary.BigEndian.AppendUint64(m.keyOf(tableHandle, s.id), id)
	return m.key
}

func (m *machine) open(s *session, c *meta.Call) meta.Code {
	_, in, code := m.findGuarded(c)
	if code == meta.OK {
		code = m.checkOpen(s, c, &in)
	}
	if code != meta.OK {
		return code
	}
	id, i := m.drawHandle(s)
	s.handles = slices.Insert(s.handles, i, handle{id, in.number, c.Access})
	opened := m.handlesOn.at(in.number)
	*opened = openInode{opened.handles + 1, in.nlink > 0}
	m.handleCount++
	m.value = append(appendUints(m.value[:0], in.number), byte(c.Access))
	m.out.Changes.Put(m.handleKey(s, id), m.value)
	m.out.Replies = binary.BigEndian.AppendUint64(append(appendAttr(m.out.Replies, &in.node), tagHandle), id)
	if c.LeaseMode != 0 {
		m.grant(s, c, in.number)
	}
	return meta.OK
}

func (m *machine) checkOpen(s *session, c *meta.Call, in *inode) meta.Code {
	reads, writes := c.Access&meta.Read != 0, c.Access&meta.Write != 0
	created := c.Flags&meta.Created != 0 && in.ownedBy(&c.Caller)
	switch {
	case !created && (reads && !in.allows(&c.Caller, mayRead) || writes && !in.allows(&c.Caller, mayWrite)):
		return meta.AccessDenied
	case writes && in.isDirectory():
		return meta.IsDirectory
	case writes && m.locked(c, in):
		return meta.Retained
	case len(s.handles) >= meta.MaxPerSession || m.handleCount >= meta.MaxHandles:
		return meta.NoSpace
	case c.LeaseMode != 0:
		return m.checkGrantable(s, c, &in.node)
	}
	return meta.OK
}

// drawHandle returns an unused handle and its position in the session's list.
func (m *machine) drawHandle(s *session) (id uint64, position int) {
	for k := uint32(0); ; k++ {
		random := m.random(k)
		id = binary.BigEndian.Uint64(random[:])
		if position, taken := s.findHandle(id); id != 0 && !taken {
			return id, position
		}
	}
}

func (m *machine) close(s *session, c *meta.Call) meta.Code {
	i, ok := s.findHandle(c.Handle)
	if !ok {
		return meta.BadHandle
	}
	m.closeHandle(s, s.handles[i])
	s.handles = slices.Delete(s.handles, i, i+1)
	m.release(s, c) // a lease that is not the session's is ignored
	return meta.OK
}

// closeHandle leaves the session's list to the caller.
func (m *machine) closeHandle(s *session, h handle) {
	m.out.Changes.Delete(m.handleKey(s, h.id))
	m.handleCount--
	opened := m.handlesOn.at(h.inode)
	if opened.handles--; opened.handles > 0 {
		return
	}
	linked := opened.linked
	if m.handlesOn.delete(h.inode); linked {
		return
	}
	n := m.tree.linkedNode(h.inode)
	if in := n.decode(); in.nlink == 0 {
		m.destroy(&in)
	}
}
