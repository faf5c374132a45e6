package backup

import (
	"bytes"
	"context"
	"math"
	"strings"

	"ledgerline/internal/core/backup/format"
	"ledgerline/internal/core/record"
	"ledgerline/internal/tools/backup/spill"
	"ledgerline/meta"
)

// maxBase is the greatest base with which a store can be loaded.
const maxBase = 1 << 60

// A fact is what one record says about a number: an inode's, a session's or a feed's. Its key is
// the number, one of these kinds, and a serial. So sorting brings a number's facts together,
// in this order, and those of one kind in the order of their records.
const (
	nodeFact      = iota // the key and the value of its node
	destroyedFact        // a trash record says that it is gone: its last node
	stubFact             // a stub names it: the place
	backlinkFact         // it has a backlink or a parent record: the table and the place
	childrenFact         // it has entries: a count of children
	lengthFact           // it has an x record: the length and the name
	valueFact            // it has a y record: the same
	handleFact           // it is open: the access and the place
	watchFact            // it has a watch record
	accountFact          // it has an account record
	jobFact              // it has a job
	sessionFact          // it is a session
	belongingFact        // a handle has it as its session
	feedFact             // it is a feed, which may have ended: first and next
	eventsFact           // it has events: how many, the first and the last
)

// tree checks a cell's records against spec/SPEC.md §16. It takes them in order,
// files the facts in them by number, and then judges one number at a time.
type tree struct {
	pages pages
	Report
	job Job
	// live allows sessions that have not ended, which a backup never holds.
	live      bool
	facts     *spill.Sorter
	factCount uint64
	ancestry  *ancestry
	atlas     *atlas
	pins      *pinCheck
	// slots has those of the feeds so far, and 0 if one has none.
	slots map[uint64]bool
	// places has a key for each entry, which ends with its table, so that two at one place come together.
	places *spill.Sorter
	// children and events count the records that have just come for one directory or feed.
	children children
	events   events
	// failure is the first error of the scratch disk.
	failure error

	// base is 0 unless there are sound globals.
	base                    uint64
	hasRoot, hasRootAccount bool
}

// children sums up a directory's entries.
type children struct {
	directory                                   uint64
	count, subdirectories, pins, members, fixed uint64
}

type events struct{ feed, count, first, last uint64 }

func (j Job) newTree(cell format.Cell) *tree {
	report := Report{Cell: cell.Name, Checkpoint: cell.Checkpoint, LeaseMillis: cell.LeaseMillis}
	return &tree{
		Report: report, job: j, facts: j.Scratch.Sorter(), places: j.Scratch.Sorter(), slots: map[uint64]bool{},
		ancestry: newAncestry(j.Scratch), atlas: &atlas{scratch: j.Scratch}, pins: newPinCheck(j.Scratch),
	}
}

func (t *tree) close() {
	t.facts.Close()
	t.places.Close()
	t.ancestry.close()
	t.atlas.close()
	t.pins.close()
}

func (t *tree) keep(err error) {
	if t.failure == nil {
		t.failure = err
	}
}

func (t *tree) note(number uint64, kind byte, fact encoder) {
	t.factCount++
	t.keep(t.facts.Put(numberedKey(0, number).byte(kind).be64(t.factCount), fact))
}

// add takes the next record.
func (t *tree) add(key, value []byte) error {
	t.Records++
	k := &decoder{left: key}
	v := &decoder{left: value}
	sound := t.file(k.byte(), k, v)
	if !sound || !k.done() || !v.done() {
		t.problem("the record %.300q is malformed, or does not belong", key)
	}
	return t.failure
}

