package pebble

import "ledgerline/meta"

func (m *machine) Read(c *meta.Call, dst []byte) (reply []byte, err error) {
	defer catch(&err)
	m.tree.readAhead(c)
	reply, code := m.read(c, append(dst, byte(meta.OK)))
	reply[len(dst)] = byte(code)
	return reply, nil
}

// read appends a read's sections to a reply that so far is its code.
func (m *machine) read(c *meta.Call, reply []byte) ([]byte, meta.Code) {
	if c.Op == meta.OpGetLease {
		return m.getLease(c, reply)
	}
	s, code := m.findSubject(c)
	if code != meta.OK {
		return reply, code
	}
	switch c.Op {
	case meta.OpStat:
		return appendAttr(reply, &s.node), meta.OK
	case meta.OpList:
		return m.tree.list(c, &s.node, reply)
	case meta.OpChanges:
		return m.changes(c, &s.node, reply)
	}
	in := s.decode()
	switch c.Op {
	case meta.OpReadlink:
		return readlink(&in, reply)
	case meta.OpGetXattr:
		return m.tree.getXattr(c, &in, reply)
	}
	for _, name := range m.tree.xattrNames(&in) {
		reply = appendBytes(append(reply, tagName), name)
	}
	return reply, meta.OK
}

func readlink(in *inode, reply []byte) ([]byte, meta.Code) {
	if in.kind != meta.TypeSymlink {
		return reply, meta.Invalid
	}
	return appendBytes(append(reply, tagValue), in.text), meta.OK
}

func (t *tree) getXattr(c *meta.Call, in *inode, reply []byte) ([]byte, meta.Code) {
	if !in.allows(&c.Caller, mayRead) {
		return reply, meta.AccessDenied
	}
	e := t.xattr(in, c.Name)
	if !e.exists {
		return reply, meta.NoAttribute
	}
	return appendBytes(append(reply, tagValue), e.value), meta.OK
}

// pageLimit is the most entries or events that a call wants.
func pageLimit(c *meta.Call) int {
	if c.Limit == 0 {
		return meta.MaxList
	}
	return int(c.Limit)
}

// fullLength is the length at which a buffer, which so far ends with a reply's
// code, holds a full page.
func fullLength(reply []byte) int { return len(reply) - 1 + meta.PageBytes }
