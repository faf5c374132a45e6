package bolt

import "ledgerline/meta"

// Prefetch looks up what each call will need. It leaves sessions, handles and
// leases alone, for they belong to Apply; and it ignores errors, which Apply or
// Read will meet again.
func (m *machine) Prefetch(calls []meta.Call) {
	r := m.borrowReader(true)
	defer m.readers.Put(r)
	for i := range calls {
		r.begin(&calls[i])
		r.prefetch()
	}
}

func (r *reader) prefetch() {
	c := r.call
	switch c.Op {
	case meta.OpGetLease, meta.OpOpenSession, meta.OpKeepAlive, meta.OpCloseSession,
		meta.OpClose, meta.OpNonce, meta.OpRenew, meta.OpRelease:
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink:
		r.locate(c.At, c.Path)
	case meta.OpUnlink, meta.OpRmdir:
		r.prefetchRemoval(c.At, c.Path)
	case meta.OpRename:
		r.locate(c.At, c.Path)
		r.prefetchRemoval(c.ToAt, c.ToPath)
	case meta.OpLink:
		r.prefetchSubject()
		r.locate(c.ToAt, c.ToPath)
	default:
		r.prefetchSubject()
	}
}

// prefetchRemoval also touches the xattrs that would go with the entry's inode.
func (r *reader) prefetchRemoval(at uint64, path string) {
	if l, _ := r.locate(at, path); l.child.exists() {
		for range r.names(tableXattr, l.child.number, "", l.child.decode().xattrs) {
		}
	}
}

func (r *reader) prefetchSubject() {
	if r.call.Handle != 0 {
		return
	}
	s, code := r.resolve(r.call.At, r.call.Path)
	if code != meta.OK {
		return
	}
	switch r.call.Op {
	case meta.OpGetXattr, meta.OpSetXattr, meta.OpRemoveXattr:
		r.xattr(&s.node)
	case meta.OpList:
		if s.isDirectory() {
			r.prefetchPage(&s.node)
		}
	}
}

func (r *reader) prefetchPage(dir *node) {
	count := min(dir.decode().size, uint64(pageLimit(r.call.Limit)))
	for _, entry := range r.names(tableEntry, dir.number, r.call.Name, count) {
		r.get(tableInode, entryInode(entry), "")
	}
}
