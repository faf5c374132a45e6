package model

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"ledgerline/meta"
)

// Checker holds the successive states of one machine to the invariants of §16, and to
// the purpose of vaults and anchors: while a file beneath them is under compliance, its path names it, unchanged.
type Checker struct {
	// TrueAccounts says that every account's figures must be exact. They are while volumes
	// are made of empty directories, nobody sends SetUsage, and no figure reaches 2^63 - 1.
	TrueAccounts bool

	locked map[string]lockedFile // by path, as of the last check
}

type lockedFile struct {
	number, size    uint64
	digest          meta.Digest
	locator, target string
	until           int64
}

// audit is one check. It walks down from the root, and lists every record that what it
// finds calls for. In the end there must be no other record.
type audit struct {
	*state
	base     uint64
	expected map[string]bool
	inodes   map[uint64]*inode
	places   map[uint64]uint64 // how many each inode has
	pins     map[uint64]uint64 // how many each directory should have
	figures  map[uint64]account
	locked   map[string]lockedFile
	problem  error // the first
}

// Check is called between rounds.
func (c *Checker) Check(m *Machine) error {
	a := &audit{
		state: m.state, base: m.globals().base, expected: map[string]bool{globalsKey: true},
		inodes: map[uint64]*inode{}, places: map[uint64]uint64{}, figures: map[uint64]account{}, locked: map[string]lockedFile{},
	}
	a.countPins()
	a.walk(m.inode(meta.Root), "")
	a.checkOrphans()
	a.checkSessions()
	a.checkFeeds()
	a.checkMoves()
	a.checkArrivals()
	a.require(a.rules == 0 || a.switched() > 0, "no round has noted the switch")
	a.checkAuditLog()
	a.checkTrash()
	a.checkCacheRecords()
	a.checkAccounts(c.TrueAccounts)
	for number, i := range a.inodes {
		a.require(i.isOrphan() || a.places[number] == max(i.links, 1), "inode %d has %d places and %d links", number, a.places[number], i.links)
	}
	for k := range a.scan("") {
		a.require(a.expected[k] || k[0] == sharesTable || k[0] == jobTable, "nothing calls for the record %q", k)
	}
	for k := range a.scan(key(jobTable)) {
		i := a.inodes[numberIn(k, 0)]
		a.require(i == nil || i.isOrphan() || i.links > 0 || i.isDirectory() && i.number != meta.Root, "job %q is for a file that is not shared", k)
	}
	for path, was := range c.locked {
		is := a.locked[path]
		extended := is.until >= was.until
		is.until = was.until
		a.require(was.until <= a.now || is == was && extended, "the locked path %q named %+v, and now names %+v", path, was, a.locked[path])
	}
	c.locked = a.locked
	return a.problem
}

// Forget is for the path of a hidden entry that has been given another.
func (c *Checker) Forget(top string) {
	maps.DeleteFunc(c.locked, func(path string, _ lockedFile) bool { return strings.HasPrefix(path+"/", top+"/") })
}

func (a *audit) require(holds bool, format string, args ...any) {
	if !holds && a.problem == nil {
		a.problem = fmt.Errorf(format, args...)
	}
}

func (a *audit) expect(k string) (value string) {
	value, found := a.records.Get(k)
	a.require(found, "there is no record %q", k)
	a.expected[k] = true
	return value
}

// walk checks an inode that has a place and all beneath it.
func (a *audit) walk(i *inode, path string) {
	a.expect(i.entryKey())
	a.places[i.number]++
	a.checkNode(i)
	a.checkMember(i, path)
	a.checkAnchor(i, path)
	if i.number != meta.Root {
		a.checkPlace(i)
	}
	if !i.isDirectory() {
		return
	}
	pins := a.pins[i.number]
	var entries, subdirectories uint64
	for child := a.entryAfter(i, ""); child != nil; child = a.entryAfter(i, child.name) {
		entries++
		if child.isDirectory() {
			subdirectories++
		}
		a.walk(child, path+"/"+child.name)
	}
	a.require(i.size == entries && i.subdirectories == subdirectories && i.pins == pins,
		"directory %q has %d entries, %d subdirectories and %d pins, but the node %+v", path, entries, subdirectories, pins, i.node)
}

