package model

import (
	"slices"

	"ledgerline/meta"
)

func (r *request) stat() meta.Code {
	subject, code := r.subject()
	if code != meta.OK {
		return code
	}
	r.replyAttr(subject)
	if r.flag(meta.WithHistory) && !r.isBeforeVersion9() {
		r.reply = r.section(touchedTag).int(subject.touched)
	}
	return meta.OK
}

func (r *request) readlink() meta.Code {
	subject, code := r.subject()
	switch {
	case code != meta.OK:
		return code
	case subject.kind != meta.TypeSymlink:
		return meta.Invalid
	}
	r.reply = r.section(valueTag).bytes(subject.target)
	return meta.OK
}

func (r *request) getXattr() meta.Code {
	subject, code := r.subject()
	if code != meta.OK {
		return code
	}
	value, has := r.xattr(&subject.node, r.Name)
	switch {
	case !r.may(readBit, subject):
		return meta.AccessDenied
	case !has || !r.seesXattr(r.Name):
		return meta.NoAttribute
	case r.isLight() && len(value) > meta.LightValue:
		return meta.NeedsHeavy
	}
	r.reply = r.section(valueTag).bytes(value)
	return meta.OK
}

func (r *request) listXattr() meta.Code {
	subject, code := r.subject()
	if code != meta.OK {
		return code
	}
	var names []string
	for _, x := range subject.small {
		names = append(names, x.name)
	}
	for k := range r.scan(key(xattrTable, subject.number)) {
		names = append(names, nameIn(k, 1))
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !r.seesXattr(name) })
	slices.Sort(names)
	for _, name := range names {
		r.reply = r.section(nameTag).bytes(name)
	}
	return meta.OK
}

func (r *request) list() meta.Code {
	subject, code := r.subject()
	switch {
	case code != meta.OK:
		return code
	case !subject.isDirectory():
		return meta.NotDirectory
	case !r.may(readBit|searchBit, subject):
		return meta.AccessDenied
	}
	after := r.Name
	stubs := 0
	for entries := 0; ; entries++ {
		i := r.entryAfter(subject, after)
		if i == nil {
			return meta.OK
		}
		if i.links > 0 {
			stubs++
		}
		if r.isFull(entries) || stubs > meta.MaxStubs {
			r.reply = r.section(moreTag)
			return meta.OK
		}
		r.replyEntry(i)
		after = i.name
	}
}

// entryAfter returns a directory's first entry with a greater name, or nil.
func (s *state) entryAfter(directory *inode, name string) *inode {
	var names []string
	for _, table := range []byte{directoryTable, entryTable} {
		prefix := key(table, directory.number)
		k, found := s.keyAfter(prefix, prefix+name)
		if found {
			names = append(names, nameIn(k, 1))
		}
	}
	if len(names) == 0 {
		return nil
	}
	return s.entry(place{directory, slices.Min(names)})
}

func (r *request) replyEntry(i *inode) {
	r.reply = r.section(entryTag).bytes(i.name).uint(i.number).bytes(r.attributes(i))
	if !r.flag(meta.WithXattrs) || !r.may(readBit, i) {
		return
	}
	for _, x := range i.small {
		if r.seesXattr(x.name) {
			r.reply = r.section(xattrTag).bytes(x.name).bytes(x.value)
		}
	}
}

func (r *request) places() meta.Code {
	if !r.Caller.Admin {
		return meta.NotPermitted
	}
	given := 0
	for k := range r.scanAfter(key(backlinkTable, r.At), key(backlinkTable, r.At, r.HintAt)+r.HintName) {
		if given == meta.MaxPlaces {
			r.reply = r.section(moreTag)
			break
		}
		r.reply = r.section(placeTag).uint(numberIn(k, 1)).bytes(nameIn(k, 2))
		given++
	}
	return meta.OK
}
