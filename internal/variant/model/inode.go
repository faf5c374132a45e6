package model

import "ledgerline/meta"

// This file has the effects that keep the invariants of §2, "Where a node is".

// entryKey is the key of the entry that an inode has, or would have, at its place.
func (i *inode) entryKey() string {
	switch {
	case i.number == meta.Root:
		return rootKey
	case i.isDirectory():
		return key(directoryTable, i.directory.number) + i.name
	}
	return key(entryTable, i.directory.number) + i.name
}

func (i *inode) nodeKey() string {
	switch {
	case i.isOrphan():
		return key(orphanTable, i.number)
	case i.links > 0:
		return key(sharedTable, i.number)
	}
	return i.entryKey()
}

// backKey is the key of the record that leads from an inode's number to its place.
func (i *inode) backKey() string {
	switch {
	case i.isDirectory():
		return key(parentTable, i.number)
	case i.prefix != 0:
		return key(backlinkTable, i.number, i.directory.number) + i.name[:i.prefix] + "/"
	}
	return key(backlinkTable, i.number, i.directory.number) + i.name
}

// current returns a copy of an inode that has the node as it is now.
func (s *state) current(i *inode) *inode {
	return &inode{decodeNode(s.need(i.nodeKey())), i.place}
}

func (s *state) save(i *inode) { s.put(i.nodeKey(), i.encode()) }

// stamp saves an inode, stamped with a number (§3).
func (s *state) stamp(i *inode, number uint64) {
	i.version = number
	i.ctime = s.now
	if i.member && !i.isDirectory() {
		i.since = s.leaseTime
	}
	s.save(i)
}

// enter gives a node a place that has no entry, and stamps both it and the directory.
func (r *request) enter(n node, p place) *inode {
	i := &inode{n, p}
	if i.links > 0 {
		r.put(i.entryKey(), encodeStub(i.number))
	}
	if i.isDirectory() {
		r.put(i.backKey(), encoder{}.uint(p.directory.number).rest(p.name))
	} else {
		r.put(i.backKey(), nil)
	}
	r.stamp(i, r.number)
	r.countEntry(i, +1)
	return i
}

// leave deletes an inode's entry, and with it the node unless the file is shared.
// The caller enters the node elsewhere, or disposes of it.
func (r *request) leave(i *inode) {
	r.disturb(i)
	r.delete(i.entryKey())
	r.delete(i.backKey())
	r.countEntry(i, -1)
}

func (r *request) countEntry(i *inode, change int) {
	directory := r.current(i.directory)
	r.disturb(directory)
	directory.size += uint64(change)
	if i.isDirectory() {
		directory.subdirectories += uint64(change)
	}
	directory.mtime = r.now
	r.stamp(directory, r.number)
	r.addFiles(r.accountOf(i.place), change)
}

// remove removes an entry (§8).
func (r *request) remove(i *inode) {
	r.record(meta.EventRemoved, i, &i.node)
	r.discardEntry(i)
	r.leave(i)
	if i.links > 1 {
		left := *i
		left.links--
		r.raiseGauge(meta.GaugeUsed, uint64(i.uid), -meta.RoomUnit)
		r.stamp(&left, r.number)
		return
	}
	if i.isVault {
		r.pin(i.place, -1)
	}
	r.loseLastPlace(i)
}

func (r *request) loseLastPlace(i *inode) {
	r.delete(key(sharedTable, i.number))
	r.delete(key(accountTable, i.number))
	r.endFeeds(i.number)
	orphan := &inode{node: i.node}
	orphan.prefix = 0
	orphan.links = 0
	orphan.membership = membership{}
	orphan.vault = vault{}
	orphan.filled = 0
	orphan.due = 0
	orphan.isStandIn = false
	orphan.account = r.accountOf(i.place)
	if r.isOpen(i.number) {
		r.stamp(orphan, r.number)
	} else {
		r.destroy(orphan)
	}
}

func (r *request) destroy(orphan *inode) {
	r.delete(orphan.nodeKey())
	r.countFootprint(&orphan.node, -1)
	r.addBytes(orphan.account, 0, orphan.charge())
	r.destroyedXattrs += orphan.largeCount
}