func (a *audit) countPins() {
	a.pins = map[uint64]uint64{}
	for _, table := range []byte{directoryTable, entryTable, sharedTable} {
		for _, value := range a.scan(key(table)) {
			_, isStub := decodeStub(value)
			if !isStub {
				a.countPinsOf(decodeNode(value))
			}
		}
	}
}

func (a *audit) countPinsOf(n node) {
	var places []place
	if n.isVault {
		places = append(places, a.inode(n.number).place)
	}
	for _, directory := range a.pinnedBy(n) {
		places = append(places, a.inode(directory).inside())
	}
	for _, p := range places {
		for _, d := range p.nearWay() {
			a.pins[d.number]++
		}
	}
}

// pinnedBy lists the directories that an inode pins.
func (a *audit) pinnedBy(n node) (directories []uint64) {
	for d := n.firstPinned; d != 0 && !slices.Contains(directories, d); d = a.parentAfter(n.number, d) {
		directories = append(directories, d)
		if d == n.lastPinned {
			return directories
		}
	}
	a.require(n.lastPinned == 0, "inode %d has no place in directory %d, which is its last pinned", n.number, n.lastPinned)
	return nil
}

func (a *audit) checkAnchor(i *inode, path string) {
	a.require(!i.member || i.anchor == anchor{}, "the member %q has an anchor", path)
	a.require(i.isDirectory() || i.governanceSecond == 0 && i.complianceSecond == 0, "the file %q has a directory's anchor", path)
	a.require(!i.isDraft || i.kind == meta.TypeFile && i.inherited.mode != 0 && i.retention.mode != 0, "the draft %q lacks a retention or a default", path)
	if i.firstPinned != 0 {
		hasPlaceThere := i.parent() == i.firstPinned || len(a.keys(key(backlinkTable, i.number, i.firstPinned), 1)) > 0
		a.require(i.hasHold() && hasPlaceThere, "%q pins directory %d", path, i.firstPinned)
	}
	t := a.effectiveRetention(i)
	if i.member || i.isDirectory() || t.mode != meta.Compliance {
		return
	}
	for _, d := range i.way()[1:] {
		if d.complianceSecond <= secondOf(t.until) {
			t.until = seconds(d.complianceSecond)
		}
	}
	if t.until > a.now {
		a.locked[path] = lockedFile{i.number, i.size, i.digest, i.locator, i.target, t.until}
	}
}

func (a *audit) checkPlace(i *inode) {
	back := ""
	if i.isDirectory() {
		back = string(encoder{}.uint(i.directory.number).rest(i.name))
	}
	a.require(a.expect(i.backKey()) == back, "the record %q is wrong", i.backKey())
	a.require(i.prefix == 0 || i.kind == meta.TypeFile && i.links == 0 && int(i.prefix) < len(i.name), "inode %d has a wrong prefix", i.number)
	figures := a.figures[a.accountOf(i.place)]
	figures.files++
	a.figures[a.accountOf(i.place)] = figures
}

