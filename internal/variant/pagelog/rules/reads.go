package rules

import (
	"cmp"
	"slices"

	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// answer appends the reply to a read.
func (r *reader) answer(dst []byte, c *meta.Call) []byte {
	reply, refusal := r.read(append(dst, byte(meta.OK)), c)
	if refusal != meta.OK {
		return append(dst, byte(refusal))
	}
	return reply
}

// read appends the sections of a reply to dst, which ends with its code. So do the functions that it calls.
func (r *reader) read(dst []byte, c *meta.Call) ([]byte, meta.Code) {
	switch {
	case c.Op == meta.OpMoves:
		return r.appendMoves(dst, c), meta.OK
	case c.Op == meta.OpAudit:
		return r.appendAudit(dst, c)
	case c.Op == meta.OpPlaces:
		return r.places(dst, c)
	case c.Op == meta.OpGetLease && c.Space == 0:
		return r.getLease(dst, c)
	case c.Op.ReadsTrash() && !c.Caller.Admin:
		return nil, meta.NotPermitted
	case c.Op == meta.OpTrash:
		return r.appendTrash(dst, c), meta.OK
	case c.Op == meta.OpTrashXattr:
		return r.trashXattr(dst, c)
	}
	var f found
	r.findSubject(&f, c)
	if f.refusal != meta.OK {
		return nil, f.refusal
	}
	if r.planning && c.Op == meta.OpStat {
		return dst, meta.OK // nothing else that it needs is on disk
	}
	switch c.Op {
	case meta.OpStat:
		dst = r.appendAttr(dst, c, &f)
		if c.Flags&meta.WithHistory != 0 && r.isVersion9() {
			dst = text.AppendInt(append(dst, tagTouched), f.touched)
		}
		return dst, meta.OK
	case meta.OpReadlink:
		return appendText(dst, tagValue, f.target), refuse(f.kind != meta.TypeSymlink, meta.Invalid)
	case meta.OpGetXattr:
		return r.getXattr(dst, c, &f)
	case meta.OpListXattr:
		return r.listXattrs(dst, c, &f), meta.OK
	case meta.OpList:
		return r.list(dst, c, &f)
	case meta.OpGetLease:
		return r.testLock(dst, c, &f)
	case meta.OpChanges:
		return r.changes(dst, c, &f)
	}
	return r.usage(dst, c, &f), meta.OK
}

// refuse returns a refusal if its condition holds. With cmp.Or it spells a table of the specification.
func refuse(condition bool, refusal meta.Code) meta.Code {
	if condition {
		return refusal
	}
	return meta.OK
}

// largeXattr returns the length of a large xattr's value, if the inode has it.
func (r *reader) largeXattr(n *node, name string) (length uint64, ok bool) {
	if n.largeXattrs == 0 {
		return 0, false
	}
	size := text.Fields(r.value(r.named(xattrSizes, name, n.inode)))
	ok = size != ""
	return size.Uint(), ok
}

// largeXattrsOf returns the records that name an inode's large xattrs.
func (r *reader) largeXattrsOf(n *node) []shelf.Entry {
	if n.largeXattrs == 0 {
		return nil
	}
	start, end := r.under(xattrSizes, n.inode)
	return r.collect(nil, start, end, int(n.largeXattrs))
}

// hidesXattr reports whether reads act as if there were no xattr of a name (§7).
func hidesXattr(c *meta.Call, name string) bool {
	return c.Caller.UID != 0 && meta.IsTrustedXattr(name)
}

func (r *reader) getXattr(dst []byte, c *meta.Call, f *found) ([]byte, meta.Code) {
	if !f.allow(&c.Caller.User, mayRead) {
		return nil, meta.AccessDenied
	}
	if hidesXattr(c, c.Name) {
		return nil, meta.NoAttribute
	}
	value, ok := f.smallXattrs.find(c.Name, xattrWidth)
	if ok {
		return appendText(dst, tagValue, value), meta.OK
	}
	length, ok := r.largeXattr(&f.node, c.Name)
	switch {
	case !ok:
		return nil, meta.NoAttribute
	case isLight(c) && length > meta.LightValue:
		return nil, meta.NeedsHeavy
	}
	return appendText(dst, tagValue, r.value(r.named(xattrValues, c.Name, f.inode))), meta.OK
}

func (r *reader) listXattrs(dst []byte, c *meta.Call, f *found) []byte {
	var names []string
	for xattr := range slices.Chunk(f.smallXattrs.items(xattrWidth), xattrWidth) {
		names = append(names, xattr[0])
	}
	for _, large := range r.largeXattrsOf(&f.node) {
		names = append(names, nameIn(large.Key, 1))
	}
	names = slices.DeleteFunc(names, func(name string) bool { return hidesXattr(c, name) })
	slices.Sort(names)
	for _, name := range names {
		dst = appendText(dst, tagName, name)
	}
	return dst
}

// pager tells when a reply is full (§7).
type pager struct{ left, fullLength int }

func newPager(dst []byte, c *meta.Call) pager {
	return pager{int(cmp.Or(c.Limit, meta.MaxList)), len(dst) - 1 + meta.PageBytes}
}

func (p *pager) isFull(dst []byte) bool { return p.left == 0 || len(dst) >= p.fullLength }

// wayInto returns the way into a directory that was found.
func (r *reader) wayInto(f *found) way {
	r.path = append(append(r.path[:0], f.way...), r.describe(&f.node, f.place))
	return r.keep(r.path)
}

// usualEntryBytes holds the section of an entry.
const usualEntryBytes = 112

func (r *reader) list(dst []byte, c *meta.Call, f *found) ([]byte, meta.Code) {
	refusal := cmp.Or(
		refuse(!f.isDirectory(), meta.NotDirectory),
		refuse(!f.allow(&c.Caller.User, mayRead|maySearch), meta.AccessDenied))
	if refusal != meta.OK || f.size == 0 {
		return dst, refusal
	}
	pager := newPager(dst, c)
	mostSubdirectories := int(min(f.subdirectories, uint64(pager.left)+1))
	mostFiles := int(min(f.size-f.subdirectories, uint64(pager.left)+1))
	if r.planning {
		r.expectEntries(directories, f.inode, c.Name, mostSubdirectories)
		r.expectEntries(entries, f.inode, c.Name, mostFiles)
		return dst, meta.OK
	}
	subdirectories := r.gather(0, directories, f.inode, c.Name, mostSubdirectories)
	files := r.gather(1, entries, f.inode, c.Name, mostFiles)
	defer clear(subdirectories)
	defer clear(files)
	r.fetchStubs(files)
	dst = slices.Grow(dst, min((len(subdirectories)+len(files))*usualEntryBytes, meta.PageBytes))
	entry := found{way: r.wayInto(f)}
	parent := r.End(text.AppendUint(r.Begin(), f.inode))
	for stubs := 0; len(subdirectories)+len(files) > 0; pager.left-- {
		from := &files
		if len(files) == 0 || len(subdirectories) > 0 && subdirectories[0].Key[1:] < files[0].Key[1:] {
			from = &subdirectories
		}
		next := (*from)[0]
		*from = (*from)[1:]
		_, isStub := stubbed(next.Value)
		if pager.isFull(dst) || isStub && stubs == meta.MaxStubs {
			return append(dst, tagMore), meta.OK
		}
		if isStub {
			stubs++
		}
		entry.place = place{f.inode, nameIn(next.Key, 1)}
		dst = appendText(dst, tagEntry, entry.place.name)
		var isPlain bool
		if c.Flags&meta.WithXattrs == 0 {
			dst, isPlain = r.appendPlainInode(dst, c, next.Value, parent)
		}
		if isPlain {
			continue
		}
		entry.value = next.Value
		r.loadEntry(&entry)
		dst = r.appendEntry(dst, c, &entry)
	}
	return dst, meta.OK
}

func (s *scribe) entriesAfter(table byte, directory uint64, name string) (start, end string) {
	_, end = s.under(table, directory)
	return s.after(s.named(table, name, directory)), end
}

// expectEntries is all that a plan does for a listing, since gathering is most of the work and would be done again.
func (r *reader) expectEntries(table byte, directory uint64, after string, limit int) {
	if limit > 0 {
		start, end := r.entriesAfter(table, directory, after)
		r.disk.Expect(start, end, limit)
	}
}

// gather returns at most limit of a directory's entries from one table. It stops early once they are more than fill a reply.
func (r *reader) gather(half int, table byte, directory uint64, after string, limit int) []shelf.Entry {
	if limit == 0 {
		return nil
	}
	gathered := r.listed[half][:0]
	start, end := r.entriesAfter(table, directory, after)
	// replyBytes is no more than what their sections take. Of a node, only the small xattrs, a few numbers and a hidden locator are not shown.
	replyBytes := 0
	const unshown = 4*meta.SmallXattrBytes + meta.MaxLocator
	r.scan(start, end, limit, func(key, value string) bool {
		gathered = append(gathered, shelf.Entry{Key: key, Value: value})
		wasFull := replyBytes >= meta.PageBytes
		replyBytes += len(nameIn(key, 1)) + max(len(value)-unshown, 0)
		return len(gathered) < limit && !wasFull
	})
	r.listed[half] = gathered
	return gathered
}

// fetchStubs reads in one batch the pages that hold the nodes of a listing's shared files.
func (r *reader) fetchStubs(files []shelf.Entry) {
	r.disk.Hasty = true
	stubs := 0
	for _, file := range files {
		inode, isStub := stubbed(file.Value)
		if isStub && stubs < meta.MaxStubs {
			stubs++
			r.disk.Get(r.key(sharedFiles, inode))
		}
	}
	r.disk.Hasty = false
	r.disk.Fetch(nil)
}

// appendEntry appends what follows an entry's name.
func (r *reader) appendEntry(dst []byte, c *meta.Call, entry *found) []byte {
	dst = r.appendInode(dst, c, entry)
	if c.Flags&meta.WithXattrs == 0 || !entry.allow(&c.Caller.User, mayRead) {
		return dst
	}
	xattrs := text.Fields(entry.smallXattrs)
	for range xattrs.Uint() {
		name, value := xattrs.Text(), xattrs.Text()
		if !hidesXattr(c, name) {
			dst = text.AppendString(appendText(dst, tagXattr, name), value)
		}
	}
	return dst
}

// backlinksAfter returns at most limit of a file's backlinks.
func (r *reader) backlinksAfter(inode uint64, p place, limit int) []shelf.Entry {
	_, end := r.under(backlinks, inode)
	return r.collect(nil, r.after(r.named(backlinks, p.name, inode, p.directory)), end, limit)
}

func (r *reader) places(dst []byte, c *meta.Call) ([]byte, meta.Code) {
	if !c.Caller.Admin {
		return nil, meta.NotPermitted
	}
	for i, backlink := range r.backlinksAfter(c.At, place{c.HintAt, c.HintName}, meta.MaxPlaces+1) {
		if i == meta.MaxPlaces {
			return append(dst, tagMore), meta.OK
		}
		dst = placeIn(backlink.Key).appendTo(append(dst, tagPlace))
	}
	return dst, meta.OK
}

func (r *reader) usage(dst []byte, c *meta.Call, f *found) []byte {
	described := f.way
	number := r.accountOf(f)
	if f.isDirectory() && !f.isOrphan() {
		described = r.wayInto(f)
		number = r.accountAt(described)
	}
	dst = readAccount(r.value(r.key(accounts, number))).appendTo(appendNumber(dst, tagUsage, number))
	dst = appendVault(dst, described)
	if f.membership == abandoned {
		dst = append(dst, tagMore)
	}
	if c.Flags&meta.WithDetails != 0 {
		dst = r.appendGauges(dst, c, number)
	}
	if c.Flags&meta.WithHistory != 0 {
		dst = text.AppendInt(append(dst, tagHistory), f.opened)
		dst = text.AppendInt(text.AppendUint(dst, f.overwritten), r.switched)
	}
	return dst
}

func (r *reader) getLease(dst []byte, c *meta.Call) ([]byte, meta.Code) {
	l := readLease(r.value(r.key(leases, c.Lease)))
	if l.session == 0 || r.isDead(l.session) {
		return nil, meta.LeaseLost
	}
	return appendLease(appendNumber(dst, tagSession, l.session), c.Lease, l), meta.OK
}

// isOpenToLocks reports whether a handle needs no access for a shared fcntl lock, or to test for any lock (§9).
func (f *found) isOpenToLocks() bool { return f.inode == meta.Root }

func (r *reader) testLock(dst []byte, c *meta.Call, f *found) ([]byte, meta.Code) {
	if f.access&(meta.Read|meta.Write) == 0 && !f.isOpenToLocks() {
		return nil, meta.AccessDenied
	}
	id, _ := r.conflictingLock(c, f.inode)
	if id == 0 {
		return dst, meta.OK
	}
	l := readLease(r.value(r.key(leases, id)))
	dst = appendLease(appendNumber(dst, tagSession, l.session), id, l)
	return appendUints(append(dst, tagRange), l.start, l.length), meta.OK
}

// conflictingLock returns the lowest lock that stops the one that a request describes. If there is none, it counts the inode's locks.
func (r *reader) conflictingLock(c *meta.Call, inode uint64) (id uint64, count int) {
	start, end := r.under(locks, inode)
	r.scan(start, end, meta.MaxLocks, func(key, value string) bool {
		count++
		l := readLease(value)
		overlaps := l.space == c.Space && l.start < rangeEnd(c.Start, c.Length) && c.Start < rangeEnd(l.start, l.length)
		excludes := l.mode == meta.Exclusive || c.LeaseMode == meta.Exclusive
		if overlaps && excludes && l.session != c.Session && !r.isDead(l.session) {
			id = numberIn(key, 1)
		}
		return id == 0
	})
	return id, count
}

func rangeEnd(start, length uint64) uint64 {
	if length == 0 {
		return 1 << 63
	}
	return start + length
}

func (r *reader) changes(dst []byte, c *meta.Call, f *found) ([]byte, meta.Code) {
	feed, ok := r.callersFeed(c, f.inode)
	next, named := feed.sequenceOf(c.Cursor)
	refusal := cmp.Or(
		refuse(!f.ownedBy(&c.Caller.User), meta.NotPermitted),
		refuse(!ok, meta.Invalid),
		refuse(!f.allow(&c.Caller.User, mayRead|maySearch), meta.AccessDenied),
		refuse(isForeign(c, &feed) || !named, meta.CursorExpired))
	if refusal != meta.OK {
		return nil, refusal
	}
	pager := newPager(dst, c)
	count := min(feed.next-next, uint64(pager.left))
	r.scan(r.key(events, feed.feed, next), r.key(events, feed.feed, next+count), int(count), func(_, value string) bool {
		dst = appendEvent(dst, c, feed.cursorOf(next), value)
		next++
		pager.left--
		return !pager.isFull(dst)
	})
	if next < feed.next || r.findsJob() {
		dst = append(dst, tagMore)
	}
	return appendNumber(dst, tagCursor, feed.cursorOf(next)), meta.OK
}

func (r *reader) findsJob() bool { return r.first(startOf(jobs), endOf(jobs)).Key != "" }

// appendEvent copies the sections of an event from its record, which has their fields in nearly the same order.
func appendEvent(dst []byte, c *meta.Call, cursor uint64, record string) []byte {
	f := text.Fields(record)
	f.Byte() // kind
	f.Int()  // time
	f.Text() // caller
	f.Uint() // uid
	f.Uint() // inode
	detailAt := len(record) - len(f)
	op := meta.Op(f.Byte())
	f.Uint() // flags
	f.Uint() // detail
	f.Int()  // term
	textAt := len(record) - len(f)
	name := f.Text()
	directory := f.Uint()
	dst = append(appendNumber(dst, tagEvent, cursor), record[:detailAt]...)
	dst = text.AppendString(dst, string(f))
	if c.Flags&meta.WithDetails == 0 {
		return dst
	}
	if (op == meta.OpSetXattr || op == meta.OpRemoveXattr) && hidesXattr(c, name) {
		name = ""
	}
	dst = append(append(dst, tagDetail), record[detailAt:textAt]...)
	return text.AppendUint(text.AppendString(dst, name), directory)
}
