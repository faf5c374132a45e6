package pebble

import (
	"strings"

	"ledgerline/meta"
)

// listing is the reply to a List in the making: pages, merged with pending names.
type listing struct {
	tree      *tree
	directory uint64
	queue     nameQueue
	pending   string // the least pending name that is not dealt with, or ""

	removed streak // of pending names whose entries are gone
	key     []byte
	beyond  []byte // if not nil, the end of a gap that the listing has come upon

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
	end := key{table: tableEntry, number: n.number + 1}.append(make([]byte, 0, keyPrefixBytes))
	for l.addAfter(&directory, c.Name, pageLimit(c)); len(l.beyond) > keyPrefixBytes; {
		l.addAfter(&directory, justBefore(string(l.beyond[keyPrefixBytes:])), pageLimit(c))
	}
	if l.more {
		return append(l.reply, tagMore), meta.OK
	}
	l.removed.end(end, &t.removals)
	return l.reply, meta.OK
}

// justBefore returns a cursor after which nothing comes before a name.
func justBefore(name string) string {
	stem, last := name[:len(name)-1], name[len(name)-1]
	if last == 0 {
		return stem
	}
	return stem + string([]byte{last - 1}) + strings.Repeat("\xff", meta.MaxName)
}

// addAfter adds the entries after a name, until the reply is full or it meets a gap.
func (l *listing) addAfter(directory *inode, after string, limit int) {
	t := l.tree
	if l.beyond = nil; directory.version > t.forgottenCounter {
		l.queue = t.pending.after(key{tableEntry, l.directory, after})
		l.pending = l.queue.pop()
	}
	for last := false; !last && l.goesOn(); {
		p, ok := t.cachedPage(directory, after, t.forgottenCounter)
		if !ok {
			p = t.readPage(directory, after, limit)
		}
		after, last = l.addPage(&p), p.last
	}
	for l.pending != "" && l.goesOn() {
		l.addPending()
	}
}

func (l *listing) goesOn() bool { return !l.more && l.beyond == nil }

// addPage adds a page and the pending names within it, and returns its last name.
func (l *listing) addPage(p *page) (lastName string) {
	for i, n := 0, p.len(); i < n && l.goesOn(); {
		end := n
		if l.pending != "" {
			end = p.countBelow(l.pending)
		}
		if l.addSections(p, i, end); end == n {
			return p.name(n - 1)
		}
		if i = end; p.name(i) == l.pending {
			lastName, i = l.pending, i+1
		}
		if l.goesOn() {
			l.addPending()
		}
	}
	return lastName
}

// addSections adds a page's sections from first up to end, none of them pending.
func (l *listing) addSections(p *page, first, end int) {
	if first < end {
		l.endRemovals(p.name(first))
	}
	copied := first // the sections from here on are owed to the reply
	for ; first < end && l.takeRoom(int(p.start(first)-p.start(copied))); first++ {
		if inode := p.inode(first); l.tree.revisions.changedSince(inode, p.copiedAt) {
			l.reply = append(l.reply, p.sections[p.start(copied):p.start(first)]...)
			l.reply, copied = appendSection(l.reply, p.name(first), inode, l.tree.linkedNode(inode).record), first+1
		}
	}
	l.reply = append(l.reply, p.sections[p.start(copied):p.start(first)]...)
}

// addPending adds the least pending name, unless its entry is gone.
func (l *listing) addPending() {
	if n, ok := l.tree.child(l.directory, l.pending); !ok {
		l.beyond = l.removed.extend(l.keyOf(l.pending), &l.tree.removals)
	} else if l.endRemovals(l.pending); l.takeRoom(0) {
		l.reply = appendSection(l.reply, l.pending, n.number, n.record)
	}
	l.pending = l.queue.pop()
}

func (l *listing) keyOf(name string) []byte {
	l.key = key{tableEntry, l.directory, name}.append(l.key[:0])
	return l.key
}

// endRemovals ends a streak of removed names at one that has an entry.
func (l *listing) endRemovals(name string) {
	if l.removed.deletions > 0 {
		l.removed.end(l.keyOf(name), &l.tree.removals)
	}
}

// takeRoom reports whether the next entry fits, after some that are yet to be appended.
func (l *listing) takeRoom(owedBytes int) bool {
	if l.more = l.room == 0 || len(l.reply)+owedBytes >= l.fullAtBytes; !l.more {
		l.room--
	}
	return !l.more
}
