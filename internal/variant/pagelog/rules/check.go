package rules

import (
	"cmp"
	"slices"
	"strings"

	"ledgerline/internal/variant/pagelog/roster"
	"ledgerline/meta"
)

// checkAll is the second pass. It changes nothing, and leaves out what §6 says of retry units and of effects.
func (w *writer) checkAll() {
	r := &w.run
	for i := range r.calls {
		r.admissions[i], r.refusals[i] = w.admit(i)
	}
	for i := range r.calls {
		c := &r.calls[i]
		switch {
		case !r.admissions[i].runs():
		case w.audit.isFullFor(c):
			r.refusals[i] = meta.AuditFull
		case c.Lease != 0 && r.leases[i] == "" && isFenced(c):
			r.refusals[i] = meta.LeaseLost
		}
	}
	for i := range r.calls {
		if r.admissions[i].runs() && r.refusals[i] == meta.OK {
			w.consult(r.notes[i])
			r.refusals[i] = w.check(i)
		}
	}
}

func (w *writer) admit(i int) (admission, meta.Code) {
	r := &w.run
	c := &r.calls[i]
	if !isInSession(c) {
		return admitted, meta.OK
	}
	refusal := refuseSession(r.sessions[i], c)
	if refusal == meta.OK && r.retryKeys[i] != "" {
		kept := readRetry(r.retries[i])
		if kept.id == c.ID && continues(c, kept.reply) {
			return continuing, meta.OK
		}
		if kept.id == c.ID {
			return repeated, meta.OK
		}
		refusal = refuse(kept.id > c.ID || c.ID <= r.sessions[i].floor, meta.StaleRequest)
	}
	if refusal != meta.OK {
		return turnedAway, refusal
	}
	return admitted, meta.OK
}

// continues reports whether a write is the step that the reply kept for its ID asks for (§6).
func continues(c *meta.Call, reply string) bool {
	return isFurtherUnhold(c) && strings.HasSuffix(reply, string(appendNumber([]byte{tagMore}, tagCursor, c.Cursor)))
}

func isFenced(c *meta.Call) bool {
	return c.Op >= meta.OpCreate && c.Op <= meta.OpUnhold || c.Op == meta.OpMakeVault || c.Op == meta.OpClose && c.Flags&meta.AndSet != 0
}

func isForOperators(op meta.Op) bool {
	return op >= meta.OpMakeVault && op <= meta.OpSetGauge || op == meta.OpSetAudit || op == meta.OpTrimAudit
}

// check returns the first of an operation's own refusals.
func (w *writer) check(i int) meta.Code {
	r := &w.run
	c := &r.calls[i]
	f := &r.subjects[i]
	a := &r.allowances[i]
	if isForOperators(c.Op) && !isOperator(&c.Caller) {
		return meta.NotPermitted
	}
	if f.refusal != meta.OK {
		return f.refusal
	}
	switch c.Op {
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink:
		return w.checkMake(c, f, a)
	case meta.OpLink:
		return cmp.Or(guard(c, &f.node), w.checkLink(c, f, &r.targets[i]))
	case meta.OpUnlink, meta.OpRmdir:
		return w.checkRemove(c, f)
	case meta.OpRename:
		return w.checkRename(c, f, &r.targets[i])
	case meta.OpSetAttr:
		return cmp.Or(guard(c, &f.node), w.checkSetAttr(c, f))
	case meta.OpClose:
		if c.Flags&meta.AndSet != 0 {
			return cmp.Or(guard(c, &f.node), w.checkSetAttr(c, f))
		}
	case meta.OpSetXattr, meta.OpRemoveXattr:
		return cmp.Or(guard(c, &f.node), w.checkXattr(c, f))
	case meta.OpRetain:
		return cmp.Or(guard(c, &f.node), w.checkRetain(c, f))
	case meta.OpHold, meta.OpUnhold:
		return cmp.Or(guard(c, &f.node), w.checkHold(c, f))
	case meta.OpPin:
		return refuse(c.Cursor == 0, guard(c, &f.node))
	case meta.OpMakeVault:
		return cmp.Or(guard(c, &f.node), w.checkMakeVault(c, f))
	case meta.OpOpen:
		return cmp.Or(guard(c, &f.node), w.checkOpen(c, f, a))
	case meta.OpAcquire:
		return cmp.Or(guard(c, &f.node), w.checkAcquire(c, f, a))
	case meta.OpWatch:
		return w.checkWatch(c, f, a)
	case meta.OpCache:
		return w.checkCache(c, f, a)
	case meta.OpUnwatch:
		return w.checkUnwatch(c, f)
	case meta.OpOpenSession:
		return refuse(a.outOf(sessionQuota), meta.NoSpace)
	case meta.OpRenew, meta.OpRelease:
		return refuse(r.leases[i] == "", meta.LeaseLost)
	case meta.OpSetQuota:
		return refuse(!f.isDirectory() || f.isOrphan() || len(f.way) > 1, meta.Invalid)
	case meta.OpTrimAudit:
		return w.checkTrimAudit(c)
	case meta.OpSetUsage:
		return refuse(!w.hasAccount(f.inode), meta.Invalid)
	}
	return meta.OK
}

