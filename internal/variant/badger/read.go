package badger

import "ledgerline/meta"

func (m *machine) Read(c *meta.Call, dst []byte) ([]byte, error) {
	v := m.readers.Get().(*view)
	defer m.readers.Put(v)
	v.highestStored, v.hint = m.highestStored, m.hints.of(c)
	v.rules = m.rules
	v.warmHint(v.hint)
	start := v.beginReply(dst)
	code := v.read(c, &m.globals)
	return v.endReply(start, code), v.err
}

func (v *view) read(c *meta.Call, g *globals) meta.Code {
	if c.Op == meta.OpGetLease && c.Space == 0 {
		return v.getLease(c)
	}
	var s subject
	if code := v.find(&s, c); code != meta.OK {
		return code
	}
	switch c.Op {
	case meta.OpStat:
		v.replyAttr(&s.inode)
	case meta.OpReadlink:
		v.reply = v.reply.byte(valueTag).bytes(s.text)
		return unless(s.kind == meta.TypeSymlink, meta.Invalid)
	case meta.OpList:
		return v.list(c, &s.inode)
	case meta.OpGetXattr:
		return v.getXattr(c, &s.inode)
	case meta.OpListXattr:
		for _, name := range v.xattrNames(&s.inode) {
			v.reply = v.reply.byte(nameTag).string(name)
		}
	case meta.OpGetLease:
		return v.testLock(c, &s)
	case meta.OpChanges:
		return v.changes(c, &s.inode, g)
	}
	return meta.OK
}

func (v *view) xattr(n *inode, name string) (value []byte, found bool) {
	if n.xattrs == 0 {
		return nil, false
	}
	return v.get(v.keyOf(xattrTable, n.number, name))
}

func (v *view) xattrNames(n *inode) (names []string) {
	if n.xattrs > 0 {
		v.names(xattrTable, n.number, "", func(name, _ []byte) bool {
			if string(name) != parentsName {
				names = append(names, string(name))
			}
			return true
		})
	}
	return names
}

func (v *view) getXattr(c *meta.Call, n *inode) meta.Code {
	if !n.allow(&c.Caller, mayRead) {
		return meta.AccessDenied
	}
	value, found := v.xattr(n, c.Name)
	v.reply = v.reply.byte(valueTag).bytes(value)
	return unless(found, meta.NoAttribute)
}
