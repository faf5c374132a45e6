package rules

import (
	"cmp"
	"encoding/binary"
	"strings"

	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// trashed is the value of a trash record (§20).
type trashed struct {
	kind    meta.TrashKind
	account uint64
	uid     uint32
	time    int64
	name    string
	node    string
}

func readTrashed(value string) trashed {
	f := text.Fields(value)
	t := trashed{kind: meta.TrashKind(f.Byte()), account: f.Uint(), uid: uint32(f.Uint()), time: f.Int(), name: f.Text()}
	t.node = string(f)
	return t
}

func (t trashed) appendTo(dst []byte) []byte {
	dst = text.AppendInt(appendUints(append(dst, byte(t.kind)), t.account, uint64(t.uid)), t.time)
	return append(text.AppendString(dst, t.name), t.node...)
}

// remains returns the record's node, which counts large xattrs only if they go when the record is dropped.
func (t trashed) remains() (n node) {
	n.read(t.node)
	n.largeXattrs = bit(n.largeXattrs, t.kind == meta.Destroyed)
	return n
}

// trashKeyTail is the length of what follows the name in a trash key.
const trashKeyTail = 1 + 8

func (s *scribe) trashKey(deadline uint64, p place, version uint64) string {
	key := binary.BigEndian.AppendUint64(append(s.Begin(), trash), deadline)
	key = append(binary.BigEndian.AppendUint64(key, p.directory), p.name...)
	return s.End(binary.BigEndian.AppendUint64(append(key, 0), version))
}

func (s *scribe) trashPosition(c *meta.Call) string {
	return s.trashKey(c.Cursor, place{c.HintAt, c.HintName}, c.Start)
}

// span is the step of deadlines, in milliseconds.
type span uint64

func spanOf(gauge int64) span { return span(cmp.Or(gauge, meta.SpanMillis)) }

func (w *writer) span() span { return spanOf(w.tally(meta.GaugeSpan, 0).figure) }

// deadline is the long deadline, which every new record has.
func (s span) deadline(leaseTime uint64) uint64 {
	return (leaseTime/uint64(s) + 1 + meta.PeriodSpans) * uint64(s)
}

// lapsedBelow returns the key below which trash records have lapsed.
func (s *scribe) lapsedBelow(step span, leaseTime uint64) string {
	period := meta.PeriodSpans * uint64(step)
	return s.key(trash, max(leaseTime+1, period)-period)
}

// discard keeps an inode as it was found, before a caller removes or overwrites it.
func (w *writer) discard(c *meta.Call, f *found, kind meta.TrashKind) {
	w.putTrash(f, trashed{kind, w.accountOf(f), c.Caller.UID, w.now, c.Caller.Name, f.value})
}

func (w *writer) putTrash(f *found, t trashed) {
	key := w.trashKey(w.span().deadline(w.leaseTime), f.place, f.version)
	w.set(key, "", encode(&w.scribe, t))
	w.countTrash(&t, &f.node, 1)
	if key < *w.trashFloor.Load() {
		w.trashFloor.Store(new(strings.Clone(key)))
	}
}

// countTrash moves the gauges for a record that comes, with the sign 1, or goes, with -1.
func (w *writer) countTrash(t *trashed, n *node, sign int64) {
	footprint := int64(meta.RoomUnit)
	if t.kind == meta.Destroyed {
		footprint = n.footprint()
	} else if n.kind == meta.TypeSymlink {
		footprint += int64(n.size)
	}
	contents := int64(bit(n.size, n.locator != "" && (t.kind == meta.Destroyed || t.kind == meta.Overwritten)))
	w.occupy(t.uid, sign*footprint)
	w.moveGauge(meta.GaugeTrashBytes, t.account, sign*contents)
	w.moveGauge(meta.GaugeTrashBytes, 0, sign*contents)
	w.moveGauge(meta.GaugeRecords, 0, sign)
}

func overwrites(c *meta.Call, f *found, changed *node) bool {
	switch {
	case f.size == changed.size && f.digest == changed.digest && f.locator == changed.locator:
		return false
	case f.digest != "" || f.locator != "":
		return true
	}
	byMaker := f.access&creating != 0 || c.Flags&meta.Created != 0 && f.ownedBy(&c.Caller.User)
	return f.overwritten != 0 || !byMaker
}

// discardContents is for a write that overwrites its subject.
func (w *writer) discardContents(c *meta.Call, f *found, changed *node) {
	changed.overwritten = w.span().deadline(w.leaseTime)
	w.discard(c, f, meta.Overwritten)
}

// dropTrash returns how many large xattrs went with the record.
func (w *writer) dropTrash(record shelf.Entry) int {
	t := readTrashed(record.Value)
	n := t.remains()
	w.set(record.Key, record.Value, "")
	w.countTrash(&t, &n, -1)
	w.dropXattrs(&n)
	return int(n.largeXattrs)
}

// emitDropTrash looks for the record only now, since an earlier write of the run may have put or dropped it.
func (w *writer) emitDropTrash(c *meta.Call, number uint64) meta.Code {
	key := w.trashPosition(c)
	value := w.value(key)
	if value == "" {
		return meta.NotFound
	}
	remains := readTrashed(value).remains()
	refusal := w.settle(c, toll{}, remains.largeXattrs)
	if refusal == meta.OK {
		w.recordOrder(c, number, remains.inode, nil)
		w.dropTrash(entryOf(key, value))
	}
	return refusal
}

// lapseAllowance is what a purge may spend on lapsed records, given the two gauges.
func lapseAllowance(records, swept int64) int {
	return meta.PurgeWork + 2*int(min(max(records-swept, 0), meta.PurgeFollows))
}

func (w *writer) purgeTrash() {
	records := w.tally(meta.GaugeRecords, 0)
	spent := w.dropLapsed(lapseAllowance(records.figure, w.tally(meta.GaugeSwept, 0).figure))
	w.trashIsBehind = spent >= meta.PurgeWork
	w.setGauge(meta.GaugeSwept, 0, records.figure)
}

// dropLapsed reads nothing until the floor itself has lapsed, and leaves it above all that it has dropped.
func (w *writer) dropLapsed(allowed int) (spent int) {
	floor, end := *w.trashFloor.Load(), w.lapsedBelow(w.span(), w.leaseTime)
	if floor >= end {
		return 0
	}
	for _, record := range w.collect(nil, floor, end, allowed) {
		spent += 1 + w.dropTrash(record)
		w.moveGauge(meta.GaugeLapsed, 0, 1)
		if spent >= allowed {
			w.trashFloor.Store(new(record.Key + "\x00"))
			return spent
		}
	}
	next := cmp.Or(w.first(end, endOf(trash)).Key, endOf(trash))
	w.trashFloor.Store(new(strings.Clone(next)))
	return spent
}

// rehearseLapse reads for two purges, since the one before may not have moved the floor yet.
func (r *reader) rehearseLapse(floor string, leaseTime uint64) {
	end := r.lapsedBelow(spanOf(r.gauge(meta.GaugeSpan, 0)), leaseTime)
	if floor >= end {
		return
	}
	allowed := lapseAllowance(r.gauge(meta.GaugeRecords, 0), r.gauge(meta.GaugeSwept, 0))
	for _, record := range r.collect(nil, floor, endOf(trash), 2*allowed) {
		if record.Key < end {
			r.rehearseDrop(record.Value)
		}
	}
	// Rounds that are yet to be applied may raise the allowance, so the pages that it could then reach are loaded too.
	r.disk.Expect(floor, end, 2*lapseAllowance(meta.PurgeFollows, 0))
}

func (r *reader) rehearseDrop(value string) { r.largeXattrsOf(new(readTrashed(value).remains())) }

// pastPrefix returns the lowest key above all that begin with a prefix, which begins with a table.
func (s *scribe) pastPrefix(prefix string) string {
	for prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	key := append(s.Begin(), prefix...)
	key[len(key)-1]++
	return s.End(key)
}

// matchingPrefix begins the keys of one deadline that a Trash asks for.
func (s *scribe) matchingPrefix(c *meta.Call, deadline uint64) string {
	switch {
	case c.At == 0:
		return s.key(trash, deadline)
	case c.Name == "":
		return s.key(trash, deadline, c.At)
	}
	return s.after(s.named(trash, c.Name, deadline, c.At))
}

func (r *reader) appendTrash(dst []byte, c *meta.Call) []byte {
	pager := newPager(dst, c)
	byName := c.At != 0 && c.Name != ""
	from := r.trashPosition(c)
	for deadlines := 0; ; deadlines++ {
		from = r.first(from, endOf(trash)).Key
		if from == "" {
			return dst
		}
		deadline := numberIn(from, 0)
		if deadlines == meta.TrashDeadlines {
			return appendNumber(append(dst, tagMore), tagCursor, deadline)
		}
		prefix := r.matchingPrefix(c, deadline)
		full := false
		r.scan(max(from, prefix), r.pastPrefix(prefix), pager.left+1, func(key, value string) bool {
			if byName && len(key) != len(prefix)-1+trashKeyTail {
				return true // the name asked for has a zero byte
			}
			full = pager.isFull(dst)
			if !full {
				dst = text.AppendString(appendText(dst, tagTrash, key), value)
				pager.left--
			}
			return !full
		})
		if full {
			return append(dst, tagMore)
		}
		_, from = r.under(trash, deadline)
	}
}

// trashXattr finds the name among the sizes, which come and go with the values and are far smaller.
func (r *reader) trashXattr(dst []byte, c *meta.Call) ([]byte, meta.Code) {
	size := r.first(r.entriesAfter(xattrSizes, c.At, c.Name))
	if size.Key == "" {
		return nil, meta.NoAttribute
	}
	name := nameIn(size.Key, 1)
	return appendText(appendText(dst, tagName, name), tagValue, r.value(r.named(xattrValues, name, c.At))), meta.OK
}
