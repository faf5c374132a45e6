package rules

import (
	"bytes"
	"cmp"
	"math"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/meta"
)

// The trash (§20). Its scans are the second of the two, since dropping a record takes the first for large xattrs.

func (r *request) trashSpan() uint64 {
	return cmp.Or(uint64(r.gauge(meta.GaugeSpan, 0)), meta.SpanMillis)
}

func (r *request) trashDeadline() uint64 {
	span := r.trashSpan()
	return (r.leaseTime/span + 1 + meta.PeriodSpans) * span
}

func (r *request) trashKey(deadline uint64, at place, version uint64) []byte {
	r.longKey(field.Trash, deadline, at.parent, at.name)
	r.keyBuffer.Byte(0)
	r.keyBuffer.Be64(version)
	return r.keyBuffer
}

func (r *request) trashPosition() []byte {
	return r.trashKey(r.call.Cursor, place{r.call.HintAt, r.call.HintName}, r.call.Start)
}

func deadlineOf(key field.Reader) uint64 {
	key.Byte()
	return key.Be64()
}

// trashed is what the gauges need of a record, beside its node.
type trashed struct {
	kind    meta.TrashKind
	account uint64
	uid     uint32
}

func decodeTrashed(value field.Reader, into *node) trashed {
	t := trashed{meta.TrashKind(value.Byte()), value.Uint(), uint32(value.Uint())}
	value.Int()   // time
	value.Bytes() // caller's name
	into.decode(value)
	return t
}

// countTrashed moves the gauges for a record that is put, or with a sign of -1 dropped.
func (r *request) countTrashed(t trashed, n *node, sign int64) {
	taken := footprint{t.uid, meta.RoomUnit}
	if t.kind == meta.Destroyed {
		taken.bytes = n.footprint().bytes
	} else if n.kind == meta.TypeSymlink {
		taken.bytes += n.size
	}
	r.occupy(taken, sign)
	r.moveGauge(meta.GaugeRecords, 0, sign)
	if len(n.locator) > 0 && (t.kind == meta.Destroyed || t.kind == meta.Overwritten) {
		r.moveGauge(meta.GaugeTrashBytes, t.account, sign*int64(n.size))
		r.moveGauge(meta.GaugeTrashBytes, 0, sign*int64(n.size))
	}
}

// putTrashed is given a node both ways, as its callers have it.
func (r *request) putTrashed(t trashed, caller string, at place, n *node, encoded []byte) {
	w := &r.scratch
	*w = append((*w)[:0], byte(t.kind))
	w.Uint(t.account)
	w.Uint(uint64(t.uid))
	w.Int(r.now)
	w.String(caller)
	w.Raw(encoded)
	key := r.trashKey(r.trashDeadline(), at, n.version)
	r.changes.Write(key, nil, *w)
	if string(key) < r.trashFrom {
		r.trashFrom = string(key)
	}
	r.countTrashed(t, n, +1)
}

// trash keeps an inode as the write found it, which was as old.
func (r *request) trash(kind meta.TrashKind, f *found, old *node) {
	caller := &r.call.Caller
	r.putTrashed(trashed{kind, r.accountOf(f), caller.UID}, caller.Name, f.place, old, f.stored)
}

// trashEntry precedes all other effects of a removal.
func (r *request) trashEntry(f *found) {
	kind := meta.Unlinked
	if r.draft.doomed == f {
		kind = meta.Destroyed
	}
	r.trash(kind, f, &f.node)
}

func (r *request) trashOrphan(f *found) {
	from := len(r.arena)
	f.encode(&r.arena)
	r.putTrashed(trashed{meta.Destroyed, f.account, f.uid}, "", place{}, &f.node, r.arena[from:])
}

// draftOverwrite is for a write that overwrites its subject.
func draftOverwrite(r *request) {
	r.draft.need = need{r.call.Caller.UID, &r.subject}
	r.draft.overwrites = true
	r.subject.overwritten = r.trashDeadline()
}

func trashOverwritten(r *request) {
	if r.draft.overwrites {
		r.spare.decode(r.subject.stored)
		r.trash(meta.Overwritten, &r.subject, &r.spare.node)
	}
}

// theTrashed looks for the record at the position. Its node becomes the subject's.
func theTrashed(r *request) {
	value := r.get(r.trashPosition())
	if value != nil {
		r.trashed = decodeTrashed(value, &r.subject.node)
	}
}

func isTrashed(r *request, _ *found) bool    { return r.trashed.kind != 0 }
func wasDestroyed(r *request, _ *found) bool { return r.trashed.kind == meta.Destroyed }