// file reads the rest of a record's key and all of its value, and notes their facts.
func (t *tree) file(table byte, key, value *decoder) (sound bool) {
	switch table {
	case globalsTable:
		return t.fileGlobals(value)
	case directoryTable, entryTable:
		return t.fileEntry(table, key.place(), value)
	case sharedTable, orphanTable:
		number := key.be64()
		n, sound := t.fileNode(table, meta.Place{}, value)
		return sound && n.Inode == number
	case backlinkTable:
		t.note(key.be64(), backlinkFact, encoder{table}.place(key.place()))
	case parentTable:
		t.note(key.be64(), backlinkFact, encoder{table}.be64(value.uint()).rest(value.rest()))
	case xattrTable:
		t.note(key.be64(), lengthFact, encoder{}.uint(value.uint()).rest(key.rest()))
	case valueTable:
		t.note(key.be64(), valueFact, encoder{}.uint(uint64(len(value.rest()))).rest(key.rest()))
	case accountTable:
		t.note(key.be64(), accountFact, nil)
		skipNumbers(value, 4)
	case gaugeTable:
		return isSoundGauge(key.be64(), key.be64(), value.int())
	case trashTable:
		return t.fileTrashed(key, value)
	case sharesTable:
		return key.rest() != "" && value.uint() >= 2
	case sessionTable:
		return t.fileSession(key.be64(), value)
	case handleTable:
		t.note(key.be64(), belongingFact, nil)
		t.note(value.uint(), handleFact, encoder{value.byte()}.be64(value.uint()).rest(value.rest()))
		return key.be64() != 0
	case watchTable:
		return t.fileWatch(key.be64(), key.byte(), value)
	case endedFeedTable:
		first := value.uint()
		next := value.uint()
		value.rest()
		t.note(key.be64(), feedFact, encoder{}.uint(first, next))
		return first < next
	case eventTable:
		t.countEvent(key.be64(), key.be64())
		skipEventBody(value)
		value.uint()
		value.rest()
	case pageTable:
		return t.filePage(key.be64(), value)
	case auditTable:
		return t.fileAuditLog(value)
	case jobTable:
		t.note(key.be64(), jobFact, nil)
		return skipJob(value)
	default:
		return false
	}
	return true
}

func skipNumbers(value *decoder, count int) {
	for range count {
		value.uint()
	}
}

func skipEventBody(value *decoder) {
	value.byte()
	value.int()
	value.bytes()
	skipNumbers(value, 2)
	value.byte()
	skipNumbers(value, 3)
	value.bytes()
}

func skipJob(value *decoder) (sound bool) {
	again := value.byte()
	for range 2 {
		value.uint()
		value.bytes()
	}
	skipEventBody(value)
	return again <= 1
}

func (t *tree) fileGlobals(value *decoder) (sound bool) {
	base := value.uint()
	skipNumbers(value, 6)
	leap := base
	if len(value.left) > 0 {
		leap = value.uint()
	}
	if value.done() && base <= maxBase && leap != 0 && leap <= base {
		t.base = base
	}
	return t.base != 0
}

func fitName(name string) bool {
	return name != "" && name != "." && name != ".." && len(name) <= meta.MaxName && !strings.ContainsAny(name, "/\x00")
}

func (t *tree) fileEntry(table byte, at meta.Place, value *decoder) (sound bool) {
	if at == (meta.Place{}) {
		n, sound := t.fileNode(table, at, value)
		return sound && table == directoryTable && n.Inode == meta.Root
	}
	var n node
	if table == entryTable && isStub(value.left) {
		value.byte()
		t.note(value.uint(), stubFact, encoder{}.place(at))
		sound = true
	} else {
		n, sound = t.fileNode(table, at, value)
	}
	t.countChild(at.Directory, &n)
	t.keep(t.places.Put(encoder{}.be64(at.Directory).bytes(at.Name).byte(table), nil))
	return sound && fitName(at.Name)
}

func (t *tree) fileNode(table byte, at meta.Place, value *decoder) (n node, sound bool) {
	encoded := value.take(uint64(len(value.left)))
	n = decodeNode(encoded)
	if !bytes.Equal(n.encode(), encoded) || !n.inRange() {
		return n, false
	}
	t.note(n.Inode, nodeFact, append(encoder{table}.be64(at.Directory).bytes(at.Name), encoded...))
	return n, true
}

func (t *tree) fileSession(number uint64, value *decoder) (sound bool) {
	t.note(number, sessionFact, nil)
	value.bytes()
	ttl := value.uint()
	deadline := value.uint()
	value.uint()
	return ttl == 0 && deadline == 0 || t.live && deadline != 0
}

func (t *tree) fileWatch(directory uint64, class byte, value *decoder) (sound bool) {
	w := value.watch()
	first, next := w.first, w.next
	t.note(directory, watchFact, nil)
	t.note(w.feed, feedFact, encoder{}.uint(first, next))
	fits := class == 0 && w.uid == 0 && next-first <= meta.SuperuserEvents || class == 1 && w.uid != 0 && next-first <= meta.OwnerEvents
	// The globals come before the watches. A later feed begins at four times its number.
	return t.fileSlot(value, next) && fits && first <= next && next <= 4*t.base
}

