package rules

import (
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/meta"
)

// The effects on the tree, which keep the invariants of §2. Each keeps the found that it is given up to date.

func (w *writer) stamp(n *node, number uint64) {
	n.version = number
	n.ctime = w.now
	if n.membership != outside && !n.isDirectory() {
		n.since = w.leaseTime
	}
}

// save puts a node back where it is.
func (w *writer) save(f *found) {
	if f.isDirectory() {
		w.cache.alter(f.inode, w.version)
	}
	after := w.encodeNode(&f.node)
	w.set(f.key, f.value, after)
	f.value = after
}

// amend changes a directory in a way that no way knows of.
func (w *writer) amend(d *directory, amend func(*node)) {
	key := w.named(directories, d.place.name, d.place.directory)
	before := w.value(key)
	w.run.amended.read(before)
	amend(&w.run.amended)
	w.set(key, before, w.encodeNode(&w.run.amended))
}

// growth is how many more entries a directory has, and how many more of them are directories.
type growth struct{ entries, subdirectories int }

func (g *growth) add(n *node, count int) {
	g.entries += count
	if n.isDirectory() {
		g.subdirectories += count
	}
}

func growthBy(n *node, count int) (g growth) {
	g.add(n, count)
	return g
}

// grow stamps a directory whose entries a write has changed.
func (w *writer) grow(d *directory, g growth, number uint64) {
	w.amend(d, func(n *node) {
		n.size += uint64(g.entries)
		n.subdirectories += uint64(g.subdirectories)
		n.mtime = w.now
		w.stamp(n, number)
	})
}

func (w *writer) pin(way way, count int) {
	for _, d := range way {
		w.amend(d, func(n *node) { n.pins += uint64(count) })
	}
}

// fixWay fixes the directories of a way that are in its vault.
func (w *writer) fixWay(way way) {
	for _, d := range way[way.vaultIndex()+1:] {
		w.amend(d, func(n *node) { n.membership = fixed })
	}
}

// setBacklink puts or deletes the record that leads from an inode to its place.
func (w *writer) setBacklink(f *found, exists bool) {
	if f.isDirectory() {
		key := w.key(parents, f.inode)
		value := w.End(f.place.appendAsParent(w.Begin()))
		if exists {
			w.set(key, "", value)
		} else {
			w.cache.alter(f.inode, w.version)
			w.set(key, value, "")
		}
		return
	}
	name := f.place.name
	if f.prefix != 0 {
		name = w.End(append(append(w.Begin(), name[:f.prefix]...), '/'))
	}
	key := w.named(backlinks, name, f.inode, f.place.directory)
	w.change(shelf.Entry{Key: key, Deleted: exists}, shelf.Entry{Key: key, Deleted: !exists})
}

func (s *scribe) entryKey(f *found) string {
	if f.isDirectory() {
		return s.named(directories, f.place.name, f.place.directory)
	}
	return s.named(entries, f.place.name, f.place.directory)
}

// attach makes the entry and the backlink for an inode at its place, which is free.
func (w *writer) attach(f *found) {
	w.setBacklink(f, true)
	if f.isShared() {
		w.set(w.entryKey(f), "", w.stub(f.inode))
		return
	}
	f.key = w.entryKey(f)
	f.value = w.encodeNode(&f.node)
	w.set(f.key, "", f.value)
}

// detach undoes attach. The node of a shared file stays where it is, and any other is now in no record.
func (w *writer) detach(f *found) {
	w.setBacklink(f, false)
	f.prefix = 0
	if f.isShared() {
		w.set(w.entryKey(f), w.stub(f.inode), "")
	} else {
		w.set(f.key, f.value, "")
	}
}

// wouldDestroy reports whether removing an entry would destroy its inode.
func (w *writer) wouldDestroy(f *found) bool {
	return f.exists() && f.links <= 1 && w.indexes.handles.Get(f.inode) == 0
}

