package rules

import (
	"bytes"
	"iter"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/meta"
)

// The tags of a reply's sections (§6).
const (
	attrTag = iota + 1
	entryTag
	moreTag
	sessionTag
	handleTag
	leaseTag
	valueTag
	nameTag
	eventTag
	cursorTag
	rangeTag
	xattrTag
	detailTag
	usageTag
	vaultTag
	placeTag
	movesTag
	trashTag
	gaugesTag
	cacheTag
	historyTag
	arrivalsTag
	auditTag
	pageTag
	touchedTag
)

// The extras of attributes.
const (
	digestExtra = 1 << iota
	locatorExtra
	textExtra
	deviceExtra
	xattrsExtra
	retentionExtra
	holdsExtra
	watchedExtra
)

// section begins one, with its leading numbers.
func (r *request) section(tag byte, numbers ...uint64) *field.Writer {
	r.out.Byte(tag)
	for _, n := range numbers {
		r.out.Uint(n)
	}
	return &r.out
}

func attrSection(r *request) {
	r.section(attrTag, r.subject.inode).Bytes(r.attributes(&r.subject, nil))
}

// attributes returns them in scratch. A listing gives the name of the place apart, as bytes.
func (r *request) attributes(f *found, listedName []byte) []byte {
	w := &r.scratch
	*w = append((*w)[:0], byte(f.kind))
	f.ownership.encode(w)
	w.Uint(f.nlink())
	w.Uint(f.size)
	w.Uint(max(f.parent, bit(meta.Root, f.inode == meta.Root)))
	w.Uint(f.version - f.inode)
	f.encodeTimes(w)

	extrasAt := len(*w)
	w.Byte(0)
	extra := func(mask byte) { (*w)[extrasAt] |= mask }
	digest, locator := r.shownContents(f)
	if len(digest) > 0 {
		extra(digestExtra)
		w.Raw(digest)
	}
	if len(locator) > 0 && !r.omitsLocators() {
		extra(locatorExtra)
		if r.withholdsLocators() {
			locator = withheldLocator
		}
		w.Bytes(locator)
	}
	if f.kind == meta.TypeSymlink {
		extra(textExtra)
		w.Bytes(f.target)
	}
	if f.isDirectory() && f.parent != 0 {
		extra(textExtra)
		w.Uint(uint64(len(f.name) + len(listedName)))
		w.Rest(f.name)
		w.Raw(listedName)
	}
	if f.device != 0 {
		extra(deviceExtra)
		w.Uint(f.device)
	}
	xattrs := f.smallXattrs.count + f.largeXattrs
	if xattrs > 0 {
		extra(xattrsExtra)
		w.Uint(xattrs)
	}
	effective := r.effectiveRetention(f)
	shownDefault := f.standingDefault()
	if effective != (retention{}) || shownDefault != (defaults{}) {
		extra(retentionExtra)
		encodeRetention(w, effective, shownDefault)
	}
	if f.holds.count > 0 {
		extra(holdsExtra)
		f.holds.encode(w)
	}
	if f.isDirectory() && r.watched.Any(f.inode) {
		extra(watchedExtra)
	}
	return *w
}

func (r *request) shownContents(f *found) (digest, locator []byte) {
	switch {
	case seesContents(r, f):
		return f.digest, f.locator
	case len(f.digest) > 0:
		return meta.HiddenDigest[:], nil
	}
	return nil, nil
}

func (r *request) omitsLocators() bool {
	return r.has(meta.NoLocator) && (r.call.Op == meta.OpStat || r.call.Op == meta.OpList)
}

func moreSection(r *request)       { r.section(moreTag) }
func newSessionSection(r *request) { r.section(sessionTag, r.number) }
func holderSection(r *request)     { r.section(sessionTag, r.lease.Session) }
func handleSection(r *request)     { r.section(handleTag).Be64(r.draft.newHandle) }
func rangeSection(r *request)      { r.section(rangeTag, r.lease.Start, r.lease.Length) }
func targetSection(r *request)     { r.section(valueTag).Bytes(r.subject.target) }
func nextCursorSection(r *request) { r.section(cursorTag, cursorOf(&r.watch, r.watch.Next)) }

// The cursors of Pin.