func guard(c *meta.Call, n *node) meta.Code {
	return refuse(c.IfInode != 0 && c.IfInode != n.inode || c.IfVersion != 0 && c.IfVersion != n.version, meta.VersionMismatch)
}

// guardTarget is given a node of zeros if there is no target, and that meets no condition.
func guardTarget(c *meta.Call, n *node) meta.Code {
	return refuse(c.IfTarget != 0 && c.IfTarget != n.inode || c.IfTargetVersion != 0 && c.IfTargetVersion != n.version, meta.VersionMismatch)
}

// refuseEntry is for a caller who wants to make or remove an entry at a place.
func refuseEntry(c *meta.Call, at *found) meta.Code {
	return refuse(!at.way.last().allow(&c.Caller.User, mayWrite), meta.AccessDenied)
}

func (w *writer) checkMake(c *meta.Call, at *found, a *allowance) meta.Code {
	guarded := meta.OK
	if c.IfInode != 0 || c.IfVersion != 0 {
		var parent found
		w.loadDirectory(&parent, at.way.last().place)
		guarded = guard(c, &parent.node)
	}
	opens := c.Op == meta.OpCreate && c.Flags&meta.AndOpen != 0
	return cmp.Or(
		refuse(at.exists(), meta.Exists),
		refuseEntry(c, at),
		guarded,
		refuse(c.Op == meta.OpMknod && isDevice(c.Type) && c.Caller.UID != 0, meta.NotPermitted),
		refuse(opens && (a.outOf(handleQuota) || c.LeaseMode != 0 && a.outOf(leaseQuota)), meta.NoSpace),
		refuseDefault(at.way.last().inherited()))
}

func (w *writer) checkLink(c *meta.Call, f, to *found) meta.Code {
	if to.refusal != meta.OK {
		return to.refusal
	}
	heeded := *c
	heeded.Flags &^= meta.Override
	return cmp.Or(
		refuse(to.exists(), meta.Exists),
		refuseEntry(c, to),
		refuse(f.isDirectory(), meta.NotPermitted),
		refuse(f.isOrphan(), meta.NotFound),
		refuse(f.way.vaultIndex() >= 0 || to.way.vaultIndex() >= 0, meta.NotPermitted),
		refuse(w.accountAt(f.way) != w.accountAt(to.way), meta.CrossVolume),
		refuse(f.nlink() >= meta.MaxLinks, meta.TooManyLinks),
		w.refuseChange(&heeded, f),
		refuse(!f.ownedBy(&c.Caller.User), meta.NotPermitted),
		refuseDefault(to.way.last().inherited()))
}

// isForward is for an inode that has a place (§8).
func (f *found) isForward() bool {
	return f.kind == meta.TypeSymlink && f.place.directory == meta.Root && meta.IsForwardTarget(f.target)
}

// refuseTaking is for a caller who wants to take an entry from its directory.
func (w *writer) refuseTaking(c *meta.Call, f *found) meta.Code {
	user := &c.Caller.User
	parent := f.way.last()
	return cmp.Or(
		refuseEntry(c, f),
		refuse(parent.mode&sticky != 0 && !parent.ownedBy(user) && !f.ownedBy(user), meta.NotPermitted),
		refuse((w.isVolume(f) || f.isForward()) && !isOperator(&c.Caller), meta.NotPermitted),
		refuse(c.Cursor != 0 && f.version >= c.Cursor && f.isForward(), meta.VersionMismatch))
}

