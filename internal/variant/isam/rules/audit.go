package rules

import (
	"crypto/sha256"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// The audit log's record and pages (§22). Its events are in witness.go.

// auditing is what the worker keeps of the log for one round.
type auditing struct {
	// began is the audit record as the round found it.
	began live.Audit
	// events has the round's so far. A page is cut from them at each of pageEnds, and at their end.
	events   field.Writer
	pageEnds []int
	// headerBytes is the length of what each page has before its events.
	headerBytes int
}

func (r *request) auditRecord() live.Audit { return r.live.Audit.At(r.epoch, struct{}{}) }

func (r *request) beginAuditing() {
	a := &r.audit
	a.began = r.auditRecord()
	r.auditMode = a.began.Mode
	a.events = a.events[:0]
	a.pageEnds = a.pageEnds[:0]
	a.headerBytes = len(r.pageHeader(&a.began))
}

// pageHeader returns it in scratch.
func (r *request) pageHeader(log *live.Audit) []byte {
	r.scratch = append(r.scratch[:0], log.Head[:]...)
	r.scratch.Int(r.now)
	return r.scratch
}

// openBytes is the length of the events that are on no full page yet.
func (a *auditing) openBytes() int {
	if len(a.pageEnds) == 0 {
		return len(a.events)
	}
	return len(a.events) - a.pageEnds[len(a.pageEnds)-1]
}

func (a *auditing) endEvent() {
	if a.headerBytes+a.openBytes() >= meta.AuditPageBytes {
		a.pageEnds = append(a.pageEnds, len(a.events))
	}
}

// putPages follows the round's last write.
func (r *request) putPages() {
	a := &r.audit
	if a.openBytes() > 0 {
		a.pageEnds = append(a.pageEnds, len(a.events))
	}
	log := r.auditRecord()
	from := 0
	for _, end := range a.pageEnds {
		r.pageHeader(&log)
		r.scratch.Raw(a.events[from:end])
		r.changes.Write(r.key(field.AuditPages, log.Next, ""), nil, r.scratch)
		log.Next++
		log.Head = sha256.Sum256(r.scratch)
		from = end
	}
	r.live.Audit.Set(struct{}{}, log)
}

func recordsOpens(r *request, _ *found) bool { return r.auditMode == meta.AuditOpens }

var alwaysAudited = [meta.LastOp + 1]bool{
	meta.OpCreate: true, meta.OpMkdir: true, meta.OpMknod: true, meta.OpSymlink: true,
	meta.OpLink: true, meta.OpUnlink: true, meta.OpRmdir: true, meta.OpRename: true,
	meta.OpSetAttr: true, meta.OpSetXattr: true, meta.OpRemoveXattr: true,
	meta.OpRetain: true, meta.OpHold: true, meta.OpUnhold: true,
}

// isAudited is for a log that is on.
func (r *request) isAudited() bool {
	op := r.call.Op
	return alwaysAudited[op] || op == meta.OpClose && r.has(meta.AndSet) || op == meta.OpOpen && recordsOpens(r, nil)
}

func (r *request) backlogIsFull() bool {
	log := &r.audit.began
	limit := log.Limit
	savesOpenFile := r.call.Op == meta.OpClose || r.call.Op == meta.OpSetAttr && r.call.Handle != 0
	if savesOpenFile {
		limit *= 2
	}
	return log.Next-log.First >= limit && !byOperator(r, nil)
}

// interpretWrite adds the log's refusal, and its events about the others, to interpret.
func (r *request) interpretWrite(op *operation) meta.Code {
	if r.auditMode == meta.AuditOff || !r.isAudited() {
		return r.interpret(op)
	}
	if r.backlogIsFull() {
		r.out.Byte(byte(meta.AuditFull))
		return meta.AuditFull
	}
	answer := r.interpret(op)
	if answer == meta.AccessDenied || answer == meta.NotPermitted || answer == meta.Retained {
		r.recordRefusal(answer)
	}
	return answer
}

var withheldLocator = []byte(meta.WithheldLocator)

func (r *request) withholdsLocators() bool {
	call := r.call
	if !recordsOpens(r, nil) || call.Caller.Admin {
		return false
	}
	opensOrGives := call.Op == meta.OpOpen || call.Op == meta.OpCreate || call.Op == meta.OpSetAttr && call.Set&meta.SetContent != 0
	return !opensOrGives && (call.Handle == 0 || call.Op == meta.OpList)
}

func hasAuditRecord(r *request, _ *found) bool  { return r.auditRecord().Exists() }
func cursorIsTrimmed(r *request, _ *found) bool { return r.call.Cursor < r.auditRecord().First }
func cursorIsAhead(r *request, _ *found) bool   { return r.call.Cursor > r.auditRecord().Next }
func givesLeap(r *request, _ *found) bool       { return r.call.Size == r.leap }

func setAudit(r *request) {
	log := r.auditRecord()
	if !log.Exists() {
		log = live.Audit{First: 1, Next: 1, Archived: r.now}
	}
	log.Mode = meta.AuditMode(r.call.Mode)
	log.Limit = r.call.Size
	r.live.Audit.Set(struct{}{}, log)
}

func trimAudit(r *request) {
	log := r.auditRecord()
	for end := min(r.call.Cursor, log.First+meta.TrimPages); log.First < end; log.First++ {
		r.changes.Write(r.key(field.AuditPages, log.First, ""), present, nil)
	}
	log.Archived = r.call.Until
	r.live.Audit.Set(struct{}{}, log)
	r.draft.leavesMore = log.First < r.call.Cursor
}

func auditSection(r *request) {
	r.scratch = r.scratch[:0]
	log := r.auditRecord()
	if log.Exists() {
		log.Encode(&r.scratch)
	}
	r.section(auditTag, r.leap).Bytes(r.scratch)
}

func pageSections(r *request) {
	const fullPagesOfReply = meta.PageBytes/meta.AuditPageBytes + 1
	s := r.scanFrom(0, r.key(field.AuditPages, r.call.Cursor, ""), false, min(r.limit(), fullPagesOfReply))
	for shown := 0; s.key != nil && !r.isFull(shown); shown++ {
		r.section(pageTag).Bytes(s.value)
		s.advance()
	}
}
