package bolt

import (
	"encoding/binary"

	"ledgerline/meta"
)

type handle struct {
	inode  uint64
	access meta.Access
	// inherited is set if an earlier machine opened it, and so its inode may be an
	// orphan that this one does not know of.
	inherited bool
}

func (m *machine) handleKey(s *session, number uint64) []byte {
	m.key = binary.BigEndian.AppendUint64(m.liveKey(tableHandle, s.number), number)
	return m.key
}

func (m *machine) open() meta.Code {
	s, code := m.guardedSubject()
	if code == meta.OK {
		code = m.checkOpen(&s.node)
	}
	if code != meta.OK {
		return code
	}
	number, h := m.freeHandle(), handle{inode: s.number, access: m.call.Access}
	m.addHandle(m.session, number, h)
	if s.links() == 0 {
		m.orphans[s.number] = true
	}
	m.value = append(appendUints(m.value[:0], h.inode), byte(h.access))
	m.results.Changes.Put(m.handleKey(m.session, number), m.value)

	m.out.attr(&s.node)
	m.out.buffer = binary.BigEndian.AppendUint64(append(m.out.buffer, tagHandle), number)
	if m.call.LeaseMode != 0 {
		m.grant(s.number)
	}
	return meta.OK
}

func (m *machine) checkOpen(n *node) meta.Code {
	reads, writes := m.call.Access&meta.Read != 0, m.call.Access&meta.Write != 0
	denied := reads && !m.may(mayRead, n.permissions) || writes && !m.may(mayWrite, n.permissions)
	if denied && !(m.hasFlag(meta.Created) && m.owns(n)) {
		return meta.AccessDenied
	}
	if writes {
		if in := n.decode(); in.isDirectory() {
			return meta.IsDirectory
		} else if m.isLocked(&in) {
			return meta.Retained
		}
	}
	if m.session.handles.Len() >= meta.MaxPerSession || m.handleCount >= meta.MaxHandles {
		return meta.NoSpace
	}
	if m.call.LeaseMode != 0 {
		return m.checkGrantable(n)
	}
	return meta.OK
}

// freeHandle returns the write's first random number that can be a new handle.
func (m *machine) freeHandle() uint64 {
	for k := uint32(0); ; k++ {
		random := m.random(k)
		number := binary.BigEndian.Uint64(random[:])
		if _, taken := m.session.handles.Get(number); !taken && number != 0 {
			return number
		}
	}
}

func (m *machine) addHandle(s *session, number uint64, h handle) {
	s.handles.Set(number, h)
	m.handleCount++
	m.opened.add(h.inode, 1)
}

func (m *machine) close() meta.Code {
	h, ok := m.session.handles.Delete(m.call.Handle)
	if !ok {
		return meta.BadHandle
	}
	m.closeHandle(m.session, m.call.Handle, h)
	if m.call.Lease != 0 {
		m.release() // a lease that is already lost is no error here
	}
	return meta.OK
}

// closeHandle closes a handle, which the caller takes out of s.
func (m *machine) closeHandle(s *session, number uint64, h handle) {
	m.handleCount--
	m.results.Changes.Delete(m.handleKey(s, number))
	if m.opened.add(h.inode, -1) > 0 || !h.inherited && !m.orphans[h.inode] {
		return
	}
	delete(m.orphans, h.inode)
	m.begin(m.call, nil) // a session may have thousands
	if n, ok := m.linkedNode(h.inode); ok {
		if in := n.decode(); in.nlink == 0 {
			m.destroy(&in)
		}
	}
}
