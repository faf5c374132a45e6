package rules

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// The audit log's record, pages and operations (§22). Its events are in auditevents.go.

// auditRecord is zero if there is none. One that exists has a next of at least 1.
type auditRecord struct {
	mode               meta.AuditMode
	limit, first, next uint64
	archived           int64
	head               meta.Digest
}

func readAudit(value string) auditRecord {
	f := text.Fields(value)
	a := auditRecord{mode: meta.AuditMode(f.Byte()), limit: f.Uint(), first: f.Uint(), next: f.Uint(), archived: f.Int()}
	copy(a.head[:], f)
	return a
}

func (a *auditRecord) exists() bool { return a.next != 0 }

func (s *scribe) auditValue(a *auditRecord) string {
	if !a.exists() {
		return ""
	}
	dst := appendUints(append(s.Begin(), byte(a.mode)), a.limit, a.first, a.next)
	return s.End(append(text.AppendInt(dst, a.archived), a.head[:]...))
}

// auditLog is the serial stage's part of the audit log.
type auditLog struct {
	// current runs ahead of the record, which is put at the end of a round. Until then writes go by began.
	current, began auditRecord
	// events are those of the round in hand, and ends says where each ends.
	events []byte
	ends   []int
}

func (l *auditLog) isOn() bool { return l.began.mode != meta.AuditOff }

// audits reports whether a write is audited.
func (l *auditLog) audits(c *meta.Call) bool {
	if c.Op == meta.OpOpen {
		return l.began.mode == meta.AuditOpens
	}
	return l.isOn() && isFenced(c) && c.Op != meta.OpMakeVault
}

// isFullFor reports whether a write is AUDIT_FULL.
func (l *auditLog) isFullFor(c *meta.Call) bool {
	if !l.audits(c) || isOperator(&c.Caller) {
		return false
	}
	limit := l.began.limit
	if c.Op == meta.OpClose || c.Op == meta.OpSetAttr && c.Handle != 0 {
		limit *= 2
	}
	return l.began.next-l.began.first >= limit
}

// putAuditPages ends a round's part in the log.
func (w *writer) putAuditPages() {
	l := &w.audit
	start := 0
	var room [len(l.current.head) + 10]byte
	for ends := l.ends; len(ends) > 0; {
		header := text.AppendInt(append(room[:0], l.current.head[:]...), w.now)
		last, _ := slices.BinarySearch(ends[:len(ends)-1], start+meta.AuditPageBytes-len(header))
		page := slices.Concat(header, l.events[start:ends[last]])
		w.set(w.key(auditPages, l.current.next), "", text.Of(page))
		l.current.next++
		l.current.head = sha256.Sum256(page)
		start, ends = ends[last], ends[last+1:]
	}
	l.events, l.ends = l.events[:0], l.ends[:0]
	if l.current != l.began {
		w.set(startOf(auditTable), w.auditValue(&l.began), w.auditValue(&l.current))
		l.began = l.current
		w.recordsOpens = l.began.mode == meta.AuditOpens
	}
}

func (w *writer) emitSetAudit(c *meta.Call) {
	a := &w.audit.current
	if !a.exists() {
		*a = auditRecord{first: 1, next: 1, archived: w.now}
	}
	a.mode, a.limit = meta.AuditMode(c.Mode), c.Size
}

func (w *writer) checkTrimAudit(c *meta.Call) meta.Code {
	a := &w.audit.current
	return cmp.Or(refuse(!a.exists() || c.Cursor > a.next, meta.Invalid), refuse(c.Size != w.globals.leap, meta.VersionMismatch))
}

func (w *writer) emitTrimAudit(dst []byte, c *meta.Call) []byte {
	a := &w.audit.current
	for end := min(c.Cursor, a.first+meta.TrimPages); a.first < end; a.first++ {
		w.eraseUnread(w.key(auditPages, a.first))
	}
	a.archived = c.Until
	if a.first < c.Cursor {
		return append(dst, tagMore)
	}
	return dst
}

// appendAudit answers Audit.
func (r *reader) appendAudit(dst []byte, c *meta.Call) ([]byte, meta.Code) {
	pager := newPager(dst, c)
	record := r.value(startOf(auditTable))
	dst = text.AppendString(appendNumber(dst, tagAudit, r.leapNumber), record)
	if c.Flags&meta.WithDetails == 0 {
		return dst, meta.OK
	}
	a := readAudit(record)
	refusal := cmp.Or(
		refuse(!c.Caller.Admin, meta.NotPermitted),
		refuse(!a.exists() || c.Cursor < a.first || c.Cursor > a.next, meta.CursorExpired))
	if refusal != meta.OK {
		return nil, refusal
	}
	const fullPages = meta.PageBytes/meta.AuditPageBytes + 1
	r.scan(r.key(auditPages, c.Cursor), r.key(auditPages, a.next), min(pager.left, fullPages), func(_, page string) bool {
		dst = appendText(dst, tagPage, page)
		pager.left--
		return !pager.isFull(dst)
	})
	return dst, meta.OK
}

// withholdsLocators reports whether a request would learn a locator with no event to show it.
func (m *moment) withholdsLocators(c *meta.Call) bool {
	if !m.recordsOpens || c.Caller.Admin {
		return false
	}
	opensOrSaves := c.Op == meta.OpOpen || c.Op == meta.OpCreate || c.Op == meta.OpSetAttr && c.Set&meta.SetContent != 0
	return !opensOrSaves && (c.Handle == 0 || c.Op == meta.OpList)
}
