package rules

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// emitAll is the third pass. It has each write's effects, and appends and keeps its reply.
func (w *writer) emitAll(out *variant.Results) {
	r := &w.run
	r.freeing = r.freeing[:0]
	for i := range r.calls {
		w.consult(r.notes[i])
		w.findRetryRoom(i)
		start := len(out.Replies)
		refusal := r.refusals[i]
		if r.admissions[i] == repeated {
			out.Replies = append(out.Replies, readRetry(r.retries[i]).reply...)
		} else if refusal == meta.OK {
			out.Replies, refusal = w.attempt(append(out.Replies, byte(meta.OK)), i)
		}
		if refusal != meta.OK {
			out.Replies = append(out.Replies[:start], byte(refusal))
			w.recordRefusal(i, refusal)
		}
		out.Ends = append(out.Ends, len(out.Replies))
		if r.keepsAnswer(i, refusal) {
			w.keepReply(i, text.Of(out.Replies[start:]))
		}
	}
}

// attempt is emit with what cache leases add to any write.
func (w *writer) attempt(dst []byte, i int) ([]byte, meta.Code) {
	r := &w.run
	c := &r.calls[i]
	w.post.reset()
	w.raising.reset()
	w.findBlocking(c, &r.subjects[i], &r.targets[i])
	dst, refusal := w.emit(dst, i)
	switch {
	case refusal == meta.Cached:
		w.putRecall(r.number(i))
	case refusal == meta.OK && c.Cached != 0:
		dst = w.giveUpCache(dst, c, r.number(i))
	}
	return dst, refusal
}

// emit has the effects of a write that has met its own refusals, unless settle refuses them, and appends its sections.
func (w *writer) emit(dst []byte, i int) ([]byte, meta.Code) {
	r := &w.run
	c := &r.calls[i]
	f := &r.subjects[i]
	number := r.number(i)
	switch c.Op {
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink:
		return w.emitMake(dst, i)
	case meta.OpLink:
		return w.emitLink(dst, c, f, &r.targets[i], number)
	case meta.OpUnlink, meta.OpRmdir:
		return dst, w.emitRemove(c, f, number)
	case meta.OpRename:
		return dst, w.emitRename(c, f, &r.targets[i], number)
	case meta.OpSetAttr, meta.OpSetXattr, meta.OpRemoveXattr, meta.OpMakeVault:
		return w.emitChange(dst, c, f, number, false)
	case meta.OpRetain, meta.OpHold:
		return w.emitLock(dst, c, f, number)
	case meta.OpUnhold:
		return w.emitUnhold(dst, c, f, number)
	case meta.OpPin:
		dst = w.emitPin(dst, c, f)
	case meta.OpClose:
		return w.emitClose(dst, i)
	case meta.OpOpen:
		if f.kind == meta.TypeFile && w.audit.audits(c) {
			w.record(meta.EventOpened, c, number, &f.node, &f.node, f)
		}
		dst = w.emitOpen(dst, i)
	case meta.OpAcquire:
		dst = w.grant(dst, i, lease{inode: f.inode, space: c.Space, start: c.Start, length: c.Length})
	case meta.OpRenew:
		l := readLease(r.leases[i])
		l.deadline = max(l.deadline, w.deadlineFor(uint64(c.TTL)))
		w.set(w.key(leases, c.Lease), r.leases[i], encode(&w.scribe, l))
		w.prolongSession(i, l)
		dst = appendLease(dst, c.Lease, l)
	case meta.OpRelease:
		w.deleteLease(c.Lease, r.leases[i], c.Caller.Name)
	case meta.OpOpenSession:
		opened := session{name: c.Caller.Name, ttlMillis: uint64(c.TTL), deadline: w.deadlineFor(uint64(c.TTL))}
		w.set(w.key(sessions, number), "", encode(&w.scribe, opened))
		w.census.addSession(number, opened.name)
		dst = appendNumber(dst, tagSession, number)
	case meta.OpKeepAlive:
		w.amendSession(c.Session, func(s *session) { s.deadline = max(s.deadline, w.deadlineFor(s.ttlMillis)) })
	case meta.OpCloseSession:
		w.endSession(c.Session)
	case meta.OpNonce:
		nonce := random(&w.seed, r.position+i, 0)
		dst = appendText(dst, tagValue, string(nonce[:]))
	case meta.OpWatch:
		dst = w.emitWatch(dst, c, f, number)
	case meta.OpUnwatch:
		w.emitUnwatch(c, f)
	case meta.OpRevoke:
		w.recordOrder(c, number, 0, nil)
		dst = w.emitRevoke(dst, c)
	case meta.OpTrimAudit:
		w.recordOrder(c, number, 0, nil)
		dst = w.emitTrimAudit(dst, c)
	case meta.OpDropTrash:
		return dst, w.emitDropTrash(c, number)
	case meta.OpCache:
		dst = appendVault(w.grantCache(dst, c, f, number), w.wayInto(f))
	case meta.OpRenewCache:
		dst = w.emitRenewCache(dst, c)
	case meta.OpReleaseCache:
		w.emitReleaseCache(c)
	default:
		w.recordOrder(c, number, f.inode, f)
		w.emitSetting(c, f)
	}
	return dst, meta.OK
}