// refuseKind is for an entry that is removed by something that wants a directory there, or does not.
func refuseKind(f *found, wantsDirectory bool) meta.Code {
	return cmp.Or(
		refuse(f.isDirectory() && !wantsDirectory, meta.IsDirectory),
		refuse(!f.isDirectory() && wantsDirectory, meta.NotDirectory),
		refuse(f.isDirectory() && f.size != 0, meta.NotEmpty))
}

func (w *writer) checkRemove(c *meta.Call, f *found) meta.Code {
	if !f.exists() {
		return meta.NotFound
	}
	return cmp.Or(guard(c, &f.node), w.refuseTaking(c, f), w.refuseRemoval(c, f), refuseKind(f, c.Op == meta.OpRmdir), w.refuseOpen(c, f))
}

// refuseOpen is for the inode that a write may take from its place, or open, only if it has no writer.
func (w *writer) refuseOpen(c *meta.Call, f *found) meta.Code {
	return refuse(c.Flags&meta.IfClosed != 0 && f.exists() && w.hasWriter(f.inode), meta.Conflict)
}

func (w *writer) checkRename(c *meta.Call, from, to *found) meta.Code {
	exchanges := c.Flags&meta.Exchange != 0
	refusal := cmp.Or(
		to.refusal,
		refuse(!from.exists(), meta.NotFound),
		guard(c, &from.node),
		guardTarget(c, &to.node),
		refuse(to.exists() && c.Flags&meta.NoReplace != 0, meta.Exists),
		refuse(!to.exists() && exchanges, meta.NotFound),
		refuseNaming(c, from, to))
	if refusal != meta.OK || from.inode == to.inode {
		return refusal
	}
	crosses := from.place.directory != to.place.directory
	// carries reports whether something holds of a directory that moves into another.
	carries := func(holds func(*found) bool) bool {
		return crosses && (from.isDirectory() && holds(from) || exchanges && to.isDirectory() && holds(to))
	}
	encloses := to.isDirectory() && from.way.has(to.inode)
	fromVault, _ := from.way.vault()
	toVault, _ := to.way.vault()
	refusal = cmp.Or(
		refuse(from.isDirectory() && to.way.has(from.inode), meta.Invalid),
		refuse(encloses && exchanges, meta.Invalid),
		refuse(encloses, meta.NotEmpty),
		refuse(crosses && w.accountAt(from.way) != w.accountAt(to.way), meta.CrossVolume),
		refuse(fromVault != toVault || carries(w.isVolume), meta.CrossVolume),
		w.refuseTaking(c, from),
		refuse(!isHidden(c, from, to), w.refuseMove(c, from)),
		w.refuseTarget(c, from, to),
		refuse(carries(func(f *found) bool { return !f.allow(&c.Caller.User, mayWrite) }), meta.AccessDenied),
		refuse(carries(func(*found) bool { return fromVault != 0 }), meta.CrossVolume),
		refuse((entersDefault(from, to) || exchanges && entersDefault(to, from)), meta.CrossVolume),
		w.refuseOpen(c, to))
	if refusal != meta.OK || c.Flags&meta.AndRetain == 0 {
		return refusal
	}
	return w.refuseRetention(c, from)
}

// isHidden reports whether a Rename gives a path to an entry that had none, which no protection stops (§8).
func isHidden(c *meta.Call, from, to *found) bool {
	return c.Flags&meta.Hidden != 0 && isOperator(&c.Caller) && from.place.directory == meta.Root && to.place.directory == meta.Root
}

// namingFlags make a Rename say that a file is whole, or lock it.
const namingFlags = meta.Whole | meta.AndRetain | meta.AndHold

