package rules

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"

	"ledgerline/meta"
)

// This file has the trash (§20). Its records are in the tree, where the whole table is one group.

func (a *arena) trashKey(deadline, directory uint64, name string, version uint64) []byte {
	return a.claim(a.room().stem(trashTable, deadline).be64(directory).rest(name).byte(0).be64(version))
}

func deadlineOf(trashKey []byte) uint64 { return binary.BigEndian.Uint64(trashKey[1:]) }

func (t *task) trashPosition() []byte { return t.trashKey(t.Cursor, t.HintAt, t.HintName, t.Start) }

func (t *task) span() uint64 { return cmp.Or(uint64(t.gauge(meta.GaugeSpan, 0)), meta.SpanMillis) }

// longDeadline returns the end of a whole period of spans from now.
func (t *task) longDeadline() uint64 {
	span := t.span()
	return (t.leaseTime/span + 1 + meta.PeriodSpans) * span
}

// discard puts the record of an inode that the write has not changed yet.
func (t *task) discard(kind meta.TrashKind, i *inode) {
	uid, caller := t.Caller.UID, t.Caller.Name
	if kind == meta.Destroyed && i.isOrphan() {
		uid, caller = i.uid, ""
	}
	account := t.accountOfInode(i)
	key := t.trashKey(t.longDeadline(), i.directory, i.name, i.version)
	t.set(key, nil, t.claim(t.room().byte(byte(kind)).uint(account).id(uid).int(t.now).string(caller).raw(i.record)))
	t.countTrash(kind, account, uid, &i.node, +1)
}

// discardContents is for an overwrite. The caller saves the inode.
func (t *task) discardContents(before, after *inode) {
	after.overwritten = t.longDeadline()
	t.discard(meta.Overwritten, before)
}

// overwrites says that a change of the write's subject leaves a record.
func (t *task) overwrites(before, after *node) bool {
	isSame := after.size == before.size && bytes.Equal(after.digest, before.digest) && bytes.Equal(after.locator, before.locator)
	return !isSame && !t.isNewToCaller(before)
}

// isNewToCaller says that the subject is a file which the caller has just made, and has yet to fill.
func (t *task) isNewToCaller(n *node) bool {
	return !n.hasContents() && n.overwritten == 0 && (t.cameByHandle(fromCreate) || t.isCreator(n))
}

// destroy has the effects of an inode's end, but for deleting its node.
func (t *task) destroy(i *inode) {
	t.useRoom(i.uid, -i.roomTaken())
	t.discard(meta.Destroyed, i)
}

// countTrash adds a record to the gauges, or with the sign -1 takes it out.
func (t *task) countTrash(kind meta.TrashKind, account uint64, uid uint32, n *node, sign int64) {
	taken := int64(meta.RoomUnit)
	if kind == meta.Destroyed {
		taken = n.roomTaken()
	} else if n.kind == meta.TypeSymlink {
		taken += int64(n.size)
	}
	t.useRoom(uid, sign*taken)
	t.raiseGauge(meta.GaugeRecords, 0, sign)
	if len(n.locator) > 0 && (kind == meta.Destroyed || kind == meta.Overwritten) {
		t.raiseGauge(meta.GaugeTrashBytes, account, sign*int64(n.size))
		t.raiseGauge(meta.GaugeTrashBytes, 0, sign*int64(n.size))
	}
}

// A trashed is what dropping a record needs of its value.
type trashed struct {
	kind    meta.TrashKind
	account uint64
	uid     uint32
	inode   inode
}

func decodeTrashed(value []byte) (r trashed) {
	d := decoder{value}
	r.kind = meta.TrashKind(d.byte())
	r.account = d.uint()
	r.uid = d.id()
	d.int()   // time
	d.bytes() // caller's name
	r.inode.decode(d.rest)
	return r
}

// keptXattrs counts the large xattrs that go with the record.
func (r *trashed) keptXattrs() int { return int(bit(r.inode.largeCount, r.kind == meta.Destroyed)) }

// drop keeps the key.
func (t *task) drop(key []byte, r *trashed) {
	t.set(key, unread, nil)
	t.countTrash(r.kind, r.account, r.uid, &r.inode.node, -1)
	if r.keptXattrs() > 0 {
		t.deleteLargeXattrs(&r.inode)
	}
}

func (f footprint) onDrop(r *trashed) {
	if r.keptXattrs() > 0 {
		f.onLargeXattrs(&r.inode)
	}
}