// settle is the last table of §6. If that refuses nothing, it pays the toll, sends the post and raises the anchors.
// So it comes after a write's events have been announced and its ways anchored, and before its other effects.
func (w *writer) settle(c *meta.Call, t toll, destroyedXattrs uint64) meta.Code {
	if isLight(c) && (len(w.raising) > meta.LightAnchors || destroyedXattrs > meta.LightXattrs || w.post.bytes > meta.LightEventBytes) {
		return meta.NeedsHeavy
	}
	if t.lacksRoom {
		return meta.NoSpace
	}
	if len(w.caching.blocking) > 0 {
		a := readAccount(w.value(w.key(accounts, t.account)))
		return cmp.Or(refuse(!a.affords(t), meta.NoSpace), meta.Cached)
	}
	paid := w.pay(t)
	if !paid {
		return meta.NoSpace
	}
	w.sendPost()
	w.raise()
	return meta.OK
}

// settleRemoval settles a write that removes an entry, and reports whether that destroys its inode.
func (w *writer) settleRemoval(c *meta.Call, f *found) (destroys bool, refusal meta.Code) {
	destroys = w.wouldDestroy(f)
	t := toll{account: w.accountAt(f.way), files: -1, removedBytes: bit(f.charge(), destroys)}
	return destroys, w.settle(c, t, bit(f.largeXattrs, destroys))
}

func (w *writer) emitMake(dst []byte, i int) ([]byte, meta.Code) {
	c := &w.run.calls[i]
	f := &w.run.subjects[i]
	number := w.run.number(i)
	f.node = w.newborn(c, f.way, f.place.name, number)
	w.announce(c, meta.EventCreated, &f.node, f)
	account := w.accountAt(f.way)
	refusal := w.settle(c, toll{account: account, files: 1, addedBytes: f.charge(), lacksRoom: w.lacksRoom(c, c.Caller.UID, account)}, 0)
	if refusal != meta.OK {
		return dst, refusal
	}
	w.record(meta.EventCreated, c, number, &f.node, &f.node, f)
	w.occupy(f.uid, f.footprint())
	w.attach(f)
	w.grow(f.way.last(), growthBy(&f.node, 1), number)
	if c.Op == meta.OpCreate && c.Flags&meta.AndOpen != 0 {
		return appendVault(w.emitOpen(dst, i), f.way), meta.OK
	}
	return w.appendAttr(dst, c, f), meta.OK
}

