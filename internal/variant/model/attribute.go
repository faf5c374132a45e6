package model

import (
	"slices"
	"strings"

	"ledgerline/meta"
)

const setsContents = meta.SetContent | meta.SetSize

// given reports whether any of these attributes is given.
func (r *request) given(set meta.Set) bool { return r.Set&set != 0 }

func (r *request) setAttr() meta.Code {
	subject, code := r.guarded()
	if code != meta.OK {
		return code
	}
	if r.Set == 0 {
		subject.state = r.stateByWriter(subject)
		if r.flag(meta.Abandon) && r.accessByHandle(subject)&meta.Write != 0 {
			subject.isStandIn = false
		}
		r.save(subject)
		r.replyAttr(subject)
		return meta.OK
	}
	code = r.checkSetAttr(subject)
	if code != meta.OK {
		return code
	}
	if r.reclassifies(subject) {
		r.change(subject, r.reclassified(subject))
		return meta.OK
	}
	n := r.withAttributes(subject)
	r.discardContents(subject, &n)
	if n.state == abandoned && (r.given(setsContents) || r.given(meta.SetMode) && r.awaitsMode(subject)) {
		n.state = plain
	}
	if n.state == closed && r.given(setsContents) {
		n.state = plain
	}
	n.state = r.stateByWriter(&inode{n, subject.place})
	n.isStandIn = n.isStandIn && !r.given(setsContents|meta.SetMode)
	letsMoreIn := n.uid != subject.uid || n.gid != subject.gid || n.mode&^subject.mode&0o077 != 0
	if n.isDirectory() && letsMoreIn {
		r.noteOpened(&n)
	}
	if subject.member && subject.isUnderHold() && subject.size == 0 && n.size != 0 {
		n.filled = r.number
	}
	r.change(subject, n)
	return meta.OK
}

// awaitsMode reports whether a mode finishes a part.
func (s *state) awaitsMode(part *inode) bool {
	if s.isBeforeVersion9() {
		return part.mode == 0 && part.size == 0 && part.digest == meta.Digest{}
	}
	return part.isStandIn
}

func (s *state) noteOpened(directory *node) { directory.opened = s.now }

// reclassifies reports whether an operator changes only who may read a file that is protected from change.
func (r *request) reclassifies(i *inode) bool {
	isLockedFile := !i.isDirectory() && r.protectedFromChange(i) && i.state != abandoned
	return isLockedFile && r.overrides() && r.Set&^(meta.SetMode|meta.SetGID) == 0
}

// reclassified fixes a member first, since the stamp would otherwise unsettle it.
func (r *request) reclassified(i *inode) node {
	n := r.fix(i)
	if r.given(meta.SetMode) {
		n.mode = r.Mode
		n.isStandIn = false
	}
	if r.given(meta.SetGID) && r.GID != n.gid {
		n.gid = r.GID
		n.mode &^= setuidBit | setgidBit
	}
	return n
}

// change saves the subject's new node, stamped, announces that, and replies with attr.
func (r *request) change(subject *inode, n node) {
	r.disturb(subject)
	changed := &inode{n, subject.place}
	r.stamp(changed, r.number)
	r.addBytes(r.accountOfInode(subject), changed.charge(), subject.charge())
	r.countFootprint(&subject.node, -1)
	r.countFootprint(&n, +1)
	r.announceChange(subject)
	r.record(meta.EventChanged, subject, &changed.node)
	r.replyAttr(changed)
}

func (r *request) checkSetAttr(i *inode) meta.Code {
	writable := r.may(writeBit, i) || r.accessByHandle(i)&meta.Write != 0
	resizes := r.Set&setsContents == meta.SetSize && r.Size != 0 && r.Size != i.size
	switch {
	case r.protectedFromChange(i) && !r.reclassifies(i):
		return meta.Retained
	case r.reclassifies(i) && r.given(meta.SetMode) && r.Mode&^i.mode&(setuidBit|setgidBit) != 0:
		return meta.NotPermitted
	case r.given(setsContents) && i.isDirectory():
		return meta.IsDirectory
	case r.given(setsContents) && i.kind != meta.TypeFile:
		return meta.Invalid
	case r.given(setsContents) && !writable:
		return meta.AccessDenied
	case resizes && i.digest != meta.Digest{}:
		return meta.Invalid
	case r.given(meta.SetUID) && !r.isSuperuser() && !(r.owns(i) && r.UID == i.uid):
		return meta.NotPermitted
	case r.given(meta.SetGID) && !r.isSuperuser() && !(r.owns(i) && (r.GID == i.gid || inGroup(r.Caller.User, r.GID))):
		return meta.NotPermitted
	case r.given(meta.SetMode) && !r.owns(i):
		return meta.NotPermitted
	case r.given(meta.SetMode) && i.kind == meta.TypeSymlink:
		return meta.Invalid
	case r.given(meta.SetAtime) && !r.owns(i):
		return meta.NotPermitted
	case r.given(meta.SetMtime) && !r.owns(i) && !r.given(meta.SetContent):
		return meta.NotPermitted
	case r.given(meta.SetAtimeNow|meta.SetMtimeNow) && !r.owns(i) && !writable:
		return meta.AccessDenied
	case r.given(setsContents) && i.hasDefault():
		return meta.Retained
	}
	return meta.OK
}

