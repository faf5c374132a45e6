package sqlite

import (
	"encoding/binary"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

type handle struct {
	inode  uint64
	access meta.Access
}

type openInode struct {
	handles int32
	// named says that the inode is known to have a name, so that closing its last
	// handle need not read it.
	named bool
}

func (m *machine) addHandle(s *session, id uint64, h handle, named bool) {
	if s.handles == nil {
		s.handles = map[uint64]handle{}
	}
	s.handles[id] = h
	open := m.openInodes.at(h.inode)
	*open = openInode{open.handles + 1, named}
	m.sessions.handles++
}

func (m *machine) restoreHandles(table record.Batch) {
	m.openInodes.reserve(countRecords(table))
	for c := range table.All() {
		d := decoder(c.Value)
		id := binary.BigEndian.Uint64(c.Key[groupBytes:])
		m.addHandle(m.sessions.owner(keyNumber(c.Key)), id, handle{d.uint(), meta.Access(d.byte())}, false)
	}
}

func (w *writer) open() meta.Code {
	var in inode
	if _, code := w.guardedSubject(&in); code != meta.OK {
		return code
	}
	if code := w.checkOpen(&in); code != meta.OK {
		return code
	}
	id := w.newHandleID()
	w.addHandle(w.session, id, handle{in.number, w.call.Access}, in.nlink > 0)
	w.value = w.value[:0].uint(in.number).byte(byte(w.call.Access))
	w.out.Changes.Put(w.keyOf(tableHandle, w.session.number).be64(id), w.value)
	w.replyAttr(&in.node)
	w.reply = w.reply.byte(tagHandle).be64(id)
	if w.call.LeaseMode != 0 {
		w.grant(in.number, notALock)
	}
	return meta.OK
}

func (w *writer) checkOpen(in *inode) meta.Code {
	reading, writing := w.call.Access&meta.Read != 0, w.call.Access&meta.Write != 0
	justMade := w.call.Flags&meta.Created != 0 && in.ownedBy(w.caller)
	switch {
	case !justMade && (reading && !in.allow(w.caller, mayRead) || writing && !in.allow(w.caller, mayWrite)):
		return meta.AccessDenied
	case writing && in.isDirectory():
		return meta.IsDirectory
	case writing && w.locked(in):
		return meta.Retained
	case len(w.session.handles) >= meta.MaxPerSession || w.sessions.handles >= meta.MaxHandles:
		return meta.NoSpace
	case w.call.LeaseMode != 0:
		return w.checkGrantable(&in.node)
	}
	return meta.OK
}

func (w *writer) newHandleID() uint64 {
	for k := uint32(0); ; k++ {
		random := w.random(k)
		id := binary.BigEndian.Uint64(random[:])
		if _, taken := w.session.handles[id]; id != 0 && !taken {
			return id
		}
	}
}

func (w *writer) close() meta.Code {
	if _, ok := w.session.handles[w.call.Handle]; !ok {
		return meta.BadHandle
	}
	w.closeHandle(w.session, w.call.Handle)
	if at := w.ownLease(); at != 0 {
		w.cancelLease(at)
	}
	return meta.OK
}

func (w *writer) closeHandle(s *session, id uint64) {
	number := s.handles[id].inode
	delete(s.handles, id)
	w.sessions.handles--
	w.out.Changes.Delete(w.keyOf(tableHandle, s.number).be64(id))
	open := w.openInodes.at(number)
	if open.handles--; open.handles > 0 {
		return
	}
	named := open.named
	if w.openInodes.delete(number); named {
		return
	}
	n := w.load(number)
	if in := n.decode(); in.nlink == 0 {
		w.destroy(&in)
	}
}