func (a *audit) checkNode(i *inode) {
	a.require(a.expect(i.nodeKey()) == string(i.encode()), "the node of inode %d is not in its one form", i.number)
	if a.inodes[i.number] != nil {
		return
	}
	a.inodes[i.number] = i
	a.require(i.number <= i.version && i.version < a.base, "inode %d has version %d, with base %d", i.number, i.version, a.base)
	a.require(i.isOrphan() == (i.account != 0), "inode %d has the account %d", i.number, i.account)
	a.require(i.holdNumber < a.base && len(i.holds) <= meta.MaxHolds && slices.IsSorted(i.holds), "inode %d has wrong holds", i.number)
	a.require(i.smallBytes() <= meta.SmallXattrBytes && i.xattrCount() <= meta.MaxXattrs, "inode %d has too many xattrs", i.number)
	a.require(i.opened == 0 || i.isDirectory(), "inode %d has the part opened", i.number)
	a.require(i.due == 0 || i.isMemberFile() && i.state == fixed && !a.isBeforeVersion9(), "inode %d has the part due", i.number)
	a.require(!i.isStandIn || i.member && i.kind == meta.TypeFile && !a.isBeforeVersion9(), "inode %d has the part stand-in", i.number)
	a.require(i.touched == 0 || i.kind == meta.TypeFile && !a.isBeforeVersion9(), "inode %d has the part touched", i.number)
	a.checkLargeXattrs(&i.node)
	figures := a.figures[a.accountOfInode(i)]
	figures.bytes += int64(i.charge())
	a.figures[a.accountOfInode(i)] = figures
}

func (a *audit) checkLargeXattrs(i *node) {
	var count, bytes uint64
	for k, length := range a.scan(key(xattrTable, i.number)) {
		name := nameIn(k, 1)
		value := a.expect(key(valueTable, i.number) + name)
		a.expect(k)
		isSmallToo := slices.ContainsFunc(i.small, func(x xattr) bool { return x.name == name })
		a.require(length == string(encoder{}.count(len(value))) && !isSmallToo, "the xattr %q is wrong", k)
		count++
		bytes += uint64(len(name) + len(value))
	}
	a.require(i.largeCount == count && i.largeBytes == bytes, "inode %d miscounts its large xattrs", i.number)
}

func (a *audit) checkMember(i *inode, path string) {
	a.require(i.member == (i.enclosingVault() != nil), "%q is a member outside a vault, or none inside one", path)
	if !i.member || a.problem != nil {
		return
	}
	a.require(!i.isVault && i.links == 0 && i.inherited == defaultRetention{}, "the member %q is a vault, is shared, or has a default", path)
	a.require(i.state == fixed || i.retention == retention{} && !i.hasHold(), "the member %q is locked but not fixed", path)
	a.require(i.state != fixed || i.directory.isVault || i.directory.state == fixed, "%q is fixed, and its directory is not", path)
	a.require(i.since <= a.leaseTime, "%q has a since of %d", path, i.since)
	a.require(i.state != abandoned || !i.isDirectory(), "%q cannot be a part", path)
	t := a.effectiveRetention(i)
	if i.state != fixed && t.until > a.now {
		t.until = i.firstEnd() // the last end follows both clocks, and may fall
	}
	if a.isKeptByDue(i) {
		t = i.retention // and so may the due end
	}
	if t.mode == meta.Compliance && t.until > a.now {
		a.locked[path] = lockedFile{i.number, i.size, i.digest, i.locator, i.target, t.until}
	}
}

func (a *audit) checkOrphans() {
	for k := range a.scan(key(orphanTable)) {
		i := a.inode(numberIn(k, 0))
		a.require(a.inodes[i.number] == nil && a.isOpen(i.number), "orphan %d has a place, or no handle", i.number)
		a.require(i.prefix == 0 && i.links == 0 && !i.member && !i.isVault && !i.hasEntries(), "orphan %d has parts that it should have lost", i.number)
		a.checkNode(i)
	}
}