func (w *writer) emitLink(dst []byte, c *meta.Call, f, to *found, number uint64) ([]byte, meta.Code) {
	w.announce(c, meta.EventCreated, &f.node, to)
	account := w.accountAt(to.way)
	refusal := w.settle(c, toll{account: account, files: 1, lacksRoom: w.lacksRoom(c, c.Caller.UID, account)}, 0)
	if refusal != meta.OK {
		return dst, refusal
	}
	w.record(meta.EventCreated, c, number, &f.node, &f.node, to)
	if !f.isShared() {
		w.detach(f)
		f.links = 1
		f.key = w.key(sharedFiles, f.inode)
		f.value = ""
		w.attach(f)
	}
	f.links++
	w.occupy(f.uid, meta.RoomUnit)
	w.stamp(&f.node, number)
	w.save(f)
	to.node = f.node
	w.attach(to)
	w.recordArrival(f.inode, to.place.directory)
	w.grow(to.way.last(), growth{entries: 1}, number)
	return w.appendAttr(dst, c, f), meta.OK
}

func (w *writer) emitRemove(c *meta.Call, f *found, number uint64) meta.Code {
	w.announce(c, meta.EventRemoved, &f.node, f)
	destroys, refusal := w.settleRemoval(c, f)
	if refusal == meta.OK {
		w.record(meta.EventRemoved, c, number, &f.node, &f.node, f)
		w.remove(c, f, destroys, number)
		w.grow(f.way.last(), growthBy(&f.node, -1), number)
	}
	return refusal
}

func (w *writer) emitRename(c *meta.Call, from, to *found, number uint64) meta.Code {
	if from.inode == to.inode {
		return meta.OK
	}
	exchanges := c.Flags&meta.Exchange != 0
	replaces := to.exists() && !exchanges
	if replaces {
		w.announce(c, meta.EventRemoved, &to.node, to)
	}
	w.announce(c, meta.EventMovedFrom, &from.node, from)
	w.announce(c, meta.EventMovedTo, &from.node, to)
	if c.Flags&namingFlags != 0 {
		from.node = w.namedNode(c, from, number)
	}
	w.protectWay(&from.node, to.way)
	if exchanges {
		w.announce(c, meta.EventMovedFrom, &to.node, to)
		w.announce(c, meta.EventMovedTo, &to.node, from)
		w.protectWay(&to.node, from.way)
	}
	var destroys bool
	var refusal meta.Code
	if replaces {
		destroys, refusal = w.settleRemoval(c, to)
	} else {
		refusal = w.settle(c, toll{}, 0)
	}
	if refusal != meta.OK {
		return refusal
	}
	if replaces {
		w.record(meta.EventRemoved, c, number, &to.node, &to.node, to)
	}
	w.recordMoving(c, number, from, to)
	if exchanges {
		w.recordMoving(c, number, to, from)
	}

	source, target := from.place, to.place
	w.noteMoving(&from.node, source, target)
	if exchanges {
		w.noteMoving(&to.node, target, source)
	}
	// A file that was fixed before could not have moved.
	if from.membership == fixed {
		w.fixWay(to.way)
	}
	if c.Flags&meta.AndHold != 0 {
		w.beginPins(&from.node, to.way)
	}
	sourceGrowth, targetGrowth := growthBy(&from.node, -1), growthBy(&from.node, 1)
	w.detach(from)
	if replaces {
		w.remove(c, to, destroys, number)
		targetGrowth.add(&to.node, -1)
	}
	if exchanges {
		w.detach(to)
		w.move(to, source, number)
		targetGrowth.add(&to.node, -1)
		sourceGrowth.add(&to.node, 1)
	}
	w.move(from, target, number)
	w.grow(from.way.last(), sourceGrowth, number)
	w.grow(to.way.last(), targetGrowth, number)
	return meta.OK
}