// remove removes an entry (§8), but leaves its directory and its account to the caller.
func (w *writer) remove(c *meta.Call, f *found, destroys bool, number uint64) {
	if destroys {
		w.discard(c, f, meta.Destroyed)
	} else {
		w.discard(c, f, meta.Unlinked)
	}
	w.detach(f)
	if f.links > 1 {
		f.links--
		w.occupy(f.uid, -meta.RoomUnit)
		w.stamp(&f.node, number)
		w.save(f)
		return
	}
	if f.isShared() {
		w.set(f.key, f.value, "")
	}
	if f.isVault() {
		w.pin(f.way, -1)
	}
	if f.isDirectory() {
		w.endFeeds(f.inode)
		w.dropAccount(f.inode)
	}
	if destroys {
		w.release(&f.node)
		return
	}
	f.account = w.accountAt(f.way)
	f.membership = outside
	f.links = 0
	f.vault = vault{}
	f.filled = 0
	f.due = 0
	f.standIn = false
	w.stamp(&f.node, number)
	w.set(w.key(orphans, f.inode), "", w.encodeNode(&f.node))
}

func (w *writer) dropAccount(directory uint64) {
	key := w.key(accounts, directory)
	before := w.value(key)
	if before != "" {
		w.set(key, before, "")
	}
}

// release is for an inode that is destroyed. Its large xattrs stay with its trash record.
func (w *writer) release(n *node) { w.occupy(n.uid, -n.footprint()) }

func (w *writer) dropXattrs(n *node) {
	for _, size := range w.largeXattrsOf(n) {
		w.set(size.Key, size.Value, "")
		w.eraseUnread(w.named(xattrValues, size.Key[1:]))
	}
}

// isLastHandle reports whether closing a handle destroys its inode.
func (w *writer) isLastHandle(f *found) bool {
	return f.isOrphan() && w.indexes.handles.Get(f.inode) == 1
}

// closingStamps reports whether closing a handle stamps its file.
func closingStamps(h handle, f *found) bool {
	return h.access&depositing != 0 && !f.isOrphan() && f.membership != fixed
}

// finishDeposit stamps a file whose handle a Close has closed. Its last writer leaves it closed (§9).
func (w *writer) finishDeposit(f *found, number uint64) {
	w.stamp(&f.node, number)
	if f.membership == plain && !w.hasWriter(f.inode) {
		f.membership = closed
	}
	w.save(f)
}

// breakOffDeposit stamps a file whose handle the purge has closed. If that leaves no contents, the file is abandoned (§13).
func (w *writer) breakOffDeposit(f *found, number uint64) {
	w.stamp(&f.node, number)
	isEmpty := f.digest == "" && f.locator == ""
	if f.membership != closed && f.kind == meta.TypeFile && isEmpty {
		f.membership = abandoned
		f.standIn = false
	}
	w.save(f)
}

// declaredState returns the state of an inode once its writer has said whether it is whole (§8). It is given the node with a SetAttr's other effects.
func declaredState(c *meta.Call, n *node, access meta.Access) membership {
	if n.kind != meta.TypeFile || !n.isUnfixed() {
		return n.membership
	}
	abandons := c.Flags&meta.Abandon != 0
	byWriter := access&meta.Write != 0
	savesPart := c.Set&(meta.SetContent|meta.SetSize) != 0
	switch {
	case abandons && savesPart:
		return abandoned
	case byWriter && c.Flags&meta.Whole != 0:
		return closed
	case byWriter && abandons && c.Set == 0 && (n.membership == plain || c.Flags&meta.Resume != 0):
		return abandoned
	}
	return n.membership
}

func (w *writer) deleteHandle(key, record, holder string) {
	w.set(key, record, "")
	w.census.count(holder, handleQuota, -1)
}

// destroyOrphan leaves the account to the caller.
func (w *writer) destroyOrphan(f *found) {
	w.set(f.key, f.value, "")
	w.release(&f.node)
	w.putTrash(f, trashed{kind: meta.Destroyed, account: f.account, uid: f.uid, time: w.now, node: f.value})
}

