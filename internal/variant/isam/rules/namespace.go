package rules

import (
	"ledgerline/internal/variant/isam/field"
	"ledgerline/meta"
)

// The effects on entries, which keep the invariants of "Where a node is" (§2).

func (r *request) stamp(f *found) {
	f.version = r.number
	f.ctime = r.now
	if f.isMember && !f.isDirectory() {
		f.since = r.leaseTime
	}
}

func stampSubject(r *request) { r.stamp(&r.subject) }

func (r *request) homeKey(f *found) []byte {
	if f.home == field.Shared || f.home == field.Orphans {
		return r.key(f.home, f.inode, "")
	}
	return r.key(f.home, f.parent, f.name)
}

func (r *request) save(f *found) {
	r.scratch = r.scratch[:0]
	f.encode(&r.scratch)
	r.changes.Write(r.homeKey(f), f.stored, r.scratch)
}

// evict deletes a node's record. The node may then be saved in another home.
func (r *request) evict(f *found) {
	r.changes.Write(r.homeKey(f), f.stored, nil)
	f.stored = nil
}

// disturb must precede any change to what a directory's way says.
func (r *request) disturb(f *found) {
	if f.isDirectory() {
		r.atlas.disturb(f.inode, f.place, r.applying)
	}
}

func saveSubject(r *request) {
	r.disturb(&r.subject)
	r.save(&r.subject)
	r.putJob()
}

// toggle makes a row whose value is known, or deletes it.
func (r *request) toggle(key, value []byte, wanted bool) {
	if wanted {
		r.changes.Write(key, nil, value)
	} else {
		r.changes.Write(key, value, nil)
	}
}

func (r *request) toggleStub(f *found, wanted bool) {
	from := len(r.arena)
	r.arena.Byte(0)
	r.arena.Uint(f.inode)
	r.toggle(r.key(field.Entries, f.parent, f.name), r.arena[from:], wanted)
}

// toggleWayBack deals with the record that leads from an inode to its place.
func (r *request) toggleWayBack(f *found, wanted bool) {
	switch {
	case f.isDirectory():
		from := len(r.arena)
		r.arena.Uint(f.parent)
		r.arena.Rest(f.name)
		r.toggle(r.key(field.Parents, f.inode, ""), r.arena[from:], wanted)
	case f.prefix != 0:
		r.toggle(append(r.longKey(field.Backlinks, f.inode, f.parent, f.name[:f.prefix]), '/'), present, wanted)
	default:
		r.toggle(r.longKey(field.Backlinks, f.inode, f.parent, f.name), present, wanted)
	}
}

// count tells an entry's directory that it has come or gone.
func (r *request) count(f *found, change int64) {
	d := &r.spare
	r.readDirectory(d, f.way)
	d.size += uint64(change)
	if f.isDirectory() {
		d.subdirectories += uint64(change)
	}
	r.stamp(d)
	d.mtime = r.now
	r.save(d)
}

// enter makes the entry at an inode's place, and saves its node.
func (r *request) enter(f *found) {
	if f.home == field.Shared {
		r.toggleStub(f, true)
	}
	r.save(f)
	r.toggleWayBack(f, true)
	r.count(f, +1)
}

// leave takes the entry away. Unless the file is shared, its node goes with it.
func (r *request) leave(f *found) {
	r.disturb(f)
	if f.home == field.Shared {
		r.toggleStub(f, false)
	} else {
		r.evict(f)
	}
	r.toggleWayBack(f, false)
	f.prefix = 0
	r.count(f, -1)
}

var kindMadeBy = [meta.LastOp + 1]meta.Type{meta.OpCreate: meta.TypeFile, meta.OpMkdir: meta.TypeDirectory, meta.OpSymlink: meta.TypeSymlink}

func draftInode(r *request) {
	f := &r.subject
	f.node = node{kind: kindMadeBy[r.call.Op], inode: r.number, version: r.number, ctime: r.now, mtime: r.now, atime: r.now}
	if r.call.Op == meta.OpMknod {
		f.kind = r.call.Type
	}
	f.ownership = ownership{r.call.Mode, r.call.Caller.UID, r.call.Caller.GID}
	if f.way.mode&setgid != 0 {
		f.gid = f.way.gid
	}
	if f.isDirectory() {
		f.home = field.Directories
		f.mode |= f.way.mode & setgid
	} else {
		f.home = field.Entries
		f.mode = withoutForeignSetgid(f.mode, r.user(), f.gid)
	}
	if f.vault() != nil {
		f.isMember = true
		f.since = r.leaseTime
	}
}

func draftDevice(r *request) { r.subject.device = r.call.Device }

func draftPrefix(r *request) {
	if int(r.call.Prefix) < len(r.subject.name) {
		r.subject.prefix = uint64(r.call.Prefix)
	}
}