func (r *request) withAttributes(i *inode) node {
	n := i.node
	if r.given(setsContents) {
		n.size = r.Size
	}
	switch {
	case r.given(meta.SetContent):
		n.digest = r.Digest
		n.locator = r.Value
	case r.given(meta.SetSize) && r.Size == 0:
		n.digest = meta.Digest{}
		n.locator = ""
	}
	if r.given(meta.SetUID) {
		n.uid = r.UID
	}
	if r.given(meta.SetGID) {
		n.gid = r.GID
	}
	switch {
	case r.given(meta.SetMode):
		n.mode = r.permittedMode(r.Mode, n.gid)
	case n.isDirectory():
	case r.given(meta.SetUID|meta.SetGID) || r.given(setsContents) && !r.isSuperuser():
		n.mode &^= setuidBit
		if n.mode&groupSearchBit != 0 {
			n.mode &^= setgidBit
		}
	}
	switch {
	case r.given(meta.SetAtimeNow):
		n.atime = r.now
	case r.given(meta.SetAtime):
		n.atime = r.Atime
	}
	switch {
	case r.given(meta.SetMtimeNow):
		n.mtime = r.now
	case r.given(meta.SetMtime) && (r.owns(i) || i.mtime < r.Mtime && r.Mtime <= r.now):
		n.mtime = r.Mtime
	case r.given(setsContents):
		n.mtime = r.now
	}
	switch {
	case r.given(setsContents):
		n.touched = 0
	case r.given(meta.SetMtime|meta.SetMtimeNow) && n.kind == meta.TypeFile && !r.isBeforeVersion9():
		n.touched = r.now
	}
	return n
}

// xattr returns the value of a small or a large xattr.
func (s *state) xattr(n *node, name string) (value string, found bool) {
	for _, x := range n.small {
		if x.name == name {
			return x.value, true
		}
	}
	return s.records.Get(key(valueTable, n.number) + name)
}

// setXattr is SetXattr and RemoveXattr.
func (r *request) setXattr() meta.Code {
	subject, code := r.guarded()
	if code != meta.OK {
		return code
	}
	sets := r.Op == meta.OpSetXattr
	_, has := r.xattr(&subject.node, r.Name)
	isSetting := r.Name == meta.StoreXattr || r.Name == meta.HomesXattr || strings.HasPrefix(r.Name, "trusted.ledgerline.")
	isExempt := r.isOperator() && subject.number == meta.Root && isSetting
	r.ignoresLimits = isExempt
	switch {
	case r.protectedFromChange(subject) && !isExempt:
		return meta.Retained
	case subject.kind == meta.TypeSymlink && !r.owns(subject):
		return meta.NotPermitted
	case meta.IsPrivilegedXattr(r.Name) && !r.isSuperuser():
		return meta.NotPermitted
	case subject.isDirectory() && subject.mode&stickyBit != 0 && !r.owns(subject):
		return meta.NotPermitted
	case !r.may(writeBit, subject):
		return meta.AccessDenied
	case has && sets && r.flag(meta.NoReplace):
		return meta.Exists
	case !has && (!sets || r.flag(meta.MustExist)):
		return meta.NoAttribute
	case !has && subject.xattrCount() >= meta.MaxXattrs:
		return meta.NoSpace
	}
	n := subject.node
	r.dropXattr(&n, r.Name)
	otherLarge := n.largeCount
	if sets {
		r.addXattr(&n, xattr{r.Name, r.Value})
	}
	if n.largeCount > otherLarge {
		r.needRoom(n.uid, r.accountOfInode(subject))
	}
	r.change(subject, n)
	return meta.OK
}

func (s *state) dropXattr(n *node, name string) {
	n.small = slices.DeleteFunc(slices.Clone(n.small), func(x xattr) bool { return x.name == name })
	value, isLarge := s.records.Get(key(valueTable, n.number) + name)
	if isLarge {
		n.largeCount--
		n.largeBytes -= uint64(len(name) + len(value))
		s.deleteLargeXattr(n.number, name)
	}
}

func (s *state) deleteLargeXattr(inode uint64, name string) {
	s.delete(key(xattrTable, inode) + name)
	s.delete(key(valueTable, inode) + name)
}

func (s *state) addXattr(n *node, x xattr) {
	if n.smallBytes()+x.length() <= meta.SmallXattrBytes {
		n.small = append(n.small, x)
		slices.SortFunc(n.small, func(a, b xattr) int { return strings.Compare(a.name, b.name) })
		return
	}
	n.largeCount++
	n.largeBytes += uint64(x.length())
	s.put(key(xattrTable, n.number)+x.name, encoder{}.count(len(x.value)))
	s.put(key(valueTable, n.number)+x.name, encoder(x.value))
}
