package sqlite

import (
	"cmp"

	"ledgerline/meta"
)

// answer appends the reply of an operation, which adds the sections, to dst.
func (r *reader) answer(dst []byte, operation func() meta.Code) []byte {
	r.reply = encoder(dst).byte(byte(meta.OK))
	if code := operation(); code != meta.OK {
		r.reply = r.reply[:len(dst)].byte(byte(code))
	}
	dst, r.reply = r.reply, nil
	return dst
}

// read runs a read, whose reply begins at offset begun.
func (r *reader) read(begun int) meta.Code {
	if r.call.Op == meta.OpGetLease {
		return r.getLease()
	}
	s, code := r.subject()
	if code != meta.OK {
		return code
	}
	switch r.call.Op {
	case meta.OpStat:
		return r.replyAttr(&s.node)
	case meta.OpReadlink:
		return r.readlink(&s.node)
	case meta.OpList:
		return r.list(&s.node)
	case meta.OpGetXattr:
		return r.getXattr(&s.node)
	case meta.OpListXattr:
		return r.listXattr(&s.node)
	case meta.OpChanges:
		return r.changes(&s.node, begun+meta.PageBytes)
	}
	return meta.Invalid
}

func (r *reader) replyAttr(n *node) meta.Code {
	r.reply = r.reply.byte(tagAttr).uint(n.number).bytes(n.record)
	return meta.OK
}

func (r *reader) readlink(n *node) meta.Code {
	if n.kind != meta.TypeSymlink {
		return meta.Invalid
	}
	r.reply = r.reply.byte(tagValue).bytes(n.decode().text)
	return meta.OK
}

func (r *reader) limit() int { return int(cmp.Or(r.call.Limit, meta.MaxList)) }

func (r *reader) getXattr(n *node) meta.Code {
	if !n.allow(r.caller, mayRead) {
		return meta.AccessDenied
	}
	in := n.decode()
	value, exists := r.xattr(&in)
	if !exists {
		return meta.NoAttribute
	}
	r.reply = r.reply.byte(tagValue).bytes(value)
	return meta.OK
}

// xattr returns the xattr that the call names.
func (r *reader) xattr(in *inode) (value []byte, exists bool) {
	if in.xattrs == 0 {
		return nil, false
	}
	return r.get(tableXattr, in.number, r.call.Name)
}

func (r *reader) xattrNames(in *inode) (names []string) {
	if in.xattrs == 0 {
		return nil
	}
	g := group{tableXattr, in.number}
	// The parents record sorts first, and is not among the unstored names.
	r.unstored.seek(&r.unstoredNames, g, "")
	for list := decoder(r.names(r.storedNames(g, meta.ParentsXattr), true, int(in.xattrs)).encoder); len(list) > 0; list.uint() {
		names = append(names, string(list.bytes()))
	}
	return names
}

func (r *reader) listXattr(n *node) meta.Code {
	in := n.decode()
	for _, name := range r.xattrNames(&in) {
		r.reply = r.reply.byte(tagName).string(name)
	}
	return meta.OK
}
