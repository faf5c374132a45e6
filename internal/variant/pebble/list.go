package pebble

import "ledgerline/meta"

// listing is the reply to a List in the making: pages, merged with pending names.
type listing struct {
	tree      *tree
	directory uint64
	queue     nameQueue
	pending   string // the least pending name that is not dealt with, or ""

	reply       []byte
	room        int // in entries
	fullAtBytes int
	more        bool // an entry did not fit
}

// list appends the sections of a List to a reply that so far is its code.
func (t *tree) list(c *meta.Call, n *node, reply []byte) ([]byte, meta.Code) {
	if !n.isDirectory() {
		return reply, meta.NotDirectory
	}
	if !n.allows(&c.Caller, mayRead|maySearch) {
		return reply, meta.AccessDenied
	}
	directory := n.decode()
	if directory.size == 0 {
		return reply, meta.OK
	}
	l := listing{tree: t, directory: n.number, reply: reply, room: pageLimit(c), fullAtBytes: fullLength(reply)}
	if directory.version > t.forgottenCounter {
		l.queue = t.pending.after(key{tableEntry, n.number, c.Name})
		l.pending = l.queue.pop()
	}
	for after, last := c.Name, false; !last && !l.more; {
		p, ok := t.cachedPage(&directory, after, t.forgottenCounter)
		if !ok {
			p = t.readPage(&directory, after, pageLimit(c))
		}
		after, last = l.addPage(p), p.last
	}
	for l.pending != "" && !l.more {
		l.addPending()
	}
	if l.more {
		l.reply = append(l.reply, tagMore)
	}
	return l.reply, meta.OK
}

// addPage adds a page and the pending names within it, and returns its last name.
func (l *listing) addPage(p page) (lastName string) {
	for d := (decoder{p.sections}); d.rest != "" && !l.more; {
		s := d.section()
		for l.pending != "" && l.pending < s.name && !l.more {
			l.addPending()
		}
		switch lastName = s.name; {
		case l.pending == s.name:
			l.addPending()
		case !l.takeRoom():
		case l.tree.revisions.changedSince(s.inode, p.copiedAt):
			l.reply = appendSection(l.reply, s.name, s.inode, l.tree.linkedNode(s.inode).record)
		default:
			l.reply = append(l.reply, s.encoded...)
		}
	}
	return lastName
}

// addPending adds the least pending name, unless its entry is gone.
func (l *listing) addPending() {
	if n, ok := l.tree.child(l.directory, l.pending); ok && l.takeRoom() {
		l.reply = appendSection(l.reply, l.pending, n.number, n.record)
	}
	l.pending = l.queue.pop()
}

// takeRoom reports whether another entry fits.
func (l *listing) takeRoom() bool {
	if l.more = l.room == 0 || len(l.reply) >= l.fullAtBytes; !l.more {
		l.room--
	}
	return !l.more
}