// namedNode returns the node of a Rename's source as the naming flags leave it, but for its stamp and pins.
func (w *writer) namedNode(c *meta.Call, from *found, number uint64) node {
	n := from.node
	if c.Flags&meta.Whole != 0 && n.membership != outside {
		n.membership = closed
	}
	if c.Flags&meta.AndRetain != 0 {
		w.retain(c, from, &n)
	}
	if c.Flags&meta.AndHold != 0 {
		w.hold(c, from, &n, number)
	}
	return n
}

// noteMoving lists an inode that moves, and dates the opening of a directory that gets another parent.
func (w *writer) noteMoving(n *node, from, to place) {
	w.recordArrival(n.inode, to.directory)
	if !n.isDirectory() || from.directory == to.directory {
		return
	}
	w.recordMove(n.inode)
	n.opened = w.now
}

// move stamps an inode that has been detached, and attaches it at another place.
func (w *writer) move(f *found, to place, number uint64) {
	f.place = to
	w.stamp(&f.node, number)
	w.attach(f)
	if f.isShared() {
		w.save(f)
	}
}

// emitChange is for the writes that announce a change of their subject. The last handle of an orphan may be about to close.
func (w *writer) emitChange(dst []byte, c *meta.Call, f *found, number uint64, destroys bool) ([]byte, meta.Code) {
	if c.Op == meta.OpSetAttr && c.Set == 0 {
		declared := declaredState(c, &f.node, f.access)
		givesUp := c.Flags&meta.Abandon != 0 && f.access&meta.Write != 0
		standIn := f.standIn && !givesUp
		if declared != f.membership || standIn != f.standIn {
			f.membership, f.standIn = declared, standIn
			w.save(f)
		}
		return w.appendAttr(dst, c, f), meta.OK
	}
	changed := w.changedNode(c, f, number)
	var t toll
	if destroys || changed.charge() != f.charge() {
		t = toll{account: w.accountOf(f), addedBytes: bit(changed.charge(), !destroys), removedBytes: f.charge(), unlimited: writesSetting(c, f)}
	}
	discards := overwrites(c, f, &changed)
	if discards {
		t.lacksRoom = w.lacksRoom(c, c.Caller.UID, w.accountOf(f))
	} else if setsLargeXattr(c, &changed) {
		t.lacksRoom = w.lacksRoom(c, f.uid, w.accountOf(f))
	}
	needsJob, refusal := w.announceChange(c, f)
	if refusal == meta.OK {
		refusal = w.settle(c, t, bit(f.largeXattrs, destroys))
	}
	if refusal != meta.OK {
		return dst, refusal
	}
	w.record(meta.EventChanged, c, number, &f.node, &changed, f)
	if needsJob {
		w.putJob(c, f)
	}
	switch {
	case c.Op == meta.OpSetXattr || c.Op == meta.OpRemoveXattr:
		w.writeLargeXattr(c, &f.node, &changed)
	case c.Op == meta.OpMakeVault:
		w.pin(f.way, 1)
	case changed.membership == fixed && f.membership != fixed:
		w.fixWay(f.way)
	}
	if discards {
		w.discardContents(c, f, &changed)
	}
	if changed.uid != f.uid || changed.footprint() != f.footprint() {
		w.occupy(f.uid, -f.footprint())
		w.occupy(changed.uid, changed.footprint())
	}
	f.node = changed
	if c.Op == meta.OpHold {
		w.beginPins(&f.node, f.way)
		w.pinReach(f)
	}
	if f.holds == "" && f.anchor.firstPinned != 0 {
		w.unpinAll(f)
	}
	w.save(f)
	return w.appendAttr(dst, c, f), meta.OK
}

