package rules

import "ledgerline/meta"

// This file has the writes that make an entry (§8).

// vacancy locates a place that the caller may give an entry.
func (t *task) vacancy(at uint64, path string) (place, meta.Code) {
	p, code := t.locate(at, path)
	switch {
	case code != meta.OK:
		return p, code
	case p.entry != nil:
		return p, meta.Exists
	case !t.may(&p.directory().ownership, mayWrite):
		return p, meta.AccessDenied
	}
	return p, meta.OK
}

// A birth is a new inode that has not been given its place yet.
type birth struct {
	place
	parent, child *inode
}

// conceive meets the refusals that all new inodes do, and fills in what they have in common.
func (t *task) conceive(kind meta.Type) (birth, meta.Code) {
	p, code := t.vacancy(t.At, t.Path)
	if code != meta.OK {
		return birth{}, code
	}
	parent := t.directoryAt(p.way)
	if t.failsGuard(&parent.node) {
		return birth{}, meta.VersionMismatch
	}
	child := t.newInode()
	*child = inode{}
	child.kind = kind
	child.number = t.number
	child.version = t.number
	child.ownership = ownership{mode: t.Mode, uid: t.Caller.UID, gid: t.Caller.GID}
	child.ctime = t.now
	child.mtime = t.now
	child.atime = t.now
	if parent.mode&setgid != 0 {
		child.gid = parent.gid
	}
	if child.isDirectory() {
		child.mode |= parent.mode & setgid
	} else if !t.mayKeepSetgid(child.gid) {
		child.mode &^= setgid
	}
	if parent.isVault || parent.isMember {
		child.membership = membership{isMember: true, since: t.leaseTime}
		if t.has(meta.Abandon) && !child.isDirectory() {
			child.state = abandoned
		}
	}
	return birth{p, parent, child}, meta.OK
}

func (t *task) mayKeepSetgid(gid uint32) bool {
	return t.isSuperuser() || isInGroup(&t.Caller.User, gid)
}

func (t *task) bear(b birth) meta.Code {
	if b.directory().hasDefaultMode {
		return meta.Retained
	}
	t.bill.files = 1
	t.bill.addedBytes = b.child.charge()
	t.bill.needRoom(t.Caller.UID)
	t.bill.disturbed.add(b.parent.number)
	t.bill.announceAt(meta.EventCreated, b.child, b.place)
	code := t.approve(t.accountOf(b.way))
	if code != meta.OK {
		return code
	}
	t.useRoom(b.child.uid, b.child.roomTaken())
	t.attach(b.child, b.way, b.name)
	t.recount(b.parent, tallyOf(b.child))
	if t.Op == meta.OpCreate && t.has(meta.AndOpen) {
		t.open(b.child)
		t.replyVault(b.way)
	} else {
		t.replyAttr(b.child)
	}
	return meta.OK
}

type create struct{}

func (create) declare(f footprint) {
	f.onPlace(f.At, f.Path)
	if f.has(meta.AndOpen) {
		f.slowTo(inTurn)
	}
}

func (create) run(t *task) meta.Code {
	b, code := t.conceive(meta.TypeFile)
	if code != meta.OK {
		return code
	}
	opens := t.has(meta.AndOpen)
	if opens && (t.isOutOf(handleQuota) || t.LeaseMode != 0 && t.isOutOf(leaseQuota)) {
		return meta.NoSpace
	}
	b.child.setContent(&t.Request)
	if b.child.isMember && t.Mode == 0 && t.Size == 0 && b.child.digest == nil {
		// Unlike at a closing (§9), the locator does not count here (§8).
		b.child.state = abandoned
		b.child.isStandIn = t.isSince9()
	}
	if int(t.Prefix) < len(b.name) {
		b.child.prefix = uint64(t.Prefix)
	}
	return t.bear(b)
}

type mkdir struct{}

// Later writes in the same directory were declared when this name was free, so they must wait for it.
func (mkdir) declare(f footprint) {
	f.onPlace(f.At, f.Path)
	f.slowTo(inTurn)
}

func (mkdir) run(t *task) meta.Code {
	b, code := t.conceive(meta.TypeDirectory)
	if code != meta.OK {
		return code
	}
	return t.bear(b)
}

type mknod struct{}

func (mknod) declare(f footprint) { f.onPlace(f.At, f.Path) }

func (mknod) run(t *task) meta.Code {
	b, code := t.conceive(t.Type)
	if code != meta.OK {
		return code
	}
	if t.Type == meta.TypeCharDevice || t.Type == meta.TypeBlockDevice {
		if !t.isSuperuser() {
			return meta.NotPermitted
		}
		b.child.device = t.Device
	}
	return t.bear(b)
}

type symlink struct{}

func (symlink) declare(f footprint) {
	f.onPlace(f.At, f.Path)
	f.slowTo(byItself)
}

func (symlink) run(t *task) meta.Code {
	b, code := t.conceive(meta.TypeSymlink)
	if code != meta.OK {
		return code
	}
	b.child.mode = 0o777
	b.child.target = []byte(t.Value)
	b.child.size = uint64(len(t.Value))
	return t.bear(b)
}

type link struct{}

func (link) declare(f footprint) {
	f.onSubject()
	f.onPlace(f.ToAt, f.ToPath)
	f.slowTo(byItself)
}

func (link) run(t *task) meta.Code {
	i, code := t.guardedSubject()
	if code != meta.OK {
		return code
	}
	p, code := t.vacancy(t.ToAt, t.ToPath)
	switch {
	case code != meta.OK:
		return code
	case i.isDirectory():
		return meta.NotPermitted
	case i.isOrphan():
		return meta.NotFound
	case i.isMember || p.way.vaultDepth() >= 0:
		return meta.NotPermitted
	case t.accountOf(i.way) != t.accountOf(p.way):
		return meta.CrossVolume
	case i.nlink() >= meta.MaxLinks:
		return meta.TooManyLinks
	case t.isProtectedFromChange(i) || t.lasts(i.retention):
		return meta.Retained
	case !t.owns(&i.ownership):
		return meta.NotPermitted
	case p.directory().hasDefaultMode:
		return meta.Retained
	}
	t.bill.files = 1
	t.bill.needRoom(t.Caller.UID)
	t.bill.disturbed.add(p.directory().number)
	t.bill.disturbed.addCovering(i)
	t.bill.announceAt(meta.EventCreated, i, p)
	code = t.approve(t.accountOf(p.way))
	if code != meta.OK {
		return code
	}
	if !i.isShared() {
		t.detach(i)
		i.links = 1
		t.attach(i, i.way, i.name)
	}
	i.links++
	t.useRoom(i.uid, meta.RoomUnit)
	t.stamp(i)
	t.replyAttr(i)
	t.attach(i, p.way, p.name)
	t.arrive(i)
	t.recount(t.directoryAt(p.way), tallyOf(i))
	return meta.OK
}