func firstParentSection(r *request) { r.section(cursorTag, 1) }
func nextParentSection(r *request)  { r.section(cursorTag, r.subject.parent+1) }

// holdCursorSection keeps the next Unhold from lifting a later hold.
func holdCursorSection(r *request) { r.section(cursorTag, r.subject.holdNumber+1) }

func leaseSection(r *request) {
	w := r.section(leaseTag, r.lease.number, r.lease.Inode)
	w.Byte(byte(r.lease.Mode))
	w.Uint(r.lease.Deadline)
}

func nonceSection(r *request) {
	nonce := r.random(r.position, 0)
	r.section(valueTag).Bytes(nonce[:])
}

func vaultSection(r *request) {
	v := r.subject.vault()
	v.encode(r.section(vaultTag, v.inode))
}

// lookInside has the sections after it describe the places in the subject, if it has any. Its state as a member and its history stay.
func lookInside(r *request) {
	f := &r.subject
	if f.isDirectory() && !f.isOrphan() {
		inside := found{way: describe(f.way, f.name, f.traits())}
		inside.isMember = f.isMember
		inside.state = f.state
		inside.opened = f.opened
		inside.overwritten = f.overwritten
		*f = inside
	}
}

func usageSection(r *request) {
	number := r.accountOf(&r.subject)
	account := r.live.Accounts.At(r.epoch, number)
	w := r.section(usageTag, number)
	w.Int(account.Files)
	w.Int(account.Bytes)
	w.Uint(account.FileLimit)
	w.Uint(account.ByteLimit)
}

func historySection(r *request) {
	w := r.section(historyTag)
	w.Int(r.subject.opened)
	w.Uint(r.subject.overwritten)
	w.Int(r.gauge(meta.GaugeSwitched, 0))
}

func touchedSection(r *request) { r.section(touchedTag).Int(r.subject.touched) }

func xattrValueSection(r *request) {
	value := r.xattr.value
	if !r.xattr.isSmall {
		value = r.get(r.key(field.LargeValues, r.subject.inode, r.call.Name))
	}
	r.section(valueTag).Bytes(value)
}

func xattrNameSections(r *request) {
	small := field.Reader(r.subject.smallXattrs.items)
	next, _ := withValues.item(&small)
	smallBelow := func(end []byte) {
		for len(next) > 0 && (end == nil || bytes.Compare(next, end) < 0) {
			r.xattrNameSection(next)
			next, _ = withValues.item(&small)
		}
	}
	for name := range r.largeXattrsOf(&r.subject) {
		smallBelow(name)
		r.xattrNameSection(name)
	}
	smallBelow(nil)
}

func (r *request) xattrNameSection(name []byte) {
	if !r.hidesXattr(name) {
		r.section(nameTag).Bytes(name)
	}
}

func placeSections(r *request) {
	s := r.scanFrom(0, r.longKey(field.Backlinks, r.call.At, r.call.HintAt, r.call.HintName), true, meta.MaxPlaces)
	for shown := 0; s.key != nil && shown < meta.MaxPlaces; shown++ {
		tail := s.tail()
		r.section(placeTag, tail.Be64())
		r.out.Bytes(tail)
		s.advance()
	}
	if s.key != nil {
		moreSection(r)
	}
}

func (r *request) limit() int {
	if r.call.Limit == 0 {
		return meta.MaxList
	}
	return int(r.call.Limit)
}

func (r *request) isFull(shown int) bool {
	return shown == r.limit() || len(r.out)-r.replyStart >= meta.PageBytes
}

// entryTable is what a directory's counts say of one of the two tables that hold its entries.
type entryTable struct {
	table        byte
	hasAny       bool
	expectedRows int
}

func (r *request) entryTables() [2]entryTable {
	f := &r.subject
	holding := func(table byte, count uint64) entryTable {
		return entryTable{table, count > 0, int(count * uint64(r.limit()) / max(f.size, uint64(r.limit())))}
	}
	return [2]entryTable{holding(field.Directories, f.subdirectories), holding(field.Entries, f.size-f.subdirectories)}
}