// newborn returns the node that Create, Mkdir, Mknod or Symlink makes at the end of a way.
func (w *writer) newborn(c *meta.Call, way way, name string, number uint64) node {
	parent := way.last()
	n := node{inode: number, version: number, ctime: w.now, mtime: w.now, atime: w.now}
	n.permissions = permissions{c.Mode, c.Caller.UID, c.Caller.GID}
	if parent.mode&setGID != 0 {
		n.gid = parent.gid
	}
	if way.vaultIndex() >= 0 {
		n.membership = plain
		n.since = w.leaseTime
	}
	switch c.Op {
	case meta.OpMkdir:
		n.kind = meta.TypeDirectory
		n.mode |= parent.mode & setGID
		return n
	case meta.OpCreate:
		n.kind = meta.TypeFile
		n.setContent(c)
		n.prefix = bit(uint64(c.Prefix), int(c.Prefix) < len(name))
		if n.membership == plain && n.looksLikeStandIn() {
			n.membership = abandoned
			n.standIn = w.isVersion9()
		}
	case meta.OpMknod:
		n.kind = c.Type
		n.device = bit(c.Device, isDevice(c.Type))
	case meta.OpSymlink:
		n.kind = meta.TypeSymlink
		n.mode = 0o777
		n.target = c.Value
		n.size = uint64(len(c.Value))
	}
	if n.membership == plain && c.Flags&meta.Abandon != 0 {
		n.membership = abandoned
	}
	n.limitSetGID(&c.Caller.User)
	return n
}

// looksLikeStandIn reports whether a file is like the one that tar makes in place of a symlink.
func (n *node) looksLikeStandIn() bool { return n.mode == 0 && n.size == 0 && n.digest == "" }

// isFinishedByMode reports whether SetMode makes a part plain (§8, §19).
func (m *moment) isFinishedByMode(n *node) bool {
	if m.isVersion9() {
		return n.standIn
	}
	return n.looksLikeStandIn()
}

func isDevice(kind meta.Type) bool {
	return kind == meta.TypeCharDevice || kind == meta.TypeBlockDevice
}

func (n *node) setContent(c *meta.Call) {
	n.size = c.Size
	n.digest = digestOf(&c.Digest)
	n.locator = c.Value
}

func (n *node) limitSetGID(u *meta.User) {
	if u.UID != 0 && !inGroup(u, n.gid) {
		n.mode &^= setGID
	}
}

// reclassify is setAttributes for a write that reclassifies its subject.
func (n *node) reclassify(c *meta.Call) {
	if c.Set&meta.SetMode != 0 {
		n.mode = c.Mode
		n.standIn = false
	}
	if c.Set&meta.SetGID != 0 && c.GID != n.gid {
		n.gid = c.GID
		n.mode &^= setUID | setGID
	}
}

// setAttributes gives a node the values in the table of SetAttr.
func (m *moment) setAttributes(c *meta.Call, n *node) {
	now, former := m.now, n.permissions
	given := func(set meta.Set) bool { return c.Set&set != 0 }
	rewritten := given(meta.SetContent | meta.SetSize)
	// These two depend on the node as it was.
	heedsMtime := n.ownedBy(&c.Caller.User) || n.mtime < c.Mtime && c.Mtime <= now
	stoodIn := m.isFinishedByMode(n)
	if n.membership == abandoned && (rewritten || given(meta.SetMode) && stoodIn) || n.membership == closed && rewritten {
		n.membership = plain
	}
	if rewritten || given(meta.SetMode) {
		n.standIn = false
	}
	if rewritten {
		n.size = c.Size
		n.mtime = now
		n.touched = 0
	} else if given(meta.SetMtime|meta.SetMtimeNow) && n.kind == meta.TypeFile && m.isVersion9() {
		n.touched = now
	}
	if given(meta.SetContent) {
		n.setContent(c)
	} else if rewritten && c.Size == 0 {
		n.digest = ""
		n.locator = ""
	}
	if given(meta.SetUID) {
		n.uid = c.UID
	}
	if given(meta.SetGID) {
		n.gid = c.GID
	}
	if given(meta.SetMode) {
		n.mode = c.Mode
		n.limitSetGID(&c.Caller.User)
	} else if !n.isDirectory() && (given(meta.SetUID|meta.SetGID) || rewritten && c.Caller.UID != 0) {
		n.mode &^= setUID | uint32(bit(setGID, n.mode&(maySearch<<3) != 0))
	}
	if n.isDirectory() && n.mayAdmitMoreThan(former) {
		n.opened = now
	}
	if given(meta.SetAtimeNow) {
		n.atime = now
	} else if given(meta.SetAtime) {
		n.atime = c.Atime
	}
	if given(meta.SetMtimeNow) {
		n.mtime = now
	} else if given(meta.SetMtime) && heedsMtime {
		n.mtime = c.Mtime
	}
}