func draftSymlink(r *request) {
	r.subject.mode = 0o777
	r.subject.target = r.bytesOf(r.call.Value)
	r.subject.size = uint64(len(r.call.Value))
}

func draftNewEntry(r *request) {
	r.draft.bill = bill{of: &r.subject, files: 1, gained: r.subject.charge()}
	r.draft.need = need{r.call.Caller.UID, &r.subject}
	r.announce(meta.EventCreated, &r.subject, &r.subject)
}

func enterSubject(r *request) {
	r.enter(&r.subject)
	r.occupy(r.subject.footprint(), +1)
}

func draftLink(r *request) {
	r.draft.bill = bill{of: &r.target, files: 1}
	r.draft.need = need{r.call.Caller.UID, &r.target}
	r.announce(meta.EventCreated, &r.subject, &r.target)
}

func shareSubject(r *request) {
	f := &r.subject
	if f.home == field.Shared {
		return
	}
	r.evict(f)
	r.toggleStub(f, true)
	r.toggleWayBack(f, false)
	f.prefix = 0
	r.toggleWayBack(f, true)
	f.home = field.Shared
	f.links = 1
}

func linkSubject(r *request) {
	r.subject.links++
	r.occupy(r.subject.oneLink(), +1)
	r.stamp(&r.subject)
	r.enterAt(r.subject, &r.target)
}

// enterAt enters an inode at another's place.
func (r *request) enterAt(f found, at *found) {
	f.place = at.place
	f.way = at.way
	r.enter(&f)
}

func draftRemoval(r *request)     { r.draftRemovalOf(&r.subject) }
func draftReplacement(r *request) { r.draftRemovalOf(&r.target) }
func removeSubject(r *request)    { r.remove(&r.subject) }
func removeTarget(r *request)     { r.remove(&r.target) }

func (r *request) draftRemovalOf(f *found) {
	r.draft.bill = bill{of: f, files: -1}
	if f.links <= 1 && r.live.Openers.Get(f.inode).All == 0 {
		r.draft.doomed = f
		r.draft.bill.lost = f.charge()
	}
	r.announce(meta.EventRemoved, f, f)
}

func (r *request) remove(f *found) {
	r.trashEntry(f)
	r.leave(f)
	if f.links > 1 {
		f.links--
		r.occupy(f.oneLink(), -1)
		r.stamp(f)
		r.save(f)
		return
	}
	if f.home == field.Shared {
		r.evict(f)
	}
	if f.isDirectory() {
		r.endFeeds(f.inode)
		r.live.Accounts.Delete(f.inode)
	}
	if f.isVault {
		r.pin(f.way, -1)
	}
	if r.draft.doomed == f {
		r.destroy(f)
	} else {
		r.orphan(f)
	}
}

// destroy follows the deletion of a node. Its large xattrs stay with its trash record.
func (r *request) destroy(f *found) { r.occupy(f.footprint(), -1) }

// orphan leaves f its place, which a Rename has yet to fill.
func (r *request) orphan(f *found) {
	f.account = r.accountOf(f)
	f.home = field.Orphans
	f.isMember = false
	f.isVault = false
	f.links = 0
	f.filled = 0
	f.due = 0
	f.isStandIn = false
	r.stamp(f)
	r.save(f)
}

func announceMoves(r *request) {
	r.announce(meta.EventMovedFrom, &r.subject, &r.subject)
	r.announce(meta.EventMovedTo, &r.subject, &r.target)
	if r.has(meta.Exchange) {
		r.announce(meta.EventMovedFrom, &r.target, &r.target)
		r.announce(meta.EventMovedTo, &r.target, &r.subject)
	}
}

// draftOpening is for a Rename that crosses. The new way may let in users whom the old kept out.
func draftOpening(r *request) {
	if r.subject.isDirectory() {
		r.subject.opened = r.now
	}
	if r.has(meta.Exchange) && r.target.isDirectory() {
		r.target.opened = r.now
	}
}

func move(r *request) {
	r.leave(&r.subject)
	if r.has(meta.Exchange) {
		r.leave(&r.target)
		r.stamp(&r.target)
		r.enterAt(r.target, &r.subject)
	}
	r.enterAt(r.subject, &r.target)
}

// What the effects above will read.

func fetchParents(r *request) {
	for _, way := range [...]*directory{r.subject.way, r.target.way} {
		if way != nil {
			r.fetchDirectory(way)
		}
	}
}

func (r *request) fetchDirectory(d *directory) {
	at := d.place()
	r.get(r.key(field.Directories, at.parent, at.name))
}

func fetchWay(r *request)        { r.fetchDirectories(r.subject.way) }
func fetchTargetsWay(r *request) { r.fetchDirectories(r.target.way) }

func (r *request) fetchDirectories(way *directory) {
	for d := way; d != nil; d = d.up {
		r.fetchDirectory(d)
	}
}
