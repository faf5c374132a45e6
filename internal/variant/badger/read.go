package badger

import (
	"cmp"
	"slices"

	"ledgerline/meta"
)

func (m *machine) Read(c *meta.Call, dst []byte) ([]byte, error) {
	v := m.readers.Get().(*view)
	defer m.readers.Put(v)
	v.highestStored = m.highestStored
	start := v.beginReply(dst)
	code := v.read(c, &m.globals)
	return v.endReply(start, code), v.err
}

func (v *view) read(c *meta.Call, g *globals) meta.Code {
	if c.Op == meta.OpGetLease {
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
			names = append(names, string(name))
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

// listing is the entries that one List may return. They are gathered first so
// that their inodes can be fetched together.
type listing struct {
	names    []byte // back to back
	nameEnds []int
	inodes   []uint64
	hashes   []uint64 // of the inodes' keys
	more     bool
}

func pageLimit(c *meta.Call) int { return cmp.Or(int(c.Limit), meta.MaxList) }

func (v *view) gather(c *meta.Call, dir *inode) (*listing, meta.Code) {
	switch {
	case !dir.isDirectory():
		return nil, meta.NotDirectory
	case !dir.allow(&c.Caller, mayRead|maySearch):
		return nil, meta.AccessDenied
	}
	l, limit := &v.listing, pageLimit(c)
	*l = listing{names: l.names[:0], nameEnds: l.nameEnds[:0], inodes: l.inodes[:0], hashes: l.hashes[:0]}
	v.names(entryTable, dir.number, c.Name, func(name, value []byte) bool {
		if l.more = len(l.inodes) == limit; l.more {
			return false
		}
		l.names = append(l.names, name...)
		l.nameEnds = append(l.nameEnds, len(l.names))
		entry := decoder(value)
		l.inodes = append(l.inodes, entry.uint())
		return true
	})
	for _, number := range l.inodes {
		l.hashes = append(l.hashes, v.store.cache.hash(v.keyOf(inodeTable, number, "")))
	}
	v.touch(l.hashes)
	return l, meta.OK
}

func (v *view) list(c *meta.Call, dir *inode) meta.Code {
	l, code := v.gather(c, dir)
	if code != meta.OK {
		return code
	}
	full, nameStart := len(v.reply)-1+meta.PageBytes, 0
	for i, number := range l.inodes {
		if len(v.reply) >= full {
			l.more = true
			break
		}
		record, _ := v.require(inodeTable, number)
		v.reply = v.reply.byte(entryTag).bytes(l.names[nameStart:l.nameEnds[i]]).uint(number).bytes(record)
		nameStart = l.nameEnds[i]
	}
	if l.more {
		v.reply = v.reply.byte(moreTag)
	}
	return meta.OK
}

// Prefetch walks the calls' paths in the store alone. What it cannot reach that
// way is new, and so mostly in the overlay. Apply and Read meet its errors again.
func (m *machine) Prefetch(calls []meta.Call) {
	v := m.prefetchers.Get().(*view)
	defer m.prefetchers.Put(v)
	for batch := range slices.Chunk(calls, warmBatch) {
		v.warmPaths(batch)
		for i := range batch {
			v.prefetch(&batch[i])
		}
	}
}

func (v *view) prefetch(c *meta.Call) {
	switch c.Op {
	case meta.OpGetLease, meta.OpOpenSession, meta.OpKeepAlive, meta.OpCloseSession,
		meta.OpClose, meta.OpNonce, meta.OpRenew, meta.OpRelease:
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpUnlink, meta.OpRmdir, meta.OpRename:
		v.locate(&place{}, &c.Caller, c.At, c.Path)
	default:
		v.prefetchSubject(c)
	}
	if c.Op == meta.OpLink || c.Op == meta.OpRename {
		v.locate(&place{}, &c.Caller, c.ToAt, c.ToPath)
	}
}

func (v *view) prefetchSubject(c *meta.Call) {
	var s subject
	if c.Handle != 0 || v.resolve(&s, c) != meta.OK {
		return
	}
	switch c.Op {
	case meta.OpGetXattr, meta.OpSetXattr, meta.OpRemoveXattr:
		v.xattr(&s.inode, c.Name)
	case meta.OpList:
		if l, code := v.gather(c, &s.inode); code == meta.OK {
			v.prefetchInodes(l)
		}
	}
}

// prefetchInodes fetches the missing ones in order, since many share a page.
func (v *view) prefetchInodes(l *listing) {
	missing := l.inodes[:0]
	for i, number := range l.inodes {
		if _, log := v.store.cache.find(l.hashes[i]); log == nil {
			missing = append(missing, number)
		}
	}
	slices.Sort(missing)
	for _, number := range missing {
		v.get(v.keyOf(inodeTable, number, ""))
	}
}