func (a *audit) checkSessions() {
	belongs := func(k string, session uint64) {
		a.expect(k)
		a.require(session < a.base && a.has(key(sessionTable, session)), "the record %q has no session", k)
	}
	for k, value := range a.scan(key(sessionTable)) {
		s := decodeSession(decoder(value))
		a.require(!s.isLive() || s.deadline != 0, "the live session %q has no deadline", k)
		belongs(k, numberIn(k, 0))
	}
	for k, value := range a.scan(key(retryTable)) {
		a.require(k == retryKey(numberIn(k, 0), decodeRetry(decoder(value)).id), "the retry record %q is in the wrong slot", k)
		belongs(k, numberIn(k, 0))
	}
	for k, value := range a.scan(key(leaseTable)) {
		a.require(numberIn(k, 0) < a.base, "lease %q is not below the base", k)
		belongs(k, decodeLease(decoder(value)).session)
	}
	for k, value := range a.scan(key(handleTable)) {
		belongs(k, numberIn(k, 0))
		h := decodeHandle(decoder(value))
		i := a.inodes[h.inode]
		a.require(i != nil, "handle %q has no inode", k)
		if i != nil && !i.isOrphan() {
			a.require((h.access&deposit != 0) == (i.member && h.access&meta.Write != 0), "handle %q has the access %d", k, h.access)
			a.require(i.prefix == 0 || h.directory == i.directory.number && h.name == i.name, "handle %q lacks the place of a short backlink", k)
		}
	}
}

func (a *audit) checkFeeds() {
	a.require(a.globals().leap <= a.base, "the leap is above the base")
	expectEvents := func(feed, first, next uint64) {
		a.require(feed < a.base && first <= next, "feed %d runs from %d to %d", feed, first, next)
		for sequence := first; sequence < next; sequence++ {
			a.expect(key(eventTable, feed, sequence))
		}
	}
	for k, value := range a.scan(key(watchTable)) {
		a.expect(k)
		f := decodeFeed(decoder(value))
		class := k[len(k)-1]
		i := a.inodes[numberIn(k, 0)]
		a.require(i != nil && i.isDirectory() && !i.isOrphan(), "watch %q has no directory", k)
		a.require(f.next-f.first <= capacity(class) && (class == superuserClass) == (f.user.UID == 0), "watch %q does not fit its class", k)
		a.checkCursors(f)
		expectEvents(f.number, f.first, f.next)
	}
	for k, value := range a.scan(key(endedFeedTable)) {
		a.expect(k)
		f := decodeEndedFeed(decoder(value))
		a.require(f.first < f.next, "the ended feed %q has no event", k)
		expectEvents(numberIn(k, 0), f.first, f.next)
	}
}

func (a *audit) checkMoves() {
	count := a.moveCount()
	if count > 0 {
		a.expect(key(moveTable, 0))
	}
	for age := range min(count, meta.KeptMoves) {
		a.expect(key(moveTable, count-age))
	}
}

func (a *audit) checkCursors(f feed) {
	a.require(f.cursorOf(f.next)-f.slot*meta.SlotCursors <= 4*a.base, "feed %d has cursors that a later feed could have too", f.number)
	a.require(f.slot != 0 && f.slot <= meta.MaxWatches && a.indexed(key(slotIndex, f.slot)) == 1, "feed %d has the slot %d, which is not its own", f.number, f.slot)
	for i, s := range f.stretches {
		a.require(s.gap <= f.endOf(i) && s.shift <= f.stretches[max(i-1, 0)].shift, "the cursors of feed %d fall: %+v", f.number, f.cursors)
	}
}

func (a *audit) checkAccounts(exact bool) {
	// Only a loaded state has a figure below 0, and that one counts nothing.
	counts := func(figure, sum int64) bool { return figure == sum || figure < 0 }
	a.expect(key(accountTable, meta.Root))
	for k, value := range a.scan(key(accountTable)) {
		a.expect(k)
		i := a.inodes[numberIn(k, 0)]
		a.require(i != nil && i.isDirectory() && i.parent() == meta.Root, "account %q is for no directory in the root", k)
		got := decodeAccount(decoder(value))
		want := a.figures[numberIn(k, 0)]
		a.require(!exact || counts(got.files, want.files) && counts(got.bytes, want.bytes), "account %q has %+v, and should count %+v", k, got, want)
	}
}
