package bolt

import "ledgerline/meta"

func (m *machine) Read(call *meta.Call, dst []byte) ([]byte, error) {
	r := m.borrowReader(false)
	defer m.readers.Put(r)
	r.begin(call, m.hints.take(call))
	r.hint.warmParts()
	m.hints.warmFollowing(call)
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
		if r.call.Space != 0 {
			return r.testLock(out)
		}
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
	if p := r.findPage(dir); p != nil {
		out.buffer = append(out.buffer, p.sections...)
	}
	return meta.OK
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
	for name := range r.names(tableXattr, n.number, meta.ParentsXattr, n.decode().xattrs) {
		out.text(tagName, name)
	}
	return meta.OK
}
