package backup

import (
	"slices"

	"ledgerline/meta"
)

// depositAccess is the bit in a handle's record that says that closing it stamps a member.
const depositAccess = 4

// dossier is what the records say about one number. Its lists are bounded, by a little more than any sound state needs.
type dossier struct {
	number uint64

	// table holds the node, and is 0 if there is none. at is the place in the node's key.
	table byte
	at    meta.Place
	node

	stubs, backlinks []meta.Place
	children         children
	lengths, values  []largeXattr
	open             bool
	isDestroyed      bool

	isSession, hasHandles bool
	feeds                 uint64
	first, next           uint64
	events                events
}

type largeXattr struct {
	length uint64
	name   string
}

func appendUpTo[T any](limit int, list []T, item T) []T {
	if len(list) > limit {
		return list
	}
	return append(list, item)
}

// weigh takes a number's next fact. Its node, if it has one, came first.
func (t *tree) weigh(d *dossier, kind byte, fact *decoder) {
	switch kind {
	case nodeFact:
		t.require(d.table == 0, "inode %d has two nodes", d.number)
		d.table = fact.byte()
		d.at = meta.Place{Directory: fact.be64(), Name: fact.bytes()}
		d.node = decodeNode(fact.left)
	case destroyedFact:
		t.require(d.table == 0 && !d.isDestroyed, "inode %d is in the trash as destroyed, but has another node", d.number)
		if d.table == 0 {
			d.isDestroyed = true
			d.node = decodeNode(fact.left)
		}
	case stubFact:
		d.stubs = appendUpTo(meta.MaxLinks, d.stubs, fact.place())
	case backlinkFact:
		table := fact.byte()
		t.require(d.table == 0 || (table == parentTable) == d.isDirectory(), "inode %d has a record in the table %c, which is not for its type", d.number, table)
		d.backlinks = appendUpTo(meta.MaxLinks, d.backlinks, fact.place())
	case childrenFact:
		d.children.count += fact.uint()
		d.children.subdirectories += fact.uint()
		d.children.pins += fact.uint()
		d.children.members += fact.uint()
		d.children.fixed += fact.uint()
	case lengthFact:
		d.lengths = appendUpTo(meta.MaxXattrs, d.lengths, largeXattr{fact.uint(), fact.rest()})
	case valueFact:
		d.values = appendUpTo(meta.MaxXattrs, d.values, largeXattr{fact.uint(), fact.rest()})
	case handleFact:
		d.open = true
		t.judgeHandle(d, meta.Access(fact.byte()), fact.place())
	case watchFact:
		t.require(d.table == directoryTable, "inode %d has a feed, but is no directory with a place", d.number)
	case accountFact:
		t.require(d.table == directoryTable && d.at.Directory <= meta.Root, "inode %d has an account, but is no directory in the root", d.number)
		t.hasRootAccount = t.hasRootAccount || d.number == meta.Root
	case jobFact:
		t.require(d.table != entryTable && d.number != meta.Root, "inode %d has a job, but is not shared", d.number)
	case sessionFact:
		d.isSession = true
	case belongingFact:
		d.hasHandles = true
	case feedFact:
		d.feeds++
		d.first = fact.uint()
		d.next = fact.uint()
	case eventsFact:
		d.events = events{count: fact.uint(), first: fact.uint(), last: fact.uint()}
	}
}

func (t *tree) judgeHandle(d *dossier, access meta.Access, at meta.Place) {
	if d.table == 0 || d.table == orphanTable {
		return
	}
	deposits := d.member && access&meta.Write != 0
	t.require(deposits == (access&depositAccess != 0), "inode %d has a handle with the access %d", d.number, access)
	t.require(d.prefix == 0 || at == d.at, "inode %d has a short backlink, and a handle that lacks its place", d.number)
}

// judge follows a number's last fact. The dossier is nil before the first number.
func (t *tree) judge(d *dossier) {
	if d == nil {
		return
	}
	highest := max(d.number, d.Version, d.holdNumber)
	t.require(highest < t.base || t.base == 0, "the number %d is in use, but the base is only %d", highest, t.base)
	t.require(d.isSession || !d.hasHandles, "session %d does not exist, but has handles", d.number)
	t.judgeFeed(d)
	if d.isDestroyed {
		t.judgeXattrs(d)
		d.lengths, d.values = nil, nil
	}
	if d.table == 0 {
		unused := len(d.stubs)+len(d.backlinks)+len(d.lengths)+len(d.values) == 0 && d.children.count == 0 && !d.open
		t.require(unused, "inode %d does not exist, but has names, entries, xattrs or handles", d.number)
		return
	}
	t.Inodes++
	t.judgePlaces(d)
	t.judgeXattrs(d)
	t.judgeMember(d)
	t.judgeAnchor(d)
	t.noteDefault(d)
	if d.isDirectory() {
		t.judgeDirectory(d)
		return
	}
	t.require(d.children.count == 0 && d.subdirectories == 0 && d.pins == 0 && !d.isVault, "inode %d has entries or a directory's parts, but is no directory", d.number)
	t.require(d.Type != meta.TypeSymlink || d.Size == uint64(len(d.Text)), "symlink %d has a target of %d bytes, but a size of %d", d.number, len(d.Text), d.Size)
}

func (t *tree) judgeFeed(d *dossier) {
	e := d.events
	t.require(d.feeds <= 1, "%d feeds have the number %d", d.feeds, d.number)
	whole := e.count == d.next-d.first && (e.count == 0 || e.first == d.first && e.last == d.next-1)
	t.require(whole, "feed %d holds %d events, which are not those from %d up to %d", d.number, e.count, d.first, d.next)
}

