package rules

import (
	"slices"
	"strings"

	"ledgerline/meta"
)

// This file has the requests about feeds (§12).

func (t *task) callersClass() int {
	if t.isSuperuser() {
		return superuserClass
	}
	return ownerClass
}

func (t *task) callersFeed(directory uint64) (w watch, exists bool) {
	w = t.feedsOf(directory)[t.callersClass()]
	return w, w.watcher != nil && w.user.UID == t.Caller.UID
}

// isForeign says that the caller's feed was begun with other groups than the caller has now.
func (t *task) isForeign(w watch) bool {
	caller := &t.Caller.User
	return t.callersClass() == ownerClass && !(hasGroupsOf(caller, &w.user) && hasGroupsOf(&w.user, caller))
}

func hasGroupsOf(user, other *meta.User) bool {
	return isInGroup(user, other.GID) && !slices.ContainsFunc(other.Groups, func(gid uint32) bool { return !isInGroup(user, gid) })
}

// hasProvisionalFeed says that a directory has a feed of the superuser's class which only a tool has asked for.
func (t *task) hasProvisionalFeed(directory uint64) bool {
	w := t.feedsOf(directory)[superuserClass]
	return w.watcher != nil && w.user.GID == meta.NoGroup
}

type startWatch struct{ aloneOnSubject }

func (op startWatch) run(t *task) meta.Code {
	i, code := t.subject()
	switch {
	case code != meta.OK:
		return code
	case !i.isDirectory():
		return meta.NotDirectory
	case i.isOrphan():
		return meta.NotFound
	case !t.owns(&i.ownership):
		return meta.NotPermitted
	case !t.may(&i.ownership, mayRead|maySearch):
		return meta.AccessDenied
	}
	w, exists := t.callersFeed(i.number)
	if !exists || t.isForeign(w) {
		if t.isOutOf(watchQuota) || op.feedsAbove(t, i) >= meta.MaxFeeds {
			return meta.NoSpace
		}
		w = watch{feed: t.number, first: 4 * t.number, next: 4 * t.number}
		w.numbering = newNumbering(t.ledger.freeSlot(), w.next)
		w.watcher = &watcher{name: strings.Clone(t.Caller.Name), user: t.Caller.User}
		w.user.Groups = slices.Clone(w.user.Groups)
		t.endFeed(i.number, t.callersClass())
		t.ledger.setWatch(i.number, t.callersClass(), w)
	} else if t.isSuperuser() && t.hasProvisionalFeed(i.number) && t.Caller.GID != meta.NoGroup {
		// Older views still have the old watcher.
		adopted := *w.watcher
		adopted.user.GID = t.Caller.GID
		w.watcher = &adopted
		t.ledger.setWatch(i.number, superuserClass, w)
	}
	t.replyAttr(i)
	t.reply = t.reply.byte(cursorSection).uint(w.cursorOf(w.next))
	return meta.OK
}

func (startWatch) feedsAbove(t *task, i *inode) (count int) {
	for _, s := range i.way {
		if t.feedsOf(s.number)[t.callersClass()].watcher != nil {
			count++
		}
	}
	return count
}

type unwatch struct{ aloneOnSubject }

func (unwatch) run(t *task) meta.Code {
	i, code := t.subject()
	if code != meta.OK {
		return code
	}
	superusers := t.feedsOf(i.number)[superuserClass]
	isAnothers := superusers.watcher != nil && superusers.name != t.Caller.Name
	if !t.owns(&i.ownership) || t.isSuperuser() && !t.isOperator() && isAnothers {
		return meta.NotPermitted
	}
	if !t.isSuperuser() || t.Caller.GID != meta.NoGroup || t.hasProvisionalFeed(i.number) {
		t.endFeed(i.number, t.callersClass())
	}
	if t.isOperator() && t.has(meta.Override) {
		t.endFeed(i.number, ownerClass)
	}
	return meta.OK
}

type changes struct{}

func (op changes) declare(f footprint) { op.open(f.task) }

// open returns the caller's feed, and a cursor at the first event that is wanted.
func (changes) open(t *task) (watch, cursor, meta.Code) {
	i, code := t.subject()
	if code != meta.OK {
		return watch{}, cursor{}, code
	}
	w, exists := t.callersFeed(i.number)
	sequence, isNamed := w.sequenceAt(t.Cursor)
	switch {
	case !t.owns(&i.ownership):
		code = meta.NotPermitted
	case !exists:
		code = meta.Invalid
	case !t.may(&i.ownership, mayRead|maySearch):
		code = meta.AccessDenied
	case t.isForeign(w) || !isNamed:
		code = meta.CursorExpired
	case sequence < w.next:
		wanted := min(w.next-sequence, uint64(t.limit()))
		return w, t.scan(t.eventKey(w.feed, sequence), int(wanted)), meta.OK
	}
	return w, cursor{}, code
}

func (op changes) run(t *task) meta.Code {
	w, events, code := op.open(t)
	if code != meta.OK {
		return code
	}
	page := t.newPager()
	sequence, _ := w.sequenceAt(t.Cursor)
	for sequence < w.next && !page.isFull(t.reply) {
		if page.sections > 0 {
			events.advance()
		}
		op.replyEvent(t, w.cursorOf(sequence), events.value)
		page.sections++
		sequence++
	}
	if sequence < w.next || t.hasJobs {
		t.reply = t.reply.byte(moreSection)
	}
	t.reply = t.reply.byte(cursorSection).uint(w.cursorOf(sequence))
	return meta.OK
}

// replyEvent relies on a record being the start of the event section, the detail section, and the path.
func (changes) replyEvent(t *task, position uint64, record []byte) {
	d := decoder{record}
	d.byte()  // kind
	d.int()   // time
	d.bytes() // caller's name
	d.uint()  // uid
	d.uint()  // inode
	summary := record[:len(record)-len(d.rest)]
	op := meta.Op(d.byte())
	d.uint() // flags
	d.uint() // detail
	d.int()  // term
	beforeText := record[len(summary) : len(record)-len(d.rest)]
	text := d.bytes()
	directory := d.uint()
	t.reply = t.reply.byte(eventSection).uint(position).raw(summary).bytes(d.rest)
	if !t.has(meta.WithDetails) {
		return
	}
	if (op == meta.OpSetXattr || op == meta.OpRemoveXattr) && t.hidesXattr(string(text)) {
		text = nil
	}
	t.reply = t.reply.byte(detailSection).raw(beforeText).bytes(text).uint(directory)
}
