package txn

import (
	"crypto/sha256"
	"encoding/binary"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// auditEvents is events of the audit log, back to back, and the length of each.
type auditEvents struct {
	encoded []byte
	lengths []int32
}

func (e *auditEvents) clear() {
	e.encoded = e.encoded[:0]
	e.lengths = e.lengths[:0]
}

func (e *auditEvents) add(others *auditEvents) {
	e.encoded = append(e.encoded, others.encoded...)
	e.lengths = append(e.lengths, others.lengths...)
}

// Audit returns the terms of the audit log in the run's snapshot, which for a write are those that its round began with.
func (tx *Tx) Audit() layout.AuditTerms { return tx.audit }

// Record adds the event that encode appends to the audit log, when the transaction commits.
func (tx *Tx) Record(encode func(layout.Writer) layout.Writer) {
	events := &tx.recorded
	start := len(events.encoded)
	events.encoded = encode(events.encoded)
	events.lengths = append(events.lengths, int32(len(events.encoded)-start))
}

func (h *History) auditLog() layout.AuditLog {
	return layout.ParseAuditLog(h.live.Get(layout.AuditKey))
}

// putPages packs the round's events into pages (§22).
func (r *Round) putPages() {
	h := r.history
	if len(h.recorded.lengths) == 0 {
		return
	}
	log := h.auditLog()
	now := layout.NewWriter(binary.MaxVarintLen64).Int(r.wallTime)
	headerBytes := len(log.Head) + len(now)
	for events, lengths := h.recorded.encoded, h.recorded.lengths; len(lengths) > 0; log.Next++ {
		taken := 0
		for ; len(lengths) > 0 && headerBytes+taken < meta.AuditPageBytes; lengths = lengths[1:] {
			taken += int(lengths[0])
		}
		page := layout.NewWriter(headerBytes + taken).Raw(log.Head[:]).Raw(now).Raw(events[:taken])
		events = events[taken:]
		r.put(layout.PageKey(log.Next), nil, page)
		log.Head = sha256.Sum256(page)
	}
	r.put(layout.AuditKey, nil, log.Encode())
	h.recorded.clear()
}
