package sqlite

import (
	"cmp"

	"ledgerline/meta"
)

const (
	// tablePage is no table of the state. Under it the cache keeps pages of names.
	tablePage          = 'p'
	maxCachedPageBytes = sheetBytes / 2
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
		return r.list(&s.node, begun+meta.PageBytes)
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

// list adds entries until the reply is fullAt long.
func (r *reader) list(directory *node, fullAt int) meta.Code {
	if !directory.isDirectory() {
		return meta.NotDirectory
	}
	if !directory.allow(r.caller, mayRead|maySearch) {
		return meta.AccessDenied
	}
	page := r.entryPage(directory)
	for added := 0; len(page) > 0; added++ {
		if added == r.limit() || len(r.reply) >= fullAt {
			r.reply = r.reply.byte(tagMore)
			break
		}
		name, number := page.bytes(), page.uint()
		record, exists := r.appendValue(r.room(), tableInode, number, "")
		if !exists {
			panic(missing(tableInode, number))
		}
		r.reply = r.reply.byte(tagEntry).bytes(name).uint(number).bytes(record)
	}
	return meta.OK
}

// entryPage returns the names that the call lists, and one more if there is one.
func (r *reader) entryPage(directory *node) decoder {
	key, version := r.pageKey(directory), directory.decode().version
	if page, ok := r.cachedPage(key, version); ok {
		return page
	}
	page := r.names(group{tableEntry, directory.number}, r.call.Name, r.limit()+1)
	if len(page) <= maxCachedPageBytes {
		r.cache.put(key, append(encoder(r.room()).be64(version), page...), true, 0)
	}
	return page
}

func (r *reader) pageKey(directory *node) []byte {
	return r.keep(encoder(r.room()).key(tablePage, directory.number, r.call.Name).be16(uint16(r.limit())))
}

// cachedPage returns a page that was made from this version of the directory.
// Every change to an entry changes that version.
func (r *reader) cachedPage(key []byte, version uint64) (decoder, bool) {
	var known bool
	if r.page, _, known = r.cache.get(key, r.page[:0]); !known {
		return nil, false
	}
	page := decoder(r.page)
	current := page.be64() == version
	return page, current
}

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
	for page := r.names(group{tableXattr, in.number}, "", int(in.xattrs)); len(page) > 0; page.uint() {
		names = append(names, string(page.bytes()))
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