// changedNode returns the subject's node as a write leaves it, and notes the anchors that this would raise.
func (w *writer) changedNode(c *meta.Call, f *found, number uint64) node {
	n := f.node
	switch c.Op {
	case meta.OpSetAttr, meta.OpClose:
		if w.reclassifies(c, f) {
			w.fix(f, &n)
			n.reclassify(c)
			break
		}
		w.setAttributes(c, &n)
		if fillsUnderHold(f, &n) {
			n.filled = number
		}
		n.membership = declaredState(c, &n, f.access)
	case meta.OpSetXattr, meta.OpRemoveXattr:
		w.changeXattr(c, &n)
	case meta.OpRetain:
		if c.Flags&meta.Default != 0 {
			n.endDraft()
			n.inherited = term{}
			break
		}
		w.retain(c, f, &n)
		w.anchorWay(&n, f.way)
		for _, into := range f.reach.ways() {
			w.anchorWay(&n, into)
		}
	case meta.OpHold:
		w.hold(c, f, &n, number)
	case meta.OpUnhold:
		n.holds = w.edited(n.holds, holdWidth, c.Name)
	case meta.OpMakeVault:
		n.vault = vault{term{c.RetainMode, c.Period}, uint64(c.TTL)}
		n.retention = retention{}
		n.inherited = term{}
	}
	w.stamp(&n, number)
	return n
}

func (w *writer) changeXattr(c *meta.Call, n *node) {
	length, isLarge := w.largeXattr(n, c.Name)
	if isLarge {
		n.largeXattrs--
		n.largeXattrBytes -= uint64(len(c.Name)) + length
	}
	n.smallXattrs = w.edited(n.smallXattrs, xattrWidth, c.Name)
	if c.Op == meta.OpRemoveXattr {
		return
	}
	total := len(c.Name) + len(c.Value)
	for _, other := range n.smallXattrs.items(xattrWidth) {
		total += len(other)
	}
	if total <= meta.SmallXattrBytes {
		n.smallXattrs = w.edited(n.smallXattrs, xattrWidth, c.Name, c.Name, c.Value)
		return
	}
	n.largeXattrs++
	n.largeXattrBytes += uint64(len(c.Name) + len(c.Value))
}

func setsLargeXattr(c *meta.Call, changed *node) bool {
	if c.Op != meta.OpSetXattr {
		return false
	}
	_, isSmall := changed.smallXattrs.find(c.Name, xattrWidth)
	return !isSmall
}

// writeLargeXattr changes the records of the xattr that a write names, if it was large or has become so.
func (w *writer) writeLargeXattr(c *meta.Call, old, changed *node) {
	length, wasLarge := w.largeXattr(old, c.Name)
	isLarge := setsLargeXattr(c, changed)
	if !wasLarge && !isLarge {
		return
	}
	valueKey := w.named(xattrValues, c.Name, old.inode)
	var oldSize, newSize string
	oldValue, newValue := entryOf(valueKey, ""), entryOf(valueKey, "")
	if wasLarge {
		oldSize = w.End(text.AppendUint(w.Begin(), length))
		oldValue = entryOf(valueKey, unread)
	}
	if isLarge {
		newSize = w.End(text.AppendUint(w.Begin(), uint64(len(c.Value))))
		newValue = shelf.Entry{Key: valueKey, Value: w.Copy(c.Value)}
	}
	w.set(w.named(xattrSizes, c.Name, old.inode), oldSize, newSize)
	w.change(oldValue, newValue)
}

// random is random(k) of §3, for the write at a position.
func random(seed *[32]byte, position int, k uint32) [sha256.Size]byte {
	input := append(make([]byte, 0, len(seed)+8), seed[:]...)
	input = binary.BigEndian.AppendUint32(input, uint32(position))
	return sha256.Sum256(binary.BigEndian.AppendUint32(input, k))
}

// newHandle returns the handle that a write would get.
func (r *reader) newHandle(session uint64, seed *[32]byte, position int) (id uint64) {
	for k := uint32(0); id == 0 || r.value(r.key(handles, session, id)) != ""; k++ {
		drawn := random(seed, position, k)
		id = binary.BigEndian.Uint64(drawn[:])
	}
	return id
}

