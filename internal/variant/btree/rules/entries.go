package rules

import "ledgerline/meta"

// This file has the effects that keep every node where §2 says, with the records that go with it.

func (t *task) stamp(i *inode) {
	i.version = t.number
	i.ctime = t.now
	if i.isMember && !i.isDirectory() {
		i.since = t.leaseTime
	}
}

func (t *task) nodeKey(i *inode) []byte {
	switch {
	case i.isOrphan():
		return t.key(orphanTable, i.number, "")
	case i.isShared():
		return t.key(sharedTable, i.number, "")
	case i.isDirectory():
		return t.key(directoryTable, i.directory, i.name)
	}
	return t.key(entryTable, i.directory, i.name)
}

// save puts an inode's node.
func (t *task) save(i *inode) {
	value := t.claim(t.room().node(&i.node))
	t.set(t.nodeKey(i), i.record, value)
	i.record = value
}

func (t *task) restamp(i *inode) {
	t.stamp(i)
	t.save(i)
}

// unsave deletes an inode's node, before it is destroyed or put elsewhere.
func (t *task) unsave(i *inode) {
	t.set(t.nodeKey(i), i.record, nil)
	i.record = nil
}

// reshape says that the routes through an inode, if it is a directory, are no longer true.
func (t *task) reshape(i *inode) {
	if i.isDirectory() {
		t.machine.atlas.reshape(&i.node, t.tick)
	}
}

// pointers calls visit for each record, other than its node, that ties an inode to its place.
func (t *task) pointers(i *inode, visit func(key, value []byte)) {
	if i.isDirectory() {
		value := t.claim(t.room().uint(i.directory).rest(i.name))
		visit(t.key(parentTable, i.number, ""), value)
		return
	}
	name := i.name
	if i.prefix != 0 {
		name = name[:i.prefix] + "/"
	}
	visit(t.backlinkKey(i.number, i.directory, name), present)
	if i.isShared() {
		stub := t.claim(t.room().byte(0).uint(i.number))
		visit(t.key(entryTable, i.directory, i.name), stub)
	}
}

// attach gives an inode a place that has no entry, and saves it. The caller counts the entry in its directory.
func (t *task) attach(i *inode, w way, name string) {
	i.way = w
	i.directory = w.last().number
	i.name = name
	t.pointers(i, func(key, value []byte) { t.set(key, nil, value) })
	t.save(i)
}

// detach takes an inode from the place by which it came. Unless it is shared, it is then saved nowhere.
func (t *task) detach(i *inode) {
	t.pointers(i, func(key, value []byte) { t.set(key, value, nil) })
	if !i.isShared() {
		t.unsave(i)
	}
	i.prefix = 0
	t.reshape(i)
}

// A tally is what a write does to the counts of a directory. It wraps, so it may be negative.
type tally struct{ entries, subdirectories uint64 }

func tallyOf(i *inode) tally { return tally{1, bit(1, i.isDirectory())} }

func (a tally) plus(b tally) tally {
	return tally{a.entries + b.entries, a.subdirectories + b.subdirectories}
}

func (a tally) negated() tally { return tally{-a.entries, -a.subdirectories} }

// recount stamps a directory whose entries have changed.
func (t *task) recount(directory *inode, change tally) {
	directory.size += change.entries
	directory.subdirectories += change.subdirectories
	directory.mtime = t.now
	t.restamp(directory)
}

// alterWay changes the directories of a way from a position on, without stamping them.
func (t *task) alterWay(w way, first int, alter func(*inode)) {
	for depth := first; depth < len(w); depth++ {
		directory := t.directoryAt(w[:depth+1])
		alter(directory)
		t.save(directory)
	}
}

// billRemoval adds to the bill what remove will do.
func (t *task) billRemoval(i *inode) {
	t.bill.files--
	t.bill.announce(meta.EventRemoved, i)
	if i.links <= 1 && t.opened(i.number).handles == 0 {
		t.bill.destroy(&i.node)
	}
}

// remove removes the entry by which an inode came. The caller counts that in its directory.
func (t *task) remove(i *inode) {
	isDestroyed := i.links <= 1 && t.opened(i.number).handles == 0
	if isDestroyed {
		t.destroy(i)
	} else {
		t.discard(meta.Unlinked, i)
	}
	t.detach(i)
	if i.links > 1 {
		i.links--
		t.useRoom(i.uid, -meta.RoomUnit)
		t.restamp(i)
		return
	}
	if i.isShared() {
		t.unsave(i)
	}
	account := t.accountOf(i.way)
	if i.isDirectory() {
		t.retireDirectory(i)
	}
	if isDestroyed {
		return
	}
	i.membership = membership{}
	i.filled = 0
	i.links = 0
	i.isVault = false
	i.account = account
	t.ledger.setOrphan(i.number, true)
	t.restamp(i)
}

func (t *task) retireDirectory(i *inode) {
	for class := range classes {
		t.endFeed(i.number, class)
	}
	if t.account(i.number).exists {
		t.ledger.setAccount(i.number, account{})
	}
	if i.isVault {
		t.alterWay(i.way, 0, func(directory *inode) { directory.pins-- })
	}
}

// largeXattrs returns a cursor on an inode's large xattrs.
func (t *task) largeXattrs(i *inode) cursor {
	if i.largeCount == 0 {
		return cursor{}
	}
	return t.scan(t.key(xattrTable, i.number, ""), int(i.largeCount))
}

func (t *task) deleteLargeXattrs(i *inode) {
	for c := t.largeXattrs(i); !c.isDone(); c.advance() {
		t.deleteLargeXattr(i, string(c.name), c.value)
	}
}

func (t *task) deleteLargeXattr(i *inode, name string, length []byte) {
	t.set(t.key(xattrTable, i.number, name), length, nil)
	t.set(t.key(valueTable, i.number, name), unread, nil)
}
