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
		state := op.statedState(t, i)
		isStandIn := op.staysStandIn(t, i)
		if state != i.state || isStandIn != i.isStandIn {
			i.state = state
			i.isStandIn = isStandIn
			t.save(i)
		}
		t.replyAttr(i)
		return meta.OK
	}
	return op.change(t, i, false)
}

// statedState returns an inode's state once the writer has said whether the deposit is whole.
func (setAttr) statedState(t *task, i *inode) memberState {
	if !t.has(meta.Abandon|meta.Whole) || !i.isRegular() || !i.isLooseFile() {
		return i.state
	}
	isWriter := t.cameByHandle(meta.Write)
	abandons := t.has(meta.Abandon)
	switch {
	case abandons && t.sets(meta.SetContent|meta.SetSize):
		return abandoned
	case isWriter && t.has(meta.Whole):
		return closed
	case isWriter && abandons && t.Set == 0 && (i.state == plain || t.has(meta.Resume)):
		return abandoned
	}
	return i.state
}

// staysStandIn says that an inode is a stand-in, and that the write neither changes it nor gives it up.
func (setAttr) staysStandIn(t *task, i *inode) bool {
	if !i.isStandIn || t.sets(meta.SetMode|meta.SetContent|meta.SetSize) {
		return false
	}
	return t.Set != 0 || !t.has(meta.Abandon) || !t.cameByHandle(meta.Write)
}

// mayReclassify says that the write is an operator's change of who may read a file, which no lock stops.
func (t *task) mayReclassify() bool {
	return t.overridesGovernance() && !t.sets(^(meta.SetMode | meta.SetGID))
}

// change is the operation from its third refusal on. The inode may be about to be destroyed by the same write.
func (op setAttr) change(t *task, i *inode, isDoomed bool) meta.Code {
	isProtected := t.isProtectedFromChange(i)
	reclassifies := isProtected && t.mayReclassify() && !i.isDirectory() && i.state != abandoned
	switch {
	case isProtected && !reclassifies:
		return meta.Retained
	case reclassifies && t.sets(meta.SetMode) && t.Mode&^i.mode&(setuid|setgid) != 0:
		return meta.NotPermitted
	}
	code := op.check(t, i)
	if code != meta.OK {
		return code
	}
	before := *i
	if reclassifies {
		op.reclassify(t, i)
	} else {
		op.assign(t, i)
	}
	if isDoomed {
		t.bill.destroy(&before.node)
	} else {
		t.bill.freedBytes = before.charge()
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
	if i.isDirectory() && i.mayAdmitMoreThan(before.ownership) {
		i.opened = t.now
	}
	if reclassifies {
		// The stamp would otherwise unsettle it.
		t.fix(i)
	}
	i.state = op.statedState(t, i)
	i.isStandIn = op.staysStandIn(t, i)
	t.restamp(i)
	t.replyAttr(i)
	return meta.OK
}

func (o *ownership) mayAdmitMoreThan(old ownership) bool {
	return o.uid != old.uid || o.gid != old.gid || o.mode&^old.mode&0o077 != 0
}

func (t *task) sets(fields meta.Set) bool { return t.Set&fields != 0 }

func (setAttr) check(t *task, i *inode) meta.Code {
	isWritable := t.may(&i.ownership, mayWrite) || t.cameByHandle(meta.Write)
	owns := t.owns(&i.ownership)
	resizes := t.sets(meta.SetContent | meta.SetSize)
	switch {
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
	case t.sets(meta.SetMtime) && !owns && !t.sets(meta.SetContent):
		return meta.NotPermitted
	case t.sets(meta.SetAtimeNow|meta.SetMtimeNow) && !owns && !isWritable:
		return meta.AccessDenied
	case resizes && i.defaultMode != 0 && !i.isDraft:
		return meta.Retained
	}
	return meta.OK
}

func (setAttr) reclassify(t *task, i *inode) {
	if t.sets(meta.SetMode) {
		i.mode = t.Mode
	}
	if t.sets(meta.SetGID) && t.GID != i.gid {
		i.gid = t.GID
		i.mode &^= setuid | setgid
	}
}

// isFinishedByMode says that SetMode makes a part plain. Before version 9 a stand-in has no mark, and is told by its looks.
func (setAttr) isFinishedByMode(t *task, part *inode) bool {
	if t.isSince9() {
		return part.isStandIn
	}
	return part.mode == 0 && part.size == 0 && part.digest == nil
}

func (op setAttr) assign(t *task, i *inode) {
	takesMtime := t.sets(meta.SetMtime) && (t.owns(&i.ownership) || i.mtime < t.Mtime && t.Mtime <= t.now)
	if i.state == abandoned && (t.sets(meta.SetContent|meta.SetSize) || t.sets(meta.SetMode) && op.isFinishedByMode(t, i)) {
		i.state = plain
	}
	if i.state == closed && t.sets(meta.SetContent|meta.SetSize) {
		i.state = plain
	}
	fills := t.sets(meta.SetContent|meta.SetSize) && i.size == 0 && t.Size != 0
	if fills && i.isMember && i.isUnderHold() {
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
	if t.sets(meta.SetContent | meta.SetSize) {
		i.touched = 0
	} else if t.sets(meta.SetMtime|meta.SetMtimeNow) && i.isRegular() && t.isSince9() {
		i.touched = t.now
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