// eachLapsed visits the records that a purge would drop, given a key that none is below, and the work that it may spend.
// It returns such a key for the rest.
func (t *task) eachLapsed(front []byte, allowed int, visit func(key []byte, r *trashed)) (rest []byte, spent int) {
	period := meta.PeriodSpans * t.span()
	hasLapsed := func(key []byte) bool { return t.leaseTime >= period && deadlineOf(key) <= t.leaseTime-period }
	if !hasLapsed(front) {
		return front, 0
	}
	if t.stage == applying {
		// The desk has the trash in no order. What this round has put there has not lapsed.
		t.machine.desk.latest()
	}
	for c := t.scan(front, allowed+1); !c.isDone(); c.advance() {
		key := t.claim(t.room().raw(c.key))
		if spent >= allowed || !hasLapsed(key) {
			return key, spent
		}
		r := decodeTrashed(c.value)
		visit(key, &r)
		spent += 1 + r.keptXattrs()
	}
	return t.key(trashTable, math.MaxUint64, ""), spent
}

// unswept counts the records that the trash has gained since the latest purge.
func (t *task) unswept() int64 {
	return min(max(t.gauge(meta.GaugeRecords, 0)-t.gauge(meta.GaugeSwept, 0), 0), meta.PurgeFollows)
}

func trashAllowance(unswept int64) int {
	return meta.PurgeWork + 2*int(min(unswept, meta.PurgeFollows))
}

func (t *task) purgeTrash() {
	m := t.machine
	rest, spent := t.eachLapsed(m.trashFront, trashAllowance(t.unswept()), func(key []byte, r *trashed) {
		t.drop(key, r)
		t.raiseGauge(meta.GaugeLapsed, 0, 1)
		t.ledger.payRises(&t.bill)
	})
	m.trashFront = rest
	m.isLapsing = spent >= meta.PurgeWork
	t.ledger.setGauge(gaugeKey{kind: meta.GaugeSwept}, t.gauge(meta.GaugeRecords, 0))
}

type dropTrash struct{}

func (op dropTrash) declare(f footprint) {
	f.slowTo(byItself)
	r, code := op.find(f.task)
	if code == meta.OK {
		f.onDrop(&r)
	}
}

func (dropTrash) find(t *task) (r trashed, code meta.Code) {
	if !t.isOperator() {
		return r, meta.NotPermitted
	}
	value := t.get(t.trashPosition())
	if value == nil {
		return r, meta.NotFound
	}
	r = decodeTrashed(value)
	if t.isLight() && r.keptXattrs() > meta.LightXattrs {
		return r, meta.NeedsHeavy
	}
	return r, meta.OK
}

func (op dropTrash) run(t *task) meta.Code {
	r, code := op.find(t)
	if code == meta.OK {
		t.drop(t.trashPosition(), &r)
		t.bill.order(r.inode.number)
	}
	return code
}

// rehearse declares a read by answering it.
func (f footprint) rehearse() {
	defer func() { f.reply = nil }()
	f.perform()
}

type listTrash struct{}

func (listTrash) declare(f footprint) { f.rehearse() }

func (op listTrash) run(t *task) meta.Code {
	if !t.Caller.Admin {
		return meta.NotPermitted
	}
	wanted := t.limit() + 1
	if t.At != 0 {
		// Most of a deadline's records are of other directories.
		wanted = min(wanted, 16)
	}
	page := t.newPager()
	var deadlines int
	var deadline uint64
	var prefix []byte
	for c := t.scan(t.trashPosition(), wanted); !c.isDone(); {
		if deadlines == 0 || deadlineOf(c.key) != deadline {
			deadlines++
			deadline = deadlineOf(c.key)
			prefix = op.prefix(t, deadline)
		}
		matches := t.At == 0 || bytes.HasPrefix(c.key, prefix) && (t.Name == "" || len(c.key) == len(prefix)+8)
		switch {
		case deadlines > meta.TrashDeadlines:
			t.reply = t.reply.byte(moreSection).byte(cursorSection).uint(deadline)
			return meta.OK
		case matches && page.isFull(t.reply):
			t.reply = t.reply.byte(moreSection)
			return meta.OK
		case matches:
			t.reply = t.reply.byte(trashSection).bytes(c.key).bytes(c.value)
			page.sections++
			c.advance()
		case bytes.Compare(c.key, prefix) < 0:
			c.skipTo(prefix, wanted)
		case deadline < math.MaxUint64:
			c.skipTo(t.key(trashTable, deadline+1, ""), wanted)
		default:
			return meta.OK
		}
	}
	return meta.OK
}

// prefix returns how the keys of one deadline begin if they match.
func (listTrash) prefix(t *task, deadline uint64) []byte {
	e := t.room().stem(trashTable, deadline).be64(t.At)
	if t.Name != "" {
		e = e.rest(t.Name).byte(0)
	}
	return t.claim(e)
}

type trashXattr struct{}

func (trashXattr) declare(f footprint) { f.rehearse() }

func (trashXattr) run(t *task) meta.Code {
	if !t.Caller.Admin {
		return meta.NotPermitted
	}
	c := t.scan(t.successor(t.key(valueTable, t.At, t.Name)), 1)
	if c.isDone() {
		return meta.NoAttribute
	}
	t.reply = t.reply.byte(nameSection).bytes(c.name).byte(valueSection).bytes(c.value)
	return meta.OK
}