// fileSlot takes the end of a watch record, which is empty in all those of rules 5 and in no other.
func (t *tree) fileSlot(value *decoder, next uint64) (sound bool) {
	if len(value.left) == 0 {
		t.slots[0] = true
		return len(t.slots) == 1
	}
	slot := value.uint()
	formerGap := value.uint()
	value.uint()
	gap := value.uint()
	value.uint()
	if slot == 0 || slot > math.MaxUint64/meta.SlotCursors || t.slots[slot] || t.slots[0] {
		return false
	}
	t.slots[slot] = true
	sound = formerGap <= gap && gap <= next
	// Rules 7 add older stretches, newest first.
	for later := formerGap; sound && len(value.left) > 0; {
		older := value.uint()
		value.uint()
		sound, later = older <= later, older
	}
	return sound
}

func (t *tree) countChild(directory uint64, child *node) {
	if t.children.directory != directory {
		t.fileChildren()
	}
	c := &t.children
	c.directory = directory
	c.count++
	c.subdirectories += oneIf(child.isDirectory())
	c.pins += child.pins + oneIf(child.isVault)
	c.members += oneIf(child.member)
	c.fixed += oneIf(child.state == fixedState)
}

func oneIf(holds bool) uint64 {
	if holds {
		return 1
	}
	return 0
}

func (t *tree) fileChildren() {
	c := t.children
	if c.count > 0 {
		t.note(c.directory, childrenFact, encoder{}.uint(c.count, c.subdirectories, c.pins, c.members, c.fixed))
	}
	t.children = children{}
}

func (t *tree) countEvent(feed, sequence uint64) {
	if t.events.feed != feed || t.events.count == 0 {
		t.fileEvents()
		t.events = events{feed: feed, first: sequence}
	}
	t.events.count++
	t.events.last = sequence
}

func (t *tree) fileEvents() {
	e := t.events
	if e.count > 0 {
		t.note(e.feed, eventsFact, encoder{}.uint(e.count, e.first, e.last))
	}
}

// check follows the last record.
func (t *tree) check(ctx context.Context) (Report, error) {
	t.fileChildren()
	t.fileEvents()
	t.keep(t.findTwins(ctx))
	t.keep(t.judgeNumbers(ctx))
	t.keep(t.ancestry.climb(ctx, t.noteDeep, func(directory, _ uint64) { t.problem("directory %d is in a cycle, or beneath one", directory) }))
	t.keep(t.pins.check(ctx, &t.Report))
	left := &t.Defaults
	t.keep(t.atlas.findPaths(ctx, t.Deep.Listed, t.Unwatched.Listed, left.Directories.Listed, left.Files.Listed))
	t.require(t.hasRoot, "the root is missing")
	t.require(t.hasRootAccount, "the root has no account")
	t.require(t.base != 0, "the globals are missing or malformed")
	return t.Report, t.failure
}

func (t *tree) noteDeep(directory, ancestor uint64) {
	t.Deep.add(directory)
	t.pins.addDeep(directory, ancestor)
}

// findTwins reports each place that has an entry in both tables.
func (t *tree) findTwins(ctx context.Context) error {
	defer t.places.Close()
	var last []byte
	return t.places.Each(func(entry record.Change) error {
		place := entry.Key[:len(entry.Key)-1]
		if bytes.Equal(place, last) {
			twin := &decoder{left: place}
			t.problem("directory %d has two entries called %.300q", twin.be64(), twin.bytes())
		}
		last = append(last[:0], place...)
		return ctx.Err()
	})
}

func (t *tree) judgeNumbers(ctx context.Context) error {
	meter := t.job.meter(t.Cell, "checking", t.factCount)
	var current *dossier
	err := t.facts.Each(func(fact record.Change) error {
		meter.count()
		number := keyNumber(fact.Key)
		if current == nil || number != current.number {
			t.judge(current)
			current = &dossier{number: number}
		}
		t.weigh(current, fact.Key[numberedKeyBytes], &decoder{left: fact.Value})
		return ctx.Err()
	})
	t.judge(current)
	return err
}
