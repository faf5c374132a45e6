package rules

import (
	"strings"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// Of the round.

func underRules9(r *request, _ *found) bool { return r.rules >= meta.Rules9 }

// Of the request.

func flag(flags meta.Flags) condition { return func(r *request, _ *found) bool { return r.has(flags) } }

func sets(oneOf meta.Set) condition {
	return func(r *request, _ *found) bool { return r.call.Set&oneOf != 0 }
}

func asksTo(access meta.Access) condition {
	return func(r *request, _ *found) bool { return r.call.Access&access != 0 }
}

func wants(mode meta.LeaseMode) condition {
	return func(r *request, _ *found) bool { return r.call.LeaseMode == mode }
}

func wantsLease(r *request, _ *found) bool  { return r.call.LeaseMode != 0 }
func creates(r *request, _ *found) bool     { return r.call.Op == meta.OpCreate }
func opensToo(r *request, f *found) bool    { return creates(r, f) && r.has(meta.AndOpen) }
func givesCursor(r *request, _ *found) bool { return r.call.Cursor != 0 }

func writesXattr(r *request, _ *found) bool {
	return r.call.Op == meta.OpSetXattr || r.call.Op == meta.OpRemoveXattr
}

// givesUp says that the write only lets go of a lease or a handle.
func givesUp(r *request, _ *found) bool {
	return r.call.Op == meta.OpRelease || r.call.Op == meta.OpClose && !r.has(meta.AndSet)
}

func needsNoRetryUnit(r *request, f *found) bool {
	return r.call.Op == meta.OpRenew || givesUp(r, f)
}

func makesDevice(r *request, _ *found) bool {
	return r.call.Type == meta.TypeCharDevice || r.call.Type == meta.TypeBlockDevice
}

// makesPlaceholder recognizes the file that GNU tar puts where a symlink will go.
func makesPlaceholder(r *request, _ *found) bool {
	return r.call.Mode == 0 && r.call.Size == 0 && r.call.Digest == meta.Digest{}
}

// Of the caller.

func byAdministrator(r *request, _ *found) bool { return r.call.Caller.Admin }
func bySuperuser(r *request, _ *found) bool     { return r.call.Caller.UID == superuser }
func byOperator(r *request, f *found) bool      { return byAdministrator(r, f) && bySuperuser(r, f) }

func may(wanted right) condition {
	return func(r *request, f *found) bool { return f.grants(r.user(), wanted) }
}

func isOwned(r *request, f *found) bool  { return f.ownedBy(r.user()) }
func keepsUID(r *request, f *found) bool { return r.call.UID == f.uid }

func gidIsAllowed(r *request, f *found) bool {
	return r.call.GID == f.gid || inGroup(r.user(), r.call.GID)
}

func isWritable(r *request, f *found) bool {
	return r.handle.Access&meta.Write != 0 || f.grants(r.user(), toWrite)
}

// accessTo returns that of the handle by which an inode was found, or 0.
func (r *request) accessTo(f *found) meta.Access {
	if f != &r.subject {
		return 0
	}
	return r.handle.Access
}

// isOwnedUnsealed says that the caller need not heed the mode, since she could change it (§11).
func isOwnedUnsealed(r *request, f *found) bool { return isOwned(r, f) && !isSealed(r, f) }

// seesContents reports whether the caller is shown the digest and the locator (§6).
func seesContents(r *request, f *found) bool {
	return r.accessTo(f)&meta.Read != 0 || r.seesContentsByRight(f.ownership) || isOwnedUnsealed(r, f)
}

// seesContentsByRight holds whether or not the file is sealed.
func (r *request) seesContentsByRight(o ownership) bool {
	return byAdministrator(r, nil) || o.grants(r.user(), toRead) || o.grants(r.user(), toSearch)
}

func (r *request) hidesXattr(name []byte) bool {
	return hidesTrusted(r, nil) && meta.IsTrustedXattr(string(name))
}

func hidesTrusted(r *request, f *found) bool { return !bySuperuser(r, f) }

// Of an inode.

func is(kind meta.Type) condition { return func(_ *request, f *found) bool { return f.kind == kind } }

func isRefused(_ *request, f *found) bool         { return f.refusal != meta.OK }
func exists(_ *request, f *found) bool            { return f.exists() }
func isOrphan(_ *request, f *found) bool          { return f.isOrphan() }
func isRoot(_ *request, f *found) bool            { return f.inode == meta.Root }
func hasEntries(_ *request, f *found) bool        { return f.isDirectory() && f.size > 0 }
func hasPlace(_ *request, f *found) bool          { return f.parent != 0 }
func hasOtherLinks(_ *request, f *found) bool     { return f.links > 1 }
func hasMostLinks(_ *request, f *found) bool      { return f.links >= meta.MaxLinks }
func isStickyDirectory(_ *request, f *found) bool { return f.isDirectory() && f.mode&sticky != 0 }

func failsGuard(r *request, f *found) bool {
	return f.differsFrom(r.call.IfInode, r.call.IfVersion)
}

// failsTargetGuard relies on a place without an entry having the number and the version 0.
func failsTargetGuard(r *request, f *found) bool {
	return f.differsFrom(r.call.IfTarget, r.call.IfTargetVersion)
}

func (n *node) differsFrom(inode, version uint64) bool {
	return inode != 0 && inode != n.inode || version != 0 && version != n.version
}

func hasWriter(r *request, f *found) bool { return r.live.Openers.At(r.epoch, f.inode).Writers > 0 }

func hasXattr(r *request, _ *found) bool    { return r.xattr.isSmall || r.xattr.length != nil }
func xattrIsLong(r *request, _ *found) bool { return r.xattr.largeBytes() > meta.LightValue }

func xattrIsTrusted(r *request, _ *found) bool    { return meta.IsTrustedXattr(r.call.Name) }
func xattrIsPrivileged(r *request, _ *found) bool { return meta.IsPrivilegedXattr(r.call.Name) }
func xattrNamesStore(r *request, _ *found) bool   { return r.call.Name == meta.StoreXattr }
func xattrNamesHomes(r *request, _ *found) bool   { return r.call.Name == meta.HomesXattr }

func xattrIsOfTools(r *request, _ *found) bool {
	return strings.HasPrefix(r.call.Name, meta.OwnXattrPrefix)
}

// resizesContents says that the new size would not be that of the contents which the digest names.
func resizesContents(r *request, f *found) bool {
	return r.call.Set&meta.SetContent == 0 && f.digest != nil && r.call.Size != 0 && r.call.Size != f.size
}

func hasGivenContents(r *request, f *found) bool {
	var digest meta.Digest
	copy(digest[:], f.digest)
	return f.size == r.call.Size && digest == r.call.Digest
}

func isForward(_ *request, f *found) bool {
	return f.kind == meta.TypeSymlink && f.parent == meta.Root && meta.IsForwardTarget(string(f.target))
}

func reachesCursor(r *request, f *found) bool { return givesCursor(r, f) && f.version >= r.call.Cursor }

func hasMostXattrs(_ *request, f *found) bool {
	return f.smallXattrs.count+f.largeXattrs >= meta.MaxXattrs
}

// Of a place.

func directoryIsClosed(r *request, f *found) bool { return !f.way.grants(r.user(), toWrite) }
func placeIsInVault(_ *request, f *found) bool    { return f.vault() != nil }

func directoryFailsGuard(r *request, f *found) bool {
	if r.call.IfInode == 0 && r.call.IfVersion == 0 {
		return false
	}
	r.readDirectory(&r.spare, f.way)
	return failsGuard(r, &r.spare)
}

// isStuck says that a sticky directory keeps the entry from the caller.
func isStuck(r *request, f *found) bool {
	return f.way.mode&sticky != 0 && !f.way.ownedBy(r.user()) && !f.ownedBy(r.user())
}

// isPlanted says that anybody may have left the entry for the caller to stumble on.
func isPlanted(r *request, f *found) bool {
	const public = sticky | uint32(toWrite)
	return f.way.mode&public == public && f.uid != r.call.Caller.UID && f.uid != f.way.uid
}

// Of the two places of a Link or a Rename.

func isTheTarget(r *request, f *found) bool   { return f.inode == r.target.inode }
func crosses(r *request, f *found) bool       { return f.parent != r.target.parent }
func replaces(r *request, _ *found) bool      { return r.target.exists() && !r.has(meta.Exchange) }
func isAboveTarget(r *request, f *found) bool { return f.isDirectory() && r.target.way.passes(f.inode) }
func targetIsAbove(r *request, f *found) bool {
	return r.target.isDirectory() && f.way.passes(r.target.inode)
}

func accountsDiffer(r *request, f *found) bool {
	return f.way.top != r.target.way.top && r.accountOf(f) != r.accountOf(&r.target)
}

func vaultsDiffer(r *request, f *found) bool {
	a := f.vault()
	b := r.target.vault()
	if a == nil || b == nil {
		return a != b
	}
	return a.inode != b.inode
}

// aMover holds if its condition does for an inode that a Rename moves.
func aMover(c condition) condition { return either(c, all(flag(meta.Exchange), ofTarget(c))) }

// Of the session.

func sessionIsLive(r *request, _ *found) bool     { return r.session.Live() }
func sessionIsAnothers(r *request, _ *found) bool { return r.session.Name != r.call.Caller.Name }
func slotIsFree(r *request, _ *found) bool        { return !r.retry.Exists() }
func isRepeated(r *request, _ *found) bool        { return r.retry.Exists() && r.retry.ID == r.call.ID }
func isStale(r *request, _ *found) bool {
	return r.retry.ID > r.call.ID || r.call.ID <= r.session.Floor
}

// continuesRetry says that an Unhold is the next step which the kept reply asks for.
func continuesRetry(r *request, f *found) bool {
	if r.call.Op != meta.OpUnhold || !givesCursor(r, f) || !isRepeated(r, f) {
		return false
	}
	ending := field.Writer{moreTag, cursorTag}
	ending.Uint(r.call.Cursor)
	return strings.HasSuffix(r.retry.Reply, string(ending))
}

// Of handles and leases.

func handleExists(r *request, _ *found) bool { return r.handle.Exists() }
func leaseExists(r *request, _ *found) bool  { return r.lease.Exists() }
func leaseIsDead(r *request, _ *found) bool  { return r.isDead(r.lease.Lease) }
func leaseIsHeld(r *request, _ *found) bool  { return r.holds(r.lease.Lease) }

func fenceIsLost(r *request, _ *found) bool {
	return r.call.Lease != 0 && !r.holds(r.live.Leases.Get(r.call.Lease))
}

func (r *request) holds(l live.Lease) bool { return l.Exists() && l.Session == r.call.Session }

func (r *request) isDead(l live.Lease) bool { return r.live.Sessions.At(r.epoch, l.Session).Ended() }

func handleMay(oneOf meta.Access) condition {
	return func(r *request, _ *found) bool { return r.handle.Access&oneOf != 0 }
}

func wantsSharedRange(r *request, _ *found) bool {
	return r.call.Space == meta.Fcntl && r.call.LeaseMode == meta.Shared
}

func handleAllowsLock(r *request, f *found) bool {
	enough := meta.Read | meta.Write
	if wantsSharedRange(r, f) {
		enough = meta.Read
	} else if r.call.Space == meta.Fcntl {
		enough = meta.Write
	}
	return r.handle.Access&enough != 0
}

func hasLocks(least int) condition {
	return func(r *request, f *found) bool { return r.live.Locks.Get(f.inode).Len() >= least }
}

func nameHasLocks(least int) condition {
	return func(r *request, f *found) bool {
		locks := r.live.Locks.Get(f.inode)
		if locks.Len() < least {
			return false
		}
		named := 0
		for i := range locks.Len() {
			if r.live.Sessions.Get(r.live.Leases.Get(locks.At(i)).Session).Name == r.call.Caller.Name {
				named++
			}
		}
		return named >= least
	}
}

func leaseConflicts(r *request, f *found) bool {
	exclusive := r.call.LeaseMode == meta.Exclusive
	dead := 0
	for minor := range r.live.LeasesByInode.Under(f.inode) {
		if !exclusive && minor&live.SharedBit != 0 {
			break
		}
		dead++
		if !r.isDead(r.live.Leases.Get(minor&^live.SharedBit)) || exclusive && dead > meta.MaxDeadLeases {
			return true
		}
	}
	return false
}

// Of the draft.

func isTooMuchForLight(r *request, _ *found) bool {
	destroysMuch := r.draft.doomed != nil && r.draft.doomed.largeXattrs > meta.LightXattrs
	reachesFar := r.draft.raisesMany() || r.draft.spread > meta.LightSteps
	return !r.isHeavy() && (destroysMuch || reachesFar || r.draft.eventBytes > meta.LightEventBytes)
}

func leavesMore(r *request, _ *found) bool { return r.draft.leavesMore }