func refuseNaming(c *meta.Call, from, to *found) meta.Code {
	if c.Flags&namingFlags == 0 {
		return meta.OK
	}
	differs := from.kind == meta.TypeFile && (c.Size != from.size || digestOf(&c.Digest) != from.digest)
	return cmp.Or(
		refuse(from.inode == to.inode || from.isDirectory() || from.nlink() > 1, meta.Invalid),
		refuse(c.Flags&(meta.Whole|meta.AndRetain) != 0 && !from.ownedBy(&c.Caller.User), meta.NotPermitted),
		refuse(c.Flags&meta.AndHold != 0 && !isOperator(&c.Caller), meta.NotPermitted),
		refuse(c.Flags&meta.Whole != 0 && differs, meta.VersionMismatch))
}

func (w *writer) refuseTarget(c *meta.Call, from, to *found) meta.Code {
	switch {
	case !to.exists():
		return refuseEntry(c, to)
	case c.Flags&meta.Exchange != 0:
		return cmp.Or(w.refuseTaking(c, to), w.refuseMove(c, to))
	}
	return cmp.Or(w.refuseTaking(c, to), w.refuseRemoval(c, to), refuseKind(to, from.isDirectory()))
}

func (w *writer) checkSetAttr(c *meta.Call, f *found) meta.Code {
	if c.Set == 0 {
		return meta.OK
	}
	user := &c.Caller.User
	given := func(set meta.Set) bool { return c.Set&set != 0 }
	rewrites := given(meta.SetContent | meta.SetSize)
	owns := f.ownedBy(user)
	writable := f.allow(user, mayWrite) || f.access&meta.Write != 0
	datesContents := given(meta.SetContent)
	reclassifies := w.reclassifies(c, f)
	beliesDigest := given(meta.SetSize) && !given(meta.SetContent) && f.digest != "" && c.Size != 0 && c.Size != f.size
	return cmp.Or(
		refuse(!reclassifies, w.refuseChange(c, f)),
		refuse(reclassifies && given(meta.SetMode) && c.Mode&^f.mode&(setUID|setGID) != 0, meta.NotPermitted),
		refuse(rewrites && f.isDirectory(), meta.IsDirectory),
		refuse(rewrites && f.kind != meta.TypeFile, meta.Invalid),
		refuse(rewrites && !writable, meta.AccessDenied),
		refuse(beliesDigest, meta.Invalid),
		refuse(given(meta.SetUID) && user.UID != 0 && !(owns && c.UID == f.uid), meta.NotPermitted),
		refuse(given(meta.SetGID) && user.UID != 0 && !(owns && (c.GID == f.gid || inGroup(user, c.GID))), meta.NotPermitted),
		refuse(given(meta.SetMode) && !owns, meta.NotPermitted),
		refuse(given(meta.SetMode) && f.kind == meta.TypeSymlink, meta.Invalid),
		refuse((given(meta.SetAtime) || given(meta.SetMtime) && !datesContents) && !owns, meta.NotPermitted),
		refuse(given(meta.SetAtimeNow|meta.SetMtimeNow) && !owns && !writable, meta.AccessDenied),
		refuse(rewrites, refuseDefault(f.unappliedDefault())))
}

// storeXattr is an xattr that no lock on the root keeps from operators (§8).
const storeXattr = "system.ledgerline.store"

// writesSetting reports whether a write is a write of a setting (§8).
func writesSetting(c *meta.Call, f *found) bool {
	if f.inode != meta.Root || c.Op != meta.OpSetXattr && c.Op != meta.OpRemoveXattr || !isOperator(&c.Caller) {
		return false
	}
	return c.Name == storeXattr || c.Name == meta.HomesXattr || strings.HasPrefix(c.Name, meta.OwnXattrPrefix)
}

func (w *writer) checkXattr(c *meta.Call, f *found) meta.Code {
	_, isSmall := f.smallXattrs.find(c.Name, xattrWidth)
	_, isLarge := w.largeXattr(&f.node, c.Name)
	has := isSmall || isLarge
	removes := c.Op == meta.OpRemoveXattr
	reserved := f.kind == meta.TypeSymlink && !f.ownedBy(&c.Caller.User) || meta.IsPrivilegedXattr(c.Name) && c.Caller.UID != 0
	return cmp.Or(
		refuse(!writesSetting(c, f) && w.refuseChange(c, f) != meta.OK, meta.Retained),
		refuse(reserved, meta.NotPermitted),
		refuse(f.isDirectory() && f.mode&sticky != 0 && !f.ownedBy(&c.Caller.User), meta.NotPermitted),
		refuse(!f.allow(&c.Caller.User, mayWrite), meta.AccessDenied),
		refuse(has && !removes && c.Flags&meta.NoReplace != 0, meta.Exists),
		refuse(!has && (removes || c.Flags&meta.MustExist != 0), meta.NoAttribute),
		refuse(!has && f.xattrs() >= meta.MaxXattrs, meta.NoSpace))
}