// judgePlaces holds an inode to the table "Where a node is".
func (t *tree) judgePlaces(d *dossier) {
	var places []meta.Place
	var belongs bool
	switch d.table {
	case directoryTable:
		belongs = d.isDirectory()
		if d.at != (meta.Place{}) {
			places = []meta.Place{d.at}
		}
	case entryTable:
		belongs = !d.isDirectory()
		places = []meta.Place{d.at}
	case sharedTable:
		belongs = !d.isDirectory()
		places = d.stubs
	case orphanTable:
		belongs = !d.member && !d.isVault && d.children.count == 0
		t.require(d.open, "inode %d is an orphan, but is not open", d.number)
	}
	if d.prefix != 0 {
		belongs = belongs && d.table == entryTable && d.Type == meta.TypeFile && d.prefix < uint64(len(d.at.Name))
	}
	if d.prefix != 0 && belongs {
		places[0].Name = d.at.Name[:d.prefix] + "/"
	}
	belongs = belongs && (d.links != 0) == (d.table == sharedTable) && (d.account != 0) == (d.table == orphanTable)
	t.require(belongs, "inode %d does not belong in the table %c", d.number, d.table)
	t.require(d.links == uint64(len(d.stubs)), "inode %d has %d stubs, but says %d links", d.number, len(d.stubs), d.links)
	t.require(slices.Equal(places, d.backlinks), "inode %d has %d places, and %d backlinks or parent records that do not match them", d.number, len(places), len(d.backlinks))
}

func (t *tree) judgeXattrs(d *dossier) {
	var total uint64
	small := d.smallNames()
	for _, x := range d.lengths {
		total += uint64(len(x.name)) + x.length
		fit := x.name != "" && len(x.name) <= meta.MaxName && x.length <= meta.MaxXattrValue && !slices.Contains(small, x.name)
		t.require(fit, "inode %d has the unfit large xattr %.300q", d.number, x.name)
	}
	t.require(slices.Equal(d.lengths, d.values), "inode %d has large xattrs that do not match their values", d.number)
	t.require(d.largeCount == uint64(len(d.lengths)) && d.largeBytes == total,
		"inode %d has %d large xattrs of %d bytes, but says %d of %d", d.number, len(d.lengths), total, d.largeCount, d.largeBytes)
}

func (t *tree) judgeMember(d *dossier) {
	if !d.member {
		return
	}
	t.require(d.number != meta.Root && !d.isVault && d.links == 0 && !d.hasDefault(), "inode %d is in a vault, but is the root or a vault, is shared, or has a default", d.number)
	t.require(d.state == fixedState || !d.hasRetention() && len(d.Holds) == 0, "inode %d is in a vault and locked, but is not fixed", d.number)
	t.require(d.sinceMillis <= t.LeaseMillis, "inode %d entered its vault at lease time %d, but that is only %d", d.number, d.sinceMillis, t.LeaseMillis)
}

func (t *tree) judgeAnchor(d *dossier) {
	a := d.anchor
	t.require(a == anchor{} || !d.member, "inode %d is in a vault, but has an anchor", d.number)
	t.require(d.isDirectory() || a.governanceSecond == 0 && a.complianceSecond == 0, "inode %d is anchored, but is no directory", d.number)
	t.require(a.draft == 0 || d.Type == meta.TypeFile && d.RetainMode != 0 && d.DefaultMode != 0, "inode %d is a draft, but is no regular file with a retention and a default", d.number)
	if a.pinned == (pinned{}) {
		return
	}
	var parents []uint64
	for _, p := range d.backlinks {
		parents = append(parents, p.Directory)
	}
	for _, end := range slices.Compact([]uint64{a.pinned.first, a.pinned.last}) {
		t.require(len(d.Holds) > 0 && slices.Contains(parents, end), "inode %d pins directory %d, but has no hold or no place there", d.number, end)
	}
	for _, parent := range slices.Compact(parents) {
		if a.pinned.has(parent) {
			t.pins.addPin(parent)
		}
	}
}

func (t *tree) noteDefault(d *dossier) {
	at := d.at
	if len(d.stubs) > 0 {
		at = d.stubs[0]
	}
	switch {
	case d.DefaultMode == 0 || d.table == orphanTable:
	case d.isDirectory():
		t.Defaults.Directories.add(d.number)
	case d.anchor.draft == 0:
		t.Defaults.Files.addFile(d.number, at)
	}
}

func (t *tree) judgeDirectory(d *dossier) {
	t.Directories++
	c := d.children
	t.require(d.Size == c.count, "directory %d has %d entries, but a size of %d", d.number, c.count, d.Size)
	t.require(d.subdirectories == c.subdirectories, "directory %d has %d subdirectories, but says %d", d.number, c.subdirectories, d.subdirectories)
	t.pins.addDirectory(d.number, d.pins, c.pins)
	t.require(c.members == c.count*oneIf(d.isVault || d.member), "directory %d has %d entries, of which %d say that they are in a vault", d.number, c.count, c.members)
	t.require(c.fixed == 0 || d.isVault || d.state == fixedState, "directory %d is not fixed, but has entries that are", d.number)
	switch {
	case d.number == meta.Root:
		t.hasRoot = true
		t.require(d.table == directoryTable && d.at == meta.Place{} && !d.isVault, "the root is inside a directory, or is a vault")
	case d.table == directoryTable:
		t.keep(t.ancestry.add(d.number, d.at.Directory))
		t.keep(t.atlas.add(d.number, d.at))
	}
}
