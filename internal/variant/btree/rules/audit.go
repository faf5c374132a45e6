package rules

import (
	"crypto/sha256"

	"ledgerline/meta"
)

// This file has the audit log's record, pages and operations (§22). The pages are in the tree, where the whole table is one group.

// An auditRecord is zero if there is none.
type auditRecord struct {
	mode               meta.AuditMode
	limit, first, next uint64
	archived           int64
	head               [sha256.Size]byte
}

func (a *auditRecord) exists() bool { return a.first != 0 }

func decodeAuditRecord(d decoder) auditRecord {
	return auditRecord{meta.AuditMode(d.byte()), d.uint(), d.uint(), d.uint(), d.int(), [sha256.Size]byte(d.take(sha256.Size))}
}

func (e encoder) auditRecord(a auditRecord) encoder {
	return e.byte(byte(a.mode)).uint(a.limit).uint(a.first).uint(a.next).int(a.archived).raw(a.head[:])
}

// isAudited is asked only while the log is on.
func (t *task) isAudited() bool {
	return t.changesNamespace() || t.Op == meta.OpOpen && t.audit.mode == meta.AuditOpens
}

func (t *task) meetsFullBacklog() bool {
	limit := t.audit.limit
	if t.Op == meta.OpClose || t.Op == meta.OpSetAttr && t.Handle != 0 {
		limit *= 2
	}
	return t.audit.next-t.audit.first >= limit && t.isAudited() && !t.isOperator()
}

func (t *task) withholdsLocators() bool {
	if t.audit.mode != meta.AuditOpens || t.Caller.Admin {
		return false
	}
	isEntitled := t.Op == meta.OpOpen || t.Op == meta.OpCreate || t.Op == meta.OpSetAttr && t.sets(meta.SetContent)
	return !isEntitled && (t.Op == meta.OpList || t.Handle == 0)
}

var withheldLocator = []byte(meta.WithheldLocator)

// putPages empties the trail into pages.
func (t *task) putPages() {
	a := &t.ledger.audit
	for events := (decoder{t.trail}); len(events.rest) > 0; {
		t.scratch = t.scratch[:0].raw(a.head[:]).int(t.now)
		for len(events.rest) > 0 && len(t.scratch) < meta.AuditPageBytes {
			t.scratch = t.scratch.raw(events.bytes())
		}
		t.set(t.key(pageTable, a.next, ""), nil, t.claim(t.room().raw(t.scratch)))
		a.next++
		a.head = sha256.Sum256(t.scratch)
	}
	t.trail = t.trail[:0]
}

type setAudit struct{ ofLedger }

func (setAudit) run(t *task) meta.Code {
	if !t.isOperator() {
		return meta.NotPermitted
	}
	a := &t.ledger.audit
	if !a.exists() {
		*a = auditRecord{first: 1, next: 1, archived: t.now}
	}
	a.mode = meta.AuditMode(t.Mode)
	a.limit = t.Size
	t.bill.order(0)
	return meta.OK
}

type trimAudit struct{ ofLedger }

func (trimAudit) run(t *task) meta.Code {
	a := &t.ledger.audit
	switch {
	case !t.isOperator():
		return meta.NotPermitted
	case !a.exists() || t.Cursor > a.next:
		return meta.Invalid
	case t.Size != t.globals.leap:
		return meta.VersionMismatch
	}
	for end := min(t.Cursor, a.first+meta.TrimPages); a.first < end; a.first++ {
		t.set(t.key(pageTable, a.first, ""), unread, nil)
	}
	a.archived = t.Until
	if a.first < t.Cursor {
		t.reply = t.reply.byte(moreSection)
	}
	if t.has(meta.Override) {
		t.bill.order(0)
	}
	return meta.OK
}

type readAudit struct{}

func (readAudit) declare(f footprint) { f.rehearse() }

func (readAudit) run(t *task) meta.Code {
	a := &t.audit
	hasPages := t.has(meta.WithDetails)
	switch {
	case hasPages && !t.Caller.Admin:
		return meta.NotPermitted
	case hasPages && (!a.exists() || t.Cursor < a.first || t.Cursor > a.next):
		return meta.CursorExpired
	}
	reply := t.newPager()
	t.scratch = t.scratch[:0]
	if a.exists() {
		t.scratch = t.scratch.auditRecord(*a)
	}
	t.reply = t.reply.byte(auditSection).uint(t.globals.leap).bytes(t.scratch)
	if !hasPages || t.Cursor == a.next {
		return meta.OK
	}
	// No more full pages than these fit in a reply. The cursor comes back for more of smaller ones.
	const wanted = meta.PageBytes / meta.AuditPageBytes
	for c := t.scan(t.key(pageTable, t.Cursor, ""), wanted); !c.isDone(); c.advance() {
		t.reply = t.reply.byte(pageSection).bytes(c.value)
		reply.sections++
		if reply.isFull(t.reply) {
			break
		}
	}
	return meta.OK
}