func doomSubject(r *request) { r.draft.doomed = &r.subject }
func dropTrashed(r *request) { r.drop(r.trashPosition()) }

// drop takes the key of the record that has been found.
func (r *request) drop(key []byte) {
	r.changes.Write(key, present, nil)
	r.countTrashed(r.trashed, &r.subject.node, -1)
	if wasDestroyed(r, nil) {
		r.deleteLargeXattrs(&r.subject)
	}
}

// The values of trashFrom when nothing is known, and when there is no record that could ever lapse.
const (
	startOfTrash = string(field.Trash) + "\x00\x00\x00\x00\x00\x00\x00\x00"
	endOfTrash   = string(field.Trash) + "\xff\xff\xff\xff\xff\xff\xff\xff"
)

func (r *request) hasLapsed(key []byte) bool {
	period := meta.PeriodSpans * r.trashSpan()
	return period <= r.leaseTime && deadlineOf(key) <= r.leaseTime-period
}

// trashBudget is what a purge may spend if the trash has grown by so many records since the one before.
func trashBudget(growth int64) int {
	return meta.PurgeWork + 2*int(min(max(growth, 0), meta.PurgeFollows))
}

// findLapsed finds each record that one purge drops, and moves trashFrom past them. It returns their cost.
func (r *request) findLapsed(budget int, visit func(key []byte)) (spent int) {
	from := []byte(r.trashFrom)
	if !r.hasLapsed(from) {
		return 0
	}
	s := r.scanFrom(1, from, false, budget)
	for ; s.key != nil && spent < budget && r.hasLapsed(s.key); s.advance() {
		r.trashed = decodeTrashed(s.value, &r.subject.node)
		spent += 1 + int(bit(r.subject.largeXattrs, wasDestroyed(r, nil)))
		visit(s.key)
	}
	r.trashFrom = cmp.Or(string(s.key), endOfTrash)
	return spent
}

func purgeTrash(r *request) {
	growth := r.gauge(meta.GaugeRecords, 0) - r.gauge(meta.GaugeSwept, 0)
	spent := r.findLapsed(trashBudget(growth), func(key []byte) {
		r.drop(key)
		r.moveGauge(meta.GaugeLapsed, 0, +1)
	})
	r.trashWaits = spent >= meta.PurgeWork
	r.setGauge(meta.GaugeSwept, 0, r.gauge(meta.GaugeRecords, 0))
}

var fetchTrashedXattrs = only(wasDestroyed, func(r *request) {
	for range r.largeXattrsOf(&r.subject) {
	}
})

func trashSections(r *request) {
	s := r.scanFrom(1, r.trashPosition(), false, 1)
	shown := 0
	for deadlines := 0; s.key != nil; deadlines++ {
		deadline := deadlineOf(s.key)
		if deadlines == meta.TrashDeadlines {
			moreSection(r)
			r.section(cursorTag, deadline)
			return
		}
		matching := r.trashPrefix(deadline)
		if bytes.Compare(s.key, matching) < 0 {
			r.scanFrom(1, matching, false, 1)
		}
		for ; bytes.HasPrefix(s.key, matching); s.advance() {
			if r.isFull(shown) {
				moreSection(r)
				return
			}
			shown++
			r.section(trashTag).Bytes(s.key)
			r.out.Bytes(s.value)
		}
		if deadline == math.MaxUint64 {
			return
		}
		if s.key != nil && deadlineOf(s.key) == deadline {
			r.scanFrom(1, r.key(field.Trash, deadline+1, ""), false, 1)
		}
	}
}

// trashPrefix returns what the keys of a deadline's matching records begin with.
func (r *request) trashPrefix(deadline uint64) []byte {
	switch {
	case r.call.At == 0:
		return r.key(field.Trash, deadline, "")
	case r.call.Name == "":
		return r.longKey(field.Trash, deadline, r.call.At, "")
	}
	return append(r.longKey(field.Trash, deadline, r.call.At, r.call.Name), 0)
}

// theNextLargeValue leaves the first scan at the one of inode At that follows Name.
func theNextLargeValue(r *request) {
	r.scanFrom(0, r.key(field.LargeValues, r.call.At, r.call.Name), true, 1)
}

func hasNextLargeValue(r *request, _ *found) bool { return r.scans[0].key != nil }

func nextLargeValueSections(r *request) {
	r.section(nameTag).Bytes(r.scans[0].tail())
	r.section(valueTag).Bytes(r.scans[0].value)
}
