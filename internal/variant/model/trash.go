package model

import (
	"cmp"

	"ledgerline/meta"
)

// trashed is the value of a trash record (§20).
type trashed struct {
	kind    meta.TrashKind
	account uint64
	uid     uint32
	time    int64
	caller  string
	node    node
}

func trashKey(deadline, directory uint64, name string, version uint64) string {
	return string(encoder(key(trashTable, deadline, directory)).rest(name).byte(0).be64(version))
}

func decodeTrashed(d decoder) trashed {
	return trashed{meta.TrashKind(d.byte()), d.uint(), d.id(), d.int(), d.bytes(), decodeNode(d.rest())}
}

func (t trashed) encode() encoder {
	e := encoder{}.byte(byte(t.kind)).uint(t.account).id(t.uid).int(t.time).bytes(t.caller)
	return append(e, t.node.encode()...)
}

func (t trashed) footprint() int64 {
	if t.kind == meta.Destroyed {
		return t.node.footprint()
	}
	if t.node.kind == meta.TypeSymlink {
		return meta.RoomUnit + int64(t.node.size)
	}
	return meta.RoomUnit
}

func (t trashed) contents() int64 {
	if t.node.locator != "" && (t.kind == meta.Destroyed || t.kind == meta.Overwritten) {
		return int64(t.node.size)
	}
	return 0
}

func (s *state) span() uint64 { return cmp.Or(uint64(s.gauge(meta.GaugeSpan, 0)), meta.SpanMillis) }

func (s *state) longDeadline() uint64 {
	return (s.leaseTime/s.span() + 1 + meta.PeriodSpans) * s.span()
}

// discard puts the record of an inode as it is, at its place or as an orphan.
func (r *request) discard(kind meta.TrashKind, i *inode) {
	t := trashed{kind, r.accountOfInode(i), r.Caller.UID, r.now, r.Caller.Name, i.node}
	if i.isOrphan() && kind == meta.Destroyed {
		t.uid = i.uid
		t.caller = ""
	}
	r.put(trashKey(r.longDeadline(), i.parent(), i.name, i.version), t.encode())
	r.countTrashed(t, +1)
}

func (s *state) countTrashed(t trashed, sign int64) {
	s.raiseGauge(meta.GaugeUsed, uint64(t.uid), sign*t.footprint())
	s.raiseGauge(meta.GaugeTrashBytes, t.account, sign*t.contents())
	s.raiseGauge(meta.GaugeTrashBytes, 0, sign*t.contents())
	s.raiseGauge(meta.GaugeRecords, 0, sign)
}

// discardEntry puts the record of an entry that is being removed.
func (r *request) discardEntry(i *inode) {
	if i.links > 1 || r.isOpen(i.number) {
		r.discard(meta.Unlinked, i)
	} else {
		r.discard(meta.Destroyed, i)
	}
}

// discardContents puts a record if giving the subject a new node overwrites it.
func (r *request) discardContents(subject *inode, n *node) {
	hadNone := subject.digest == meta.Digest{} && subject.locator == ""
	areSame := n.size == subject.size && n.digest == subject.digest && n.locator == subject.locator
	isMaker := r.accessByHandle(subject)&maker != 0 || r.owns(subject) && r.flag(meta.Created)
	isNew := subject.overwritten == 0 && isMaker
	if hadNone && isNew || areSame {
		return
	}
	r.needRoom(r.Caller.UID, r.accountOfInode(subject))
	n.overwritten = r.longDeadline()
	r.discard(meta.Overwritten, subject)
}

// drop returns how many large xattrs went with the record.
func (s *state) drop(k string) int {
	t := decodeTrashed(decoder(s.need(k)))
	s.delete(k)
	s.countTrashed(t, -1)
	if t.kind != meta.Destroyed {
		return 0
	}
	return s.deleteLargeXattrs(t.node.number)
}

func (s *state) deleteLargeXattrs(inode uint64) int {
	keys := s.keys(key(xattrTable, inode), all)
	for _, k := range keys {
		s.deleteLargeXattr(inode, nameIn(k, 1))
	}
	return len(keys)
}