func (w *writer) checkRetain(c *meta.Call, f *found) meta.Code {
	if !f.ownedBy(&c.Caller.User) {
		return meta.NotPermitted
	}
	if c.Flags&meta.Default != 0 {
		return cmp.Or(
			refuse(c.RetainMode != 0 || f.isVault() || f.membership != outside, meta.Invalid),
			refuse(f.inherited.mode != 0 && !isOperator(&c.Caller), meta.NotPermitted))
	}
	refusal := cmp.Or(
		refuse(f.isVault() || f.isDirectory() && f.membership != outside, meta.Invalid),
		w.refuseRetention(c, f))
	if refusal != meta.OK || c.RetainMode == 0 {
		return refusal
	}
	return w.checkReach(c, f)
}

// refuseRetention is the rows that a Retain without Default shares with a Rename that retains.
func (w *writer) refuseRetention(c *meta.Call, f *found) meta.Code {
	old := w.oldRetention(f)
	_, v := f.way.vault()
	tooLong := c.Until > later(w.now, w.globals.longestTermSeconds+v.periodSeconds)
	return cmp.Or(
		refuse(w.isInForce(c, old) && weakens(c, old), meta.Retained),
		refuse(c.RetainMode != 0 && c.Until <= w.now, meta.Invalid),
		refuse(tooLong && !isOperator(&c.Caller), meta.NotPermitted))
}

func (w *writer) checkHold(c *meta.Call, f *found) meta.Code {
	_, has := f.holds.find(c.Name, holdWidth)
	adds := c.Op == meta.OpHold
	meansAnother := c.Cursor != 0 && c.Cursor != f.unholdCursor()
	refusal := cmp.Or(
		refuse(!isOperator(&c.Caller), meta.NotPermitted),
		refuse(adds && has, meta.Exists),
		refuse(adds && f.holds.count() >= meta.MaxHolds, meta.NoSpace),
		refuse(!adds && !has && !isFurtherUnhold(c), meta.NotFound),
		refuse(!adds && has && meansAnother, meta.VersionMismatch))
	if refusal != meta.OK || !adds && !has {
		return refusal
	}
	return w.checkReach(c, f)
}

// checkReach leaves the reach with the subject, for the effects.
func (w *writer) checkReach(c *meta.Call, f *found) meta.Code {
	if f.links <= 1 {
		return meta.OK
	}
	f.reach = w.countReach(f.inode, spreadLimit(c))
	accepted := c.Op == meta.OpUnhold || c.Flags&meta.Stepwise != 0 && isOperator(&c.Caller)
	return cmp.Or(
		refuse(f.reach.tooWide && isLight(c), meta.NeedsHeavy),
		refuse(f.reach.tooWide && !accepted, meta.TooManyLinks))
}

func (w *writer) checkMakeVault(c *meta.Call, f *found) meta.Code {
	return cmp.Or(
		refuse(!f.isDirectory(), meta.NotDirectory),
		refuse(f.isOrphan(), meta.NotFound),
		refuse(f.isVault() || f.membership != outside, meta.Exists),
		refuse(f.inode == meta.Root, meta.Invalid),
		refuse(f.size != 0, meta.NotEmpty),
		refuse(w.isLocked(c, f), meta.Retained))
}

func (w *writer) checkOpen(c *meta.Call, f *found, a *allowance) meta.Code {
	user := &c.Caller.User
	writes := c.Access&meta.Write != 0
	rights := uint32(bit(mayRead, c.Access&meta.Read != 0) | bit(mayWrite, writes))
	refusal := refuse(!f.allow(user, rights) && !(c.Flags&meta.Created != 0 && w.exemptsOwner(user, f)), meta.AccessDenied)
	if writes {
		refusal = cmp.Or(refusal, refuse(f.isDirectory(), meta.IsDirectory), w.refuseChange(c, f))
	}
	if writes && f.membership != outside {
		refusal = cmp.Or(refusal, w.refuseOpen(c, f))
	}
	refusal = cmp.Or(refusal, refuse(a.outOf(handleQuota), meta.NoSpace))
	if refusal != meta.OK || c.LeaseMode == 0 {
		return refusal
	}
	return w.checkLease(c, f, a)
}