// entries yields the scan that is at each of the subject's entries after Name.
func (r *request) entries() iter.Seq[*scan] {
	return func(yield func(*scan) bool) {
		for which, t := range r.entryTables() {
			r.scans[which].key = nil
			if t.hasAny {
				r.scanFrom(which, r.key(t.table, r.subject.inode, r.call.Name), true, t.expectedRows)
			}
		}
		directories := &r.scans[0]
		files := &r.scans[1]
		for files.key != nil || directories.key != nil {
			next := files
			if files.key == nil || directories.key != nil && bytes.Compare(directories.tail(), files.tail()) < 0 {
				next = directories
			}
			if !yield(next) {
				return
			}
			next.advance()
		}
	}
}

func entrySections(r *request) {
	entry := &r.target
	entry.parent = r.subject.inode
	// Only a member's attributes depend on its way.
	if r.subject.isVault || r.subject.isMember {
		entry.way = describe(r.subject.way, r.subject.name, r.subject.traits())
	}
	r.listing.begin(r.subject.inode)
	shown := 0
	stubs := 0
	for s := range r.entries() {
		if isStub(s.value) {
			stubs++
		}
		if r.isFull(shown) || stubs > meta.MaxStubs {
			moreSection(r)
			return
		}
		shown++
		copied := r.copyPlainEntry(s.tail(), s.value)
		if copied {
			continue
		}
		r.take(entry, s.key[0], s.value)
		w := r.section(entryTag)
		w.Bytes(s.tail())
		w.Uint(entry.inode)
		w.Bytes(r.attributes(entry, s.tail()))
		if !r.has(meta.WithXattrs) || !entry.grants(r.user(), toRead) {
			continue
		}
		for name, value := range entry.smallXattrs.all(withValues) {
			if !r.hidesXattr(name) {
				r.section(xattrTag).Bytes(name)
				w.Bytes(value)
			}
		}
	}
}

// fetchEntries asks for the pages that entrySections will probably read. The nodes of stubs are left to the read.
func fetchEntries(r *request) {
	s := &r.scans[0]
	for _, t := range r.entryTables() {
		if t.hasAny {
			s.bound(r.key(t.table, r.subject.inode, r.call.Name), true)
			r.query.Expect(s.start, s.end, t.expectedRows)
		}
	}
}

func eventSections(r *request) {
	sequence, _ := sequenceOf(&r.watch, r.call.Cursor)
	if sequence < r.watch.Next {
		sequence = r.eventsFrom(sequence)
	}
	if sequence < r.watch.Next || r.hasJobs {
		moreSection(r)
	}
	r.section(cursorTag, cursorOf(&r.watch, sequence))
}

// eventsFrom returns the sequence after the last event that it shows.
func (r *request) eventsFrom(sequence uint64) uint64 {
	s := r.scanFrom(0, r.longKey(field.Events, r.watch.Feed, sequence, ""), false, r.limit())
	for shown := 0; s.key != nil && !r.isFull(shown); shown++ {
		head, detail, path := splitEvent(s.value)
		w := r.section(eventTag, cursorOf(&r.watch, sequence))
		w.Raw(head)
		w.Bytes(path)
		if r.has(meta.WithDetails) {
			r.detailSection(detail)
		}
		sequence++
		s.advance()
	}
	return sequence
}

// detailRuns is the runs of an event's fields that its detail section copies.
type detailRuns struct {
	op                       meta.Op
	numbers, text, directory []byte
}

func (r *request) detailSection(d detailRuns) {
	namesXattr := d.op == meta.OpSetXattr || d.op == meta.OpRemoveXattr
	if namesXattr && r.hidesXattr(d.text) {
		d.text = nil
	}
	w := r.section(detailTag)
	w.Byte(byte(d.op))
	w.Raw(d.numbers)
	w.Bytes(d.text)
	w.Raw(d.directory)
}

// splitEvent cuts an event's record into the runs of fields that its two sections copy.
func splitEvent(record []byte) (head []byte, detail detailRuns, path []byte) {
	r := field.Reader(record)
	r.Byte()  // kind
	r.Int()   // time
	r.Bytes() // caller's name
	r.Uint()  // uid
	r.Uint()  // inode
	head = record[:len(record)-len(r)]
	detail.op = meta.Op(r.Byte())
	detail.numbers = r.Numbers(3) // flags, detail and term
	detail.text = r.Bytes()
	detail.directory = r.Numbers(1)
	return head, detail, r
}