func (w *writer) emitOpen(dst []byte, i int) []byte {
	c := &w.run.calls[i]
	f := &w.run.subjects[i]
	id := w.newHandle(c.Session, &w.seed, w.run.position+i)
	h := handle{inode: f.inode, access: c.Access}
	if c.Access&meta.Write != 0 && f.membership != outside {
		h.access |= depositing
	}
	if c.Op == meta.OpCreate {
		h.access |= creating
	}
	if !f.isDirectory() && !f.isOrphan() {
		h.place = f.place
	}
	w.set(w.key(handles, c.Session, id), "", encode(&w.scribe, h))
	w.census.count(c.Caller.Name, handleQuota, 1)
	dst = binary.BigEndian.AppendUint64(append(w.appendAttr(dst, c, f), tagHandle), id)
	if c.LeaseMode == 0 {
		return dst
	}
	return w.grant(dst, i, lease{inode: f.inode})
}

// grant completes a lease from a request, and puts it.
func (w *writer) grant(dst []byte, i int, l lease) []byte {
	c := &w.run.calls[i]
	number := w.run.number(i)
	l.session = c.Session
	l.mode = c.LeaseMode
	l.deadline = w.deadlineFor(uint64(c.TTL))
	w.set(w.key(leases, number), "", encode(&w.scribe, l))
	w.census.count(c.Caller.Name, leaseQuota, 1)
	w.prolongSession(i, l)
	return appendLease(dst, number, l)
}

// prolongSession makes a session last as long as the lease that a write has granted or renewed.
func (w *writer) prolongSession(i int, l lease) {
	endsWithSession := l.space != 0 && w.run.calls[i].TTL == meta.MaxTTLMillis
	// Deadlines only rise within a run, so one that was late enough at its start spares a lookup.
	if endsWithSession || w.run.sessions[i].deadline >= l.deadline {
		return
	}
	w.amendSession(l.session, func(s *session) { s.deadline = max(s.deadline, l.deadline) })
}

func (w *writer) emitClose(dst []byte, i int) ([]byte, meta.Code) {
	r := &w.run
	c := &r.calls[i]
	f := &r.subjects[i]
	destroys := w.isLastHandle(f)
	var refusal meta.Code
	if c.Flags&meta.AndSet != 0 {
		dst, refusal = w.emitChange(dst, c, f, r.number(i), destroys)
	} else if destroys {
		refusal = w.settle(c, toll{account: f.account, removedBytes: f.charge()}, f.largeXattrs)
	}
	if refusal != meta.OK {
		return dst, refusal
	}
	w.deleteHandle(w.key(handles, c.Session, c.Handle), r.handles[i], c.Caller.Name)
	if destroys {
		w.destroyOrphan(f)
	}
	if closingStamps(readHandle(r.handles[i]), f) {
		if c.Flags&meta.AndSet == 0 {
			w.record(meta.EventClosed, c, r.number(i), &f.node, &f.node, nil)
		}
		w.finishDeposit(f, r.number(i))
	}
	if r.leases[i] != "" {
		w.deleteLease(c.Lease, r.leases[i], c.Caller.Name)
	}
	return dst, meta.OK
}

func (w *writer) emitWatch(dst []byte, c *meta.Call, f *found, number uint64) []byte {
	feed, has := w.soundFeed(c, f.inode)
	id := feedID{f.inode, classOf(c)}
	if has && w.isProvisional(id) && c.Caller.GID != meta.NoGroup {
		feed.user.GID = c.Caller.GID
		w.set(w.watchKey(id), w.watchRecord(id), encode(&w.scribe, feed))
	}
	if !has {
		feed = watch{feed: number, first: 4 * number, next: 4 * number, name: c.Caller.Name, user: c.Caller.User}
		// The feed that this one replaces still has its slot.
		feed.slot = w.slots.lowestFree()
		feed.current = numbering{feed.next, feed.slot * meta.SlotCursors}
		feed.former = feed.current
		w.slots.set(feed.slot, true)
		w.endFeed(id)
		w.set(w.watchKey(id), "", encode(&w.scribe, feed))
		w.noteWatch(id)
		w.census.count(feed.name, watchQuota, 1)
	}
	return appendNumber(w.appendAttr(dst, c, f), tagCursor, feed.cursorOf(feed.next))
}

