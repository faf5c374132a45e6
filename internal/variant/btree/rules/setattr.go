package rules

import "ledgerline/meta"

type setAttr struct{}

func (setAttr) declare(f footprint) { f.onSetAttr() }

func (op setAttr) run(t *task) meta.Code {
	i, code := t.guardedSubject()
	if code != meta.OK {
		return code
	}
	if t.Set == 0 {
		if op.abandons(t, i) {
			i.state = abandoned
			t.save(i)
		}
		t.replyAttr(i)
		return meta.OK
	}
	return op.change(t, i, false)
}

// abandons says that a writer calls the contents of a file in a vault only a part.
func (setAttr) abandons(t *task, i *inode) bool {
	return t.Op == meta.OpSetAttr && t.has(meta.Abandon) && i.isRegular() && i.isMember && i.state == plain && t.cameByHandle(meta.Write)
}

// change is the operation from its third refusal on. The inode may be about to be destroyed by the same write.
func (op setAttr) change(t *task, i *inode, isDoomed bool) meta.Code {
	code := op.check(t, i)
	if code != meta.OK {
		return code
	}
	before := *i
	if isDoomed {
		t.bill.destroy(&i.node)
		op.assign(t, i)
	} else {
		t.bill.freedBytes = i.charge()
		op.assign(t, i)
		t.bill.addedBytes = i.charge()
	}
	overwrites := t.overwrites(&before.node, &i.node)
	if overwrites {
		t.bill.needRoom(t.Caller.UID)
	}
	code = t.approveChange(i)
	if code != meta.OK {
		return code
	}
	if overwrites {
		t.discardContents(&before, i)
	}
	if i.ownership != before.ownership {
		t.useRoom(before.uid, -i.roomTaken())
		t.useRoom(i.uid, i.roomTaken())
		t.reshape(i)
	}
	if t.isSince7() && t.sets(meta.SetContent) && op.abandons(t, i) {
		i.state = abandoned
	}
	t.restamp(i)
	t.replyAttr(i)
	return meta.OK
}

func (t *task) sets(fields meta.Set) bool { return t.Set&fields != 0 }

func (setAttr) check(t *task, i *inode) meta.Code {
	isWritable := t.may(&i.ownership, mayWrite) || t.cameByHandle(meta.Write)
	owns := t.owns(&i.ownership)
	resizes := t.sets(meta.SetContent | meta.SetSize)
	switch {
	case t.isProtectedFromChange(i):
		return meta.Retained
	case resizes && i.isDirectory():
		return meta.IsDirectory
	case resizes && !i.isRegular():
		return meta.Invalid
	case resizes && !isWritable:
		return meta.AccessDenied
	case resizes && !t.sets(meta.SetContent) && i.digest != nil && t.Size != 0 && t.Size != i.size:
		return meta.Invalid
	case t.sets(meta.SetUID) && !t.isSuperuser() && !(owns && t.UID == i.uid):
		return meta.NotPermitted
	case t.sets(meta.SetGID) && !t.isSuperuser() && !(owns && (t.GID == i.gid || isInGroup(&t.Caller.User, t.GID))):
		return meta.NotPermitted
	case t.sets(meta.SetMode) && !owns:
		return meta.NotPermitted
	case t.sets(meta.SetMode) && i.kind == meta.TypeSymlink:
		return meta.Invalid
	case t.sets(meta.SetAtime) && !owns:
		return meta.NotPermitted
	case t.sets(meta.SetMtime) && !owns && !(t.isSince6() && t.sets(meta.SetContent)):
		return meta.NotPermitted
	case t.sets(meta.SetAtimeNow|meta.SetMtimeNow) && !owns && !isWritable:
		return meta.AccessDenied
	case resizes && i.defaultMode != 0 && !i.isDraft && t.isSince6():
		return meta.Retained
	}
	return meta.OK
}

func (op setAttr) assign(t *task, i *inode) {
	takesMtime := t.sets(meta.SetMtime) && (t.owns(&i.ownership) || i.mtime < t.Mtime && t.Mtime <= t.now)
	if i.state == abandoned && (t.sets(meta.SetContent|meta.SetSize) || t.sets(meta.SetMode) && i.mode == 0) {
		i.state = plain
	}
	if i.state == closed && t.sets(meta.SetContent|meta.SetSize) {
		i.state = plain
	}
	fills := t.sets(meta.SetContent|meta.SetSize) && i.size == 0 && t.Size != 0
	if fills && t.isSince7() && i.isMember && i.isUnderHold() {
		i.filled = t.number
	}
	if t.sets(meta.SetContent) {
		i.setContent(&t.Request)
	} else if t.sets(meta.SetSize) {
		i.size = t.Size
		if t.Size == 0 {
			i.digest = nil
			i.locator = nil
		}
	}
	if t.sets(meta.SetContent | meta.SetSize) {
		// The writer who closes has finished, and no other may change what it stored.
		t.seal(i, i.way, t.Op != meta.OpClose && t.cameByHandle(meta.Write))
	}
	if t.sets(meta.SetUID) {
		i.uid = t.UID
	}
	if t.sets(meta.SetGID) {
		i.gid = t.GID
	}
	i.mode = op.newMode(t, i)
	if t.sets(meta.SetAtimeNow) {
		i.atime = t.now
	} else if t.sets(meta.SetAtime) {
		i.atime = t.Atime
	}
	if takesMtime && !t.sets(meta.SetMtimeNow) {
		i.mtime = t.Mtime
	} else if t.sets(meta.SetMtimeNow | meta.SetContent | meta.SetSize) {
		i.mtime = t.now
	}
}

// newMode is called once the inode has its new group.
func (setAttr) newMode(t *task, i *inode) uint32 {
	losesPrivilege := t.sets(meta.SetUID|meta.SetGID) || t.sets(meta.SetContent|meta.SetSize) && !t.isSuperuser()
	switch {
	case t.sets(meta.SetMode) && t.mayKeepSetgid(i.gid):
		return t.Mode
	case t.sets(meta.SetMode):
		return t.Mode &^ setgid
	case i.isDirectory() || !losesPrivilege:
		return i.mode
	case i.mode&groupSearch != 0:
		return i.mode &^ (setuid | setgid)
	}
	return i.mode &^ setuid
}
