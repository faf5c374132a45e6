package sqlite

import "ledgerline/meta"

// Prefetch walks each call's paths as Apply or Read will. It touches only the
// cache and the store, since the rest of the machine belongs to Apply.
func (m *machine) Prefetch(calls []meta.Call) {
	r := m.readers.Get().(*reader)
	r.prefetching = true
	for i := range calls {
		// A walk that races a write can meet half of it. A real failure will
		// come again when the call is served.
		_ = r.prefetch(&calls[i])
	}
	r.prefetching = false
	r.rest()
	m.readers.Put(r)
}

func (r *reader) prefetch(call *meta.Call) (err error) {
	defer catchFailure(&err)
	r.begin(call)
	var place site
	switch call.Op {
	case meta.OpGetLease, meta.OpOpenSession, meta.OpKeepAlive, meta.OpCloseSession,
		meta.OpClose, meta.OpNonce, meta.OpRenew, meta.OpRelease:
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpUnlink, meta.OpRmdir:
		r.locate(call.At, call.Path, &place)
	case meta.OpRename:
		r.locate(call.At, call.Path, &place)
		r.locate(call.ToAt, call.ToPath, &place)
	case meta.OpLink:
		r.prefetchSubject()
		r.locate(call.ToAt, call.ToPath, &place)
	default:
		r.prefetchSubject()
	}
	return nil
}

func (r *reader) prefetchSubject() {
	if r.call.Handle != 0 { // opening the handle has read its inode
		return
	}
	s, code := r.resolve()
	if code != meta.OK {
		return
	}
	switch r.call.Op {
	case meta.OpGetXattr, meta.OpSetXattr, meta.OpRemoveXattr:
		in := s.decode()
		r.xattr(&in)
	case meta.OpList:
		if s.isDirectory() {
			r.prefetchList(s.number)
		}
	case meta.OpChanges:
		r.prefetchEvents(&s.node)
	}
}

func (r *reader) prefetchEvents(directory *node) {
	if !directory.decode().watched {
		return
	}
	for i := range uint64(r.limit()) {
		if _, exists := r.appendValue(r.room(), tableChange, r.call.Cursor+i, "", again); !exists {
			return
		}
	}
}