func (w *writer) emitUnwatch(c *meta.Call, f *found) {
	endsBoth := isOperator(&c.Caller) && c.Flags&meta.Override != 0
	for k := range classCount {
		id := feedID{f.inode, k}
		spared := k == superuserClass && c.Caller.GID == meta.NoGroup && !w.isProvisional(id)
		if (endsBoth || k == classOf(c)) && !spared {
			w.endFeed(id)
		}
	}
}

// emitSetting is for the writes by which an operator sets a figure.
func (w *writer) emitSetting(c *meta.Call, f *found) {
	switch c.Op {
	case meta.OpSetQuota:
		w.amendAccount(f.inode, func(a *account) {
			a.fileLimit = c.Files
			a.byteLimit = c.Size
		})
	case meta.OpSetUsage:
		old := readAccount(w.value(w.key(accounts, f.inode)))
		files, bytes := int64(c.Files), int64(c.Size)
		if c.Flags&meta.Relative != 0 {
			files, bytes = moved(old.files, c.Files, c.Start), moved(old.bytes, c.Size, c.Length)
		}
		w.amendAccount(meta.Root, func(a *account) {
			a.files = rebalanced(a.files, old.files, files)
			a.bytes = rebalanced(a.bytes, old.bytes, bytes)
		})
		w.amendAccount(f.inode, func(a *account) { a.files, a.bytes = files, bytes })
	case meta.OpSetShares:
		key := w.named(shares, c.Name)
		var count string
		if c.Limit > 1 {
			count = w.End(text.AppendUint(w.Begin(), uint64(c.Limit)))
		}
		w.set(key, w.value(key), count)
	case meta.OpSetGauge:
		w.setGauge(uint64(c.Mode), c.At, int64(c.Size))
	case meta.OpSetAudit:
		w.emitSetAudit(c)
	case meta.OpSetLongestTerm:
		w.globals.longestTermSeconds = c.Period
	}
}

func (w *writer) amendAccount(number uint64, amend func(*account)) {
	key := w.key(accounts, number)
	before := w.value(key)
	a := readAccount(before)
	amend(&a)
	delete(w.accountless, number)
	w.set(key, before, encode(&w.scribe, a))
}

func (w *writer) emitRevoke(dst []byte, c *meta.Call) []byte {
	overrides := c.Flags&meta.Override != 0
	bound := func(of standing) string { return w.End(appendNameBound(w.Begin(), c.Name, of)) }
	taken := w.listed(bound(live), bound(revoked), meta.RevokeBatch+1)
	if overrides {
		taken = append(taken, w.listed(bound(revoked), bound(ended), meta.RevokeBatch+1)...)
		slices.SortFunc(taken, func(a, b shelf.Entry) int { return cmp.Compare(lastNumberIn(a.Key), lastNumberIn(b.Key)) })
	}
	for _, entry := range taken[:min(len(taken), meta.RevokeBatch)] {
		id := lastNumberIn(entry.Key)
		if !overrides && w.indexes.leases.First(id) != 0 {
			w.amendSession(id, func(s *session) { s.ttlMillis = 0 })
		} else {
			w.endSession(id)
		}
	}
	var feeds []feedID
	w.scan(startOf(watches), endOf(watches), meta.MaxWatches, func(key, value string) bool {
		if watcherOf(value) == c.Name {
			feeds = append(feeds, feedIn(key))
		}
		return len(feeds) <= meta.RevokeBatch
	})
	for _, id := range feeds[:min(len(feeds), meta.RevokeBatch)] {
		w.endFeed(id)
	}
	if max(len(taken), len(feeds)) > meta.RevokeBatch {
		return append(dst, tagMore)
	}
	return dst
}
