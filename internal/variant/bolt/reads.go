package bolt

import "ledgerline/meta"

func (m *machine) Read(call *meta.Call, dst []byte) ([]byte, error) {
	r := m.borrowReader(false)
	defer m.readers.Put(r)
	r.begin(call)
	out := beginReply(dst)
	code := r.read(&out)
	return out.end(code), r.err
}

func (m *machine) borrowReader(prefetching bool) *reader {
	r, ok := m.readers.Get().(*reader)
	if !ok {
		r = &reader{m: m}
	}
	r.prefetching, r.err = prefetching, nil
	return r
}

func (r *reader) read(out *reply) meta.Code {
	if r.call.Op == meta.OpGetLease {
		return r.m.getLease(r.call.Lease, out)
	}
	s, code := r.subject()
	if code != meta.OK {
		return code
	}
	switch r.call.Op {
	case meta.OpStat:
		out.attr(&s.node)
		return meta.OK
	case meta.OpReadlink:
		return readlink(&s.node, out)
	case meta.OpList:
		return r.list(&s.node, out)
	case meta.OpGetXattr:
		return r.getXattr(&s.node, out)
	case meta.OpListXattr:
		return r.listXattr(&s.node, out)
	case meta.OpChanges:
		return r.changes(&s.node, out)
	}
	return meta.Invalid
}

func readlink(link *node, out *reply) meta.Code {
	if link.kind != meta.TypeSymlink {
		return meta.Invalid
	}
	out.text(tagValue, link.decode().text)
	return meta.OK
}

func (r *reader) list(dir *node, out *reply) meta.Code {
	if !dir.isDirectory() {
		return meta.NotDirectory
	}
	if !r.may(mayList, dir.permissions) {
		return meta.AccessDenied
	}
	inodes := r.readPage(dir)
	for i, entry := range r.page {
		if out.full(i, r.call.Limit) {
			out.numbers(tagMore)
			break
		}
		if inodes[i].found != present {
			r.fail(corrupt("inode %d is listed, but missing", entry.inode))
		}
		out.entry(entry.name, entry.inode, inodes[i].value)
	}
	return meta.OK
}

type pageEntry struct {
	name  []byte
	inode uint64
}

// readPage reads into r.page the entries that a List may return, and one more if
// there is one. It returns the inodes of the former.
func (r *reader) readPage(dir *node) []lookup {
	r.page = r.page[:0]
	for name, entry := range r.names(tableEntry, dir.number, r.call.Name, dir.decode().size) {
		r.values = append(r.values, name...)
		r.page = append(r.page, pageEntry{name: r.values[len(r.values)-len(name):], inode: entryInode(entry)})
		if len(r.page) > pageLimit(r.call.Limit) {
			break
		}
		r.want(tableInode, entryInode(entry), "")
	}
	return r.getWanted()
}

func (r *reader) getXattr(n *node, out *reply) meta.Code {
	if !r.may(mayRead, n.permissions) {
		return meta.AccessDenied
	}
	value, ok := r.xattr(n)
	if !ok {
		return meta.NoAttribute
	}
	out.text(tagValue, value)
	return meta.OK
}

// xattr returns the extended attribute that the call names.
func (r *reader) xattr(n *node) ([]byte, bool) {
	if n.decode().xattrs == 0 {
		return nil, false
	}
	return r.get(tableXattr, n.number, r.call.Name)
}

func (r *reader) listXattr(n *node, out *reply) meta.Code {
	for name := range r.names(tableXattr, n.number, "", n.decode().xattrs) {
		out.text(tagName, name)
	}
	return meta.OK
}
