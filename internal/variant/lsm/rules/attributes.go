package rules

import (
	"slices"
	"strings"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// gives reports whether the request gives any of these fields.
func (r *request) gives(fields meta.Set) bool { return r.Set&fields != 0 }

const resizing = meta.SetContent | meta.SetSize

func (r *request) setAttr() {
	subject := r.guardedSubject()
	if subject == nil {
		return
	}
	if r.Set == 0 {
		declared := r.declaredState(subject)
		givesUpStandIn := subject.IsStandIn && r.has(meta.Abandon) && subject.handle&meta.Write != 0
		if declared != subject.State || givesUpStandIn {
			subject.State = declared
			subject.IsStandIn = subject.IsStandIn && !givesUpStandIn
			r.putNode(subject)
		}
		r.replyAttr(subject)
		return
	}
	owner := r.owns(subject.Access)
	writable := r.may(toWrite, subject.Access) || subject.handle&meta.Write != 0
	isProtected := r.isProtectedFromChange(subject)
	reclassifies := isProtected && r.mayReclassify(subject)
	r.refuse(meta.Retained, isProtected && !reclassifies)
	r.refuse(meta.NotPermitted, reclassifies && r.gives(meta.SetMode) && r.Mode&^subject.Mode&(setuid|setgid) != 0)
	r.refuse(meta.IsDirectory, r.gives(resizing) && subject.IsDirectory())
	r.refuse(meta.Invalid, r.gives(resizing) && subject.Type != meta.TypeFile)
	r.refuse(meta.AccessDenied, r.gives(resizing) && !writable)
	r.refuse(meta.Invalid, r.beliesDigest(&subject.Node))
	r.refuse(meta.NotPermitted, r.gives(meta.SetUID) && !r.isSuperuser() && !(owner && r.UID == subject.UID))
	r.refuse(meta.NotPermitted, r.gives(meta.SetGID) && !(owner && (r.GID == subject.GID || r.maySetgid(r.GID))))
	r.refuse(meta.NotPermitted, r.gives(meta.SetMode) && !owner)
	r.refuse(meta.Invalid, r.gives(meta.SetMode) && subject.Type == meta.TypeSymlink)
	r.refuse(meta.NotPermitted, r.gives(meta.SetAtime) && !owner)
	r.refuse(meta.NotPermitted, r.gives(meta.SetMtime) && !owner && !r.gives(meta.SetContent))
	r.refuse(meta.AccessDenied, r.gives(meta.SetAtimeNow|meta.SetMtimeNow) && !owner && !writable)
	r.refuse(meta.Retained, r.gives(resizing) && shownDefault(&subject.Node).mode != 0)
	if r.refused() {
		return
	}
	before := subject.Charge()
	taken := footprintOf(&subject.Node)
	if r.gives(resizing) {
		wasEmpty := subject.Size == 0
		r.resize(subject)
		if wasEmpty && subject.Size != 0 && subject.IsMember && subject.way.hasHold() {
			subject.Filled = r.number()
		}
		if subject.State == layout.Closed {
			subject.State = layout.Plain
		}
	}
	if subject.IsPart() && (r.gives(resizing) || r.gives(meta.SetMode) && r.isPlaceholder(&subject.Node)) {
		subject.State = layout.Plain
	}
	if r.gives(resizing | meta.SetMode) {
		subject.IsStandIn = false
	}
	if reclassifies {
		r.reclassify(subject)
	} else {
		r.setAccess(&subject.Node)
	}
	subject.State = r.declaredState(subject)
	r.setTimes(&subject.Node, owner)
	r.recharge(subject, before)
	r.moveUsed(taken, footprintOf(&subject.Node))
	r.saveAndReply(subject)
}

// isPlaceholder reports whether a part is taken for what tar puts where a symlink is to be, and not for an unfinished deposit.
func (r *request) isPlaceholder(part *layout.Node) bool {
	if r.hasRules9() {
		return part.IsStandIn
	}
	return part.Mode == 0 && part.Size == 0 && len(part.Digest) == 0
}

// declaredState returns an inode's state once its writer has said whether it is whole (§8).
func (r *request) declaredState(i *inode) layout.MemberState {
	if !r.has(meta.Abandon|meta.Whole) || i.Type != meta.TypeFile || !i.isUnfixedDeposit() {
		return i.State
	}
	byWriter := i.handle&meta.Write != 0
	abandons := r.has(meta.Abandon)
	switch {
	case abandons && r.gives(resizing):
		return layout.Abandoned
	case byWriter && r.has(meta.Whole):
		return layout.Closed
	case byWriter && abandons && r.Set == 0 && (i.State == layout.Plain || r.has(meta.Resume)):
		return layout.Abandoned
	}
	return i.State
}

// mayReclassify reports whether the write changes only who may read a file, in the way that no lock forbids.
func (r *request) mayReclassify(i *inode) bool {
	return r.overrides() && !i.IsDirectory() && !i.IsPart() && r.Set&^(meta.SetMode|meta.SetGID) == 0
}

// reclassify is setAccess for a locked file. It fixes a deposit, which the stamp would otherwise unsettle.
func (r *request) reclassify(file *inode) {
	r.fix(file)
	if r.gives(meta.SetMode) {
		file.Mode = r.Mode
	}
	if r.gives(meta.SetGID) && r.GID != file.GID {
		file.GID = r.GID
		file.Mode &^= setuid | setgid
	}
}

// beliesDigest reports whether the request would give a file another size, and leave it the digest of the old one.
func (r *request) beliesDigest(node *layout.Node) bool {
	return r.Set&resizing == meta.SetSize && len(node.Digest) != 0 && r.Size != 0 && r.Size != node.Size
}

func (r *request) setContent(node *layout.Node) {
	node.Size = r.Size
	node.Locator = []byte(r.Value)
	node.Digest = nil
	if r.Digest != (meta.Digest{}) {
		node.Digest = r.Digest[:]
	}
}

func (r *request) setSize(node *layout.Node) {
	switch {
	case r.gives(meta.SetContent):
		r.setContent(node)
	case r.gives(meta.SetSize) && r.Size == 0:
		node.Size = 0
		node.Digest = nil
		node.Locator = nil
	case r.gives(meta.SetSize):
		node.Size = r.Size
	}
}

func (r *request) setAccess(node *layout.Node) {
	const groupAndOthers = 0o077
	old := node.Access
	if r.gives(meta.SetUID) {
		node.UID = r.UID
	}
	if r.gives(meta.SetGID) {
		node.GID = r.GID
	}
	losesPrivilege := !node.IsDirectory() && (r.gives(meta.SetUID|meta.SetGID) || r.gives(resizing) && !r.isSuperuser())
	switch {
	case r.gives(meta.SetMode) && r.maySetgid(node.GID):
		node.Mode = r.Mode
	case r.gives(meta.SetMode):
		node.Mode = r.Mode &^ setgid
	case losesPrivilege && node.Mode&groupSearch != 0:
		node.Mode &^= setuid | setgid
	case losesPrivilege:
		node.Mode &^= setuid
	}
	if node.IsDirectory() && (node.UID != old.UID || node.GID != old.GID || node.Mode&^old.Mode&groupAndOthers != 0) {
		node.Opened = r.Now
	}
}

func (r *request) setTimes(node *layout.Node, byOwner bool) {
	switch {
	case r.gives(meta.SetAtimeNow):
		node.Atime = r.Now
	case r.gives(meta.SetAtime):
		node.Atime = r.Atime
	}
	switch {
	case r.gives(meta.SetMtimeNow):
		node.Mtime = r.Now
	case r.gives(meta.SetMtime) && (byOwner || node.Mtime < r.Mtime && r.Mtime <= r.Now):
		node.Mtime = r.Mtime
	case r.gives(resizing):
		node.Mtime = r.Now
	}
	switch {
	case r.gives(resizing):
		node.Touched = 0
	case r.gives(meta.SetMtime|meta.SetMtimeNow) && node.Type == meta.TypeFile && r.hasRules9():
		node.Touched = r.Now
	}
}

// findXattr returns the value of the request's xattr if it is small, or the record of its length if it is large.
func (r *request) findXattr(node *layout.Node) (small, large []byte) {
	small = node.SmallXattrs.Find(r.Name)
	if small != nil || node.LargeXattrs == 0 {
		return small, nil
	}
	return nil, r.Get(layout.Xattrs.Named(node.Inode, r.Name))
}

// hidesXattr reports whether reads keep an xattr from the caller.
func (r *request) hidesXattr(name string) bool {
	return !r.isSuperuser() && meta.IsTrustedXattr(name)
}

func (r *request) getXattr() {
	subject := r.subject()
	if subject == nil {
		return
	}
	value, large := r.findXattr(&subject.Node)
	r.refuse(meta.AccessDenied, !r.may(toRead, subject.Access))
	r.refuse(meta.NoAttribute, value == nil && large == nil || r.hidesXattr(r.Name))
	r.refuse(meta.NeedsHeavy, !r.heavy && layout.ParseUint(large) > meta.LightValue)
	if r.refused() {
		return
	}
	if large != nil {
		value = r.Must(layout.XattrValues.Named(subject.Inode, r.Name))
	}
	r.replyValue(value)
}

func (r *request) listXattr() {
	subject := r.subject()
	if subject == nil {
		return
	}
	var names []string
	for name := range subject.SmallXattrs.Pairs() {
		names = append(names, string(name))
	}
	for large := r.scanSome(layout.Xattrs.Of(subject.Inode), subject.LargeXattrs); large.Valid(); large.Next() {
		names = append(names, large.Key.Name())
	}
	names = slices.DeleteFunc(names, r.hidesXattr)
	slices.Sort(names)
	for _, name := range names {
		r.reply = r.reply.Byte(nameTag).String(name)
	}
}

// namesServiceXattr reports whether the request's xattr is one that an operator may change on the root, whatever locks that has (§8).
func (r *request) namesServiceXattr() bool {
	const storeXattr = "system.ledgerline.store"
	return r.Name == storeXattr || r.Name == meta.HomesXattr || strings.HasPrefix(r.Name, meta.OwnXattrPrefix)
}

// changeXattr is SetXattr and RemoveXattr.
func (r *request) changeXattr() {
	subject := r.guardedSubject()
	if subject == nil {
		return
	}
	sets := r.Op == meta.OpSetXattr
	small, large := r.findXattr(&subject.Node)
	exists := small != nil || large != nil
	isSetting := subject.Inode == meta.Root && r.namesServiceXattr() && r.isOperator()
	r.refuse(meta.Retained, !isSetting && r.isProtectedFromChange(subject))
	r.refuse(meta.NotPermitted, subject.Type == meta.TypeSymlink && !r.owns(subject.Access))
	r.refuse(meta.NotPermitted, meta.IsPrivilegedXattr(r.Name) && !r.isSuperuser())
	r.refuse(meta.NotPermitted, subject.IsDirectory() && subject.Mode&sticky != 0 && !r.owns(subject.Access))
	r.refuse(meta.AccessDenied, !r.may(toWrite, subject.Access))
	r.refuse(meta.Exists, exists && sets && r.has(meta.NoReplace))
	r.refuse(meta.NoAttribute, !exists && (!sets || r.has(meta.MustExist)))
	r.refuse(meta.NoSpace, !exists && subject.SmallXattrs.Count+subject.LargeXattrs >= meta.MaxXattrs)
	if r.refused() {
		return
	}
	before := subject.Charge()
	taken := footprintOf(&subject.Node)
	if small != nil {
		subject.SmallXattrs = subject.SmallXattrs.Without(r.Name)
	}
	if large != nil {
		r.Delete(layout.Xattrs.Named(subject.Inode, r.Name))
		r.Drop(layout.XattrValues.Named(subject.Inode, r.Name))
		subject.LargeXattrs--
		subject.LargeBytes -= uint64(len(r.Name)) + layout.ParseUint(large)
	}
	if sets {
		r.addXattr(subject)
	}
	r.recharge(subject, before)
	r.charge.Unlimited = isSetting
	r.moveUsed(taken, footprintOf(&subject.Node))
	r.saveAndReply(subject)
}

func (r *request) addXattr(subject *inode) {
	length := len(r.Name) + len(r.Value)
	if length+subject.SmallXattrs.PairBytes() <= meta.SmallXattrBytes {
		subject.SmallXattrs = subject.SmallXattrs.With(r.Name, r.Value)
		return
	}
	r.Insert(layout.Xattrs.Named(subject.Inode, r.Name), layout.Writer(nil).Uint(uint64(len(r.Value))))
	r.Insert(layout.XattrValues.Named(subject.Inode, r.Name), append([]byte{}, r.Value...))
	subject.LargeXattrs++
	subject.LargeBytes += uint64(length)
	r.needRoom(subject.UID, r.accountOf(subject))
}
