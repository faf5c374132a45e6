package model

import (
	"cmp"

	"ledgerline/meta"
)

// The reads of §6.

func (r *request) stat() meta.Code {
	s, code := r.subject()
	if code == meta.OK {
		r.replyAttr(s.inode)
	}
	return code
}

func (r *request) readlink() meta.Code {
	s, code := r.subject()
	if code != meta.OK {
		return code
	}
	r.reply = r.reply.byte(tagValue).bytes(s.inode.Text)
	return failIf(s.inode.Type != meta.TypeSymlink, meta.Invalid)
}

func (r *request) list() meta.Code {
	s, code := r.subject()
	if code != meta.OK {
		return code
	}
	if code := cmp.Or(failIf(!isDirectory(s.inode), meta.NotDirectory), r.need(read|search, s.inode)); code != meta.OK {
		return code
	}
	var added uint32
	for entry, value := range r.scan(key(entryTable, s.inode.Inode), r.Name+"\x00") {
		if r.pageFull(added) {
			r.reply = r.reply.byte(tagMore)
			break
		}
		number := value.uint()
		child, _ := r.get(key(inodeTable, number))
		r.reply = r.reply.byte(tagEntry).bytes(entry[keyBytes:]).uint(number).bytes(string(child))
		added++
	}
	return meta.OK
}

func (r *request) getXattr() meta.Code {
	s, code := r.subject()
	if code != meta.OK {
		return code
	}
	value, ok := r.get(xattrKey(s.inode.Inode, r.Name))
	r.reply = r.reply.byte(tagValue).bytes(string(value))
	return cmp.Or(r.need(read, s.inode), failIf(!ok, meta.NoAttribute))
}

func (r *request) listXattr() meta.Code {
	s, code := r.subject()
	if code != meta.OK {
		return code
	}
	for xattr := range r.scan(key(xattrTable, s.inode.Inode), "") {
		if name := xattr[keyBytes:]; name != meta.ParentsXattr {
			r.reply = r.reply.byte(tagName).bytes(name)
		}
	}
	return meta.OK
}