// dropLapsed reports whether it spent PurgeWork or more.
func (s *state) dropLapsed() (isBehind bool) {
	allowed := meta.PurgeWork + 2*s.recordsSinceSweep()
	spent := 0
	for spent < allowed {
		first := s.keys(key(trashTable), 1)
		if len(first) == 0 || numberIn(first[0], 0)+meta.PeriodSpans*s.span() > s.leaseTime {
			break
		}
		spent += 1 + s.drop(first[0])
		s.raiseGauge(meta.GaugeLapsed, 0, +1)
	}
	s.putGauge(meta.GaugeSwept, 0, s.gauge(meta.GaugeRecords, 0))
	return spent >= meta.PurgeWork
}

// recordsSinceSweep is the d of §13.
func (s *state) recordsSinceSweep() int {
	rise := s.gauge(meta.GaugeRecords, 0) - s.gauge(meta.GaugeSwept, 0)
	return int(min(max(rise, 0), meta.PurgeFollows))
}

func (r *request) trashPosition() string { return trashKey(r.Cursor, r.HintAt, r.HintName, r.Start) }

func (r *request) dropTrash() meta.Code {
	if !r.has(r.trashPosition()) {
		return meta.NotFound
	}
	r.recordEvent(auditEvent{kind: meta.EventOrdered, inode: decodeTrashed(decoder(r.need(r.trashPosition()))).node.number})
	r.destroyedXattrs = uint64(r.drop(r.trashPosition()))
	return meta.OK
}

func (r *request) readTrash() meta.Code {
	if !r.Caller.Admin {
		return meta.NotPermitted
	}
	deadlines := map[uint64]bool{}
	given := 0
	for k, value := range ascend(r.records, key(trashTable), r.trashPosition()) {
		deadlines[numberIn(k, 0)] = true
		matches := r.At == 0 || r.At == numberIn(k, 1) && (r.Name == "" || r.Name == nameIn(k[:len(k)-9], 2))
		switch {
		case len(deadlines) > meta.TrashDeadlines:
			r.reply = r.section(moreTag).byte(cursorTag).uint(numberIn(k, 0))
			return meta.OK
		case !matches:
		case r.isFull(given):
			r.reply = r.section(moreTag)
			return meta.OK
		default:
			r.reply = r.section(trashTag).bytes(k).bytes(value)
			given++
		}
	}
	return meta.OK
}

func (r *request) readTrashXattr() meta.Code {
	k, found := r.keyAfter(key(valueTable, r.At), key(valueTable, r.At)+r.Name)
	switch {
	case !r.Caller.Admin:
		return meta.NotPermitted
	case !found:
		return meta.NoAttribute
	}
	r.reply = r.section(nameTag).bytes(nameIn(k, 1)).byte(valueTag).bytes(r.need(k))
	return meta.OK
}

// checkTrash holds the gauges to the records. What a user has used is left
// to the cases, since it says nothing of the inodes that version 5 made.
func (a *audit) checkTrash() {
	bytes := map[uint64]int64{}
	var records int64
	for k, value := range a.scan(key(gaugeTable)) {
		a.expect(k)
		a.require(value != "\x00", "the gauge %q is 0", k)
		if numberIn(k, 0) == meta.GaugeTrashBytes {
			bytes[numberIn(k, 1)] = 0
		}
	}
	for k, value := range a.scan(key(trashTable)) {
		a.expect(k)
		t := decodeTrashed(decoder(value))
		records++
		bytes[0] += t.contents()
		bytes[t.account] += t.contents()
		if t.kind == meta.Destroyed {
			a.require(a.inodes[t.node.number] == nil, "the inode of %q is not gone", k)
			a.checkLargeXattrs(&t.node)
		}
	}
	a.require(a.gauge(meta.GaugeRecords, 0) == records, "the trash miscounts its %d records", records)
	for account, sum := range bytes {
		a.require(a.gauge(meta.GaugeTrashBytes, account) == sum, "the trash of account %d miscounts its %d bytes", account, sum)
	}
}
