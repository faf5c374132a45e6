package model

import (
	"slices"

	"ledgerline/meta"
)

// The classes of feed.
const (
	superuserClass = 0
	ownerClass     = 1
)

var classes = []byte{superuserClass, ownerClass}

func capacity(class byte) uint64 {
	if class == superuserClass {
		return meta.SuperuserEvents
	}
	return meta.OwnerEvents
}

func (r *request) class() byte {
	if r.isSuperuser() {
		return superuserClass
	}
	return ownerClass
}

func (r *request) callersFeed(i *inode) (f feed, found bool) {
	f, found = r.feed(i.number, r.class())
	return f, found && f.user.UID == r.Caller.UID
}

// isForeign reports whether the caller's feed was made for other groups than the caller's.
func (r *request) isForeign(f feed) bool {
	covers := func(a, b meta.User) bool {
		return inGroup(a, b.GID) && !slices.ContainsFunc(b.Groups, func(gid uint32) bool { return !inGroup(a, gid) })
	}
	return !r.isSuperuser() && !(covers(r.Caller.User, f.user) && covers(f.user, r.Caller.User))
}

// endFeed ends the feed whose watch record has this key, if there is one.
func (s *state) endFeed(k string) {
	f, _ := read(s, k, decodeFeed)
	s.delete(k)
	if f.first != f.next {
		s.put(key(endedFeedTable, f.number), endedFeed{f.first, f.next, f.name}.encode())
	}
}

func (s *state) endFeeds(directory uint64) {
	for _, class := range classes {
		s.endFeed(watchKey(directory, class))
	}
}

func (r *request) watch() meta.Code {
	subject, code := r.subject()
	if code != meta.OK {
		return code
	}
	f, has := r.callersFeed(subject)
	has = has && !r.isForeign(f)
	above := 0
	for _, d := range subject.way() {
		if r.has(watchKey(d.number, r.class())) {
			above++
		}
	}
	switch {
	case !subject.isDirectory():
		return meta.NotDirectory
	case subject.isOrphan():
		return meta.NotFound
	case !r.owns(subject):
		return meta.NotPermitted
	case !r.may(readBit|searchBit, subject):
		return meta.AccessDenied
	case !has && (r.isOutOf(watches) || above >= meta.MaxFeeds):
		return meta.NoSpace
	}
	if !has {
		f = feed{r.number, 4 * r.number, 4 * r.number, r.Caller.Name, r.Caller.User, r.newCursors(4 * r.number)}
		r.endFeed(watchKey(subject.number, r.class()))
		r.put(watchKey(subject.number, r.class()), f.encode())
	}
	if r.isSuperuser() && f.user.GID == meta.NoGroup {
		f.user.GID = r.Caller.GID
		r.put(watchKey(subject.number, superuserClass), f.encode())
	}
	r.replyAttr(subject)
	r.reply = r.section(cursorTag).uint(f.cursorOf(f.next))
	return meta.OK
}

func (r *request) unwatch() meta.Code {
	subject, code := r.subject()
	if code != meta.OK {
		return code
	}
	f, isAudited := r.feed(subject.number, superuserClass)
	switch {
	case !r.owns(subject):
		return meta.NotPermitted
	case r.isSuperuser() && !r.isOperator() && isAudited && f.name != r.Caller.Name:
		return meta.NotPermitted
	}
	if r.isSuperuser() && (r.Caller.GID != meta.NoGroup || f.user.GID == meta.NoGroup) {
		r.endFeed(watchKey(subject.number, superuserClass))
	}
	if !r.isSuperuser() || r.overrides() {
		r.endFeed(watchKey(subject.number, ownerClass))
	}
	return meta.OK
}

// readChanges is the operation Changes.
func (r *request) readChanges() meta.Code {
	subject, code := r.subject()
	if code != meta.OK {
		return code
	}
	f, has := r.callersFeed(subject)
	start, isKnown := f.sequenceOf(r.Cursor)
	switch {
	case !r.owns(subject):
		return meta.NotPermitted
	case !has:
		return meta.Invalid
	case !r.may(readBit|searchBit, subject):
		return meta.AccessDenied
	case r.isForeign(f) || !isKnown:
		return meta.CursorExpired
	}
	sequence := start
	for ; sequence < f.next && !r.isFull(int(sequence-start)); sequence++ {
		e := decodeEvent(decoder(r.need(key(eventTable, f.number, sequence))))
		r.reply = r.section(eventTag).uint(f.cursorOf(sequence)).summary(e.body).bytes(e.path)
		if (e.op == meta.OpSetXattr || e.op == meta.OpRemoveXattr) && !r.seesXattr(e.text) {
			e.text = ""
		}
		if r.flag(meta.WithDetails) {
			r.reply = r.section(detailTag).details(e.body).uint(e.directory)
		}
	}
	if sequence < f.next || r.hasAny(jobTable) {
		r.reply = r.section(moreTag)
	}
	r.reply = r.section(cursorTag).uint(f.cursorOf(sequence))
	return meta.OK
}