func (w *writer) checkAcquire(c *meta.Call, f *found, a *allowance) meta.Code {
	if c.Space == 0 {
		return w.checkLease(c, f, a)
	}
	enough := meta.Read | meta.Write
	if c.Space == meta.Fcntl && c.LeaseMode == meta.Shared {
		enough = meta.Read
	} else if c.Space == meta.Fcntl {
		enough = meta.Write
	}
	exempt := enough == meta.Read && f.isOpenToLocks()
	conflicting, count := w.conflictingLock(c, f.inode)
	return cmp.Or(
		refuse(f.access&enough == 0 && !exempt, meta.AccessDenied),
		refuse(conflicting != 0, meta.Conflict),
		refuse(count >= meta.MaxLocks || a.outOf(leaseQuota) || w.crowdsLocks(c, f, count), meta.NoSpace))
}

// crowdsLocks reports whether a mere reader would take a lock that is kept for others (§9), of an inode that has so many.
func (w *writer) crowdsLocks(c *meta.Call, f *found, count int) bool {
	allowed := meta.NameLocks
	if count >= meta.CrowdLocks {
		allowed = meta.FewLocks
	}
	switch {
	case f.access&meta.Write != 0 || f.ownedBy(&c.Caller.User):
		return false
	case count >= meta.ReaderLocks:
		return true
	case c.Caller.Admin || count < allowed:
		return false
	}
	held := 0
	start, end := w.under(locks, f.inode)
	w.scan(start, end, count, func(_, value string) bool {
		if w.session(readLease(value).session).name == c.Caller.Name {
			held++
		}
		return held < allowed
	})
	return held >= allowed
}

func (w *writer) checkLease(c *meta.Call, f *found, a *allowance) meta.Code {
	exclusive := c.LeaseMode == meta.Exclusive
	rights := uint32(mayRead)
	if exclusive {
		rights = mayWrite
	}
	return cmp.Or(
		refuse(!f.allow(&c.Caller.User, rights), meta.AccessDenied),
		refuse(w.hasRival(f.inode, exclusive), meta.Conflict),
		refuse(a.outOf(leaseQuota), meta.NoSpace))
}

// hasRival reports whether an inode's leases stop another.
func (w *writer) hasRival(inode uint64, exclusive bool) bool {
	dead := 0
	for _, kind := range [...]roster.Kind{roster.ExclusiveOn, roster.SharedOn} {
		for holder := range w.indexes.leases.Holders(kind, inode) {
			dead++
			if !w.isDead(holder) || exclusive && dead > meta.MaxDeadLeases {
				return true
			}
		}
		if !exclusive {
			break
		}
	}
	return false
}

func (w *writer) checkWatch(c *meta.Call, f *found, a *allowance) meta.Code {
	_, has := w.soundFeed(c, f.inode)
	above := slices.DeleteFunc(slices.Clone(f.way), func(d *directory) bool { return !w.watched[d.inode].has(classOf(c)) })
	return cmp.Or(
		refuse(!f.isDirectory(), meta.NotDirectory),
		refuse(f.isOrphan(), meta.NotFound),
		refuse(!f.ownedBy(&c.Caller.User), meta.NotPermitted),
		refuse(!f.allow(&c.Caller.User, mayRead|maySearch), meta.AccessDenied),
		refuse(!has && (a.outOf(watchQuota) || len(above) >= meta.MaxFeeds), meta.NoSpace))
}

func (w *writer) checkUnwatch(c *meta.Call, f *found) meta.Code {
	record := w.watchRecord(feedID{f.inode, superuserClass})
	isAnothers := record != "" && readWatch(record).name != c.Caller.Name
	return refuse(!f.ownedBy(&c.Caller.User) || c.Caller.UID == 0 && !c.Caller.Admin && isAnothers, meta.NotPermitted)
}
