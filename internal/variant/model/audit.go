package model

import (
	"crypto/sha256"

	"ledgerline/meta"
)

// This file has the audit log of §22, and auditevent.go has its events.

var auditKey = key(auditTable)

// auditLog is the audit record.
type auditLog struct {
	mode               meta.AuditMode
	limit, first, next uint64
	archived           int64
	head               meta.Digest
}

func decodeAuditLog(d decoder) auditLog {
	return auditLog{meta.AuditMode(d.byte()), d.uint(), d.uint(), d.uint(), d.int(), meta.Digest([]byte(d.rest()))}
}

func (l auditLog) encode() encoder {
	return encoder{}.byte(byte(l.mode)).uint(l.limit).uint(l.first).uint(l.next).int(l.archived).rest(string(l.head[:]))
}

func (s *state) auditLog() (auditLog, bool) { return read(s, auditKey, decodeAuditLog) }

// putPages packs the round's events.
func (s *state) putPages() {
	for len(s.events) > 0 {
		l, _ := s.auditLog()
		page := encoder{}.rest(string(l.head[:])).int(s.now)
		for len(s.events) > 0 && len(page) < meta.AuditPageBytes {
			page = append(page, s.events[0]...)
			s.events = s.events[1:]
		}
		s.put(key(pageTable, l.next), page)
		l.next++
		l.head = sha256.Sum256(page)
		s.put(auditKey, l.encode())
	}
}

func (r *request) isAudited() bool {
	if r.Op == meta.OpOpen {
		return r.auditAtStart.mode == meta.AuditOpens
	}
	changesTree := r.Op >= meta.OpCreate && r.Op <= meta.OpUnhold || r.Op == meta.OpClose && r.flag(meta.AndSet)
	return changesTree && r.auditAtStart.mode != meta.AuditOff
}

func (r *request) meetsFullBacklog() bool {
	limit := r.auditAtStart.limit
	if r.Op == meta.OpSetAttr && r.Handle != 0 || r.Op == meta.OpClose {
		limit *= 2
	}
	return r.isAudited() && !r.isOperator() && r.auditAtStart.next-r.auditAtStart.first >= limit
}

func (r *request) withholdsLocators() bool {
	l := r.auditAtStart
	if r.Op.IsRead() {
		l, _ = r.auditLog()
	}
	switch {
	case l.mode != meta.AuditOpens || r.Caller.Admin:
		return false
	case r.Op == meta.OpOpen || r.Op == meta.OpCreate || r.Op == meta.OpSetAttr && r.given(meta.SetContent):
		return false
	}
	return r.Op == meta.OpList || r.Handle == 0
}

func (r *request) setAudit() meta.Code {
	l, exists := r.auditLog()
	if !exists {
		l = auditLog{first: 1, next: 1, archived: r.now}
	}
	l.mode = meta.AuditMode(r.Mode)
	l.limit = r.Size
	r.put(auditKey, l.encode())
	return meta.OK
}

func (r *request) trimAudit() meta.Code {
	l, exists := r.auditLog()
	switch {
	case !exists || r.Cursor > l.next:
		return meta.Invalid
	case r.Size != r.globals().leap:
		return meta.VersionMismatch
	}
	for end := min(r.Cursor, l.first+meta.TrimPages); l.first < end; l.first++ {
		r.delete(key(pageTable, l.first))
	}
	l.archived = r.Until
	r.put(auditKey, l.encode())
	if l.first < r.Cursor {
		r.reply = r.section(moreTag)
	}
	return meta.OK
}

func (r *request) readAudit() meta.Code {
	l, exists := r.auditLog()
	switch {
	case !r.flag(meta.WithDetails):
	case !r.Caller.Admin:
		return meta.NotPermitted
	case !exists || r.Cursor < l.first || r.Cursor > l.next:
		return meta.CursorExpired
	}
	value, _ := r.records.Get(auditKey)
	r.reply = r.section(auditTag).uint(r.globals().leap).bytes(value)
	for sequence := r.Cursor; r.flag(meta.WithDetails) && sequence < l.next && !r.isFull(int(sequence-r.Cursor)); sequence++ {
		r.reply = r.section(pageTag).bytes(r.need(key(pageTable, sequence)))
	}
	return meta.OK
}

func (a *audit) checkAuditLog() {
	l, exists := a.auditLog()
	if !exists {
		return
	}
	a.expect(auditKey)
	for sequence := l.first; sequence < l.next; sequence++ {
		a.expect(key(pageTable, sequence))
	}
}
