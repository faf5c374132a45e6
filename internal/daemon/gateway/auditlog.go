package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"ledgerline/internal/daemon/metric"
	"ledgerline/meta"
)

// This file has the gateway's part in the audit log (spec/SPEC.md §22). It asks the cell only for a scrape, or while an old client is there.

const (
	auditModeTime     = time.Second
	auditModePatience = 250 * time.Millisecond
)

var errOpensNothing = errors.New("this cell's audit log records who opens a file, which needs a client of a newer release than 0.7.0")

// auditMode is what the cell last said of its log.
type auditMode struct {
	mu      sync.Mutex
	askedAt time.Time
	mode    meta.AuditMode
}

// readAuditLog returns nil if the cell's rules have none, or it does not answer.
func (g *gateway) readAuditLog(ctx context.Context) *meta.Audit {
	if g.Rules() < meta.Rules9 {
		return nil
	}
	reply, err := g.doOwn(ctx, meta.Request{Op: meta.OpAudit})
	if err != nil {
		return nil
	}
	return reply.Audit
}

func (g *gateway) recordsOpens() bool {
	m := &g.auditMode
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.askedAt) >= auditModeTime {
		ctx, cancel := context.WithTimeout(context.Background(), auditModePatience)
		defer cancel()
		if log := g.readAuditLog(ctx); log != nil {
			m.mode = log.Mode
		}
		m.askedAt = time.Now()
	}
	return m.mode == meta.AuditOpens
}

// hangUpOnceOpensAreRecorded is for a user's client that would take a withheld locator for the real one. It hears the reason when it comes back.
func (g *gateway) hangUpOnceOpensAreRecorded(who *identity, conn *socket) {
	time.AfterFunc(auditModeTime, func() {
		switch {
		case who.HasLeft():
		case g.recordsOpens():
			conn.sever()
		default:
			g.hangUpOnceOpensAreRecorded(who, conn)
		}
	})
}

func writeAuditLog(page metric.Page, log *meta.Audit) {
	if log == nil {
		return
	}
	page.Gauge("ledgerline_cell_audit_log_mode", "What the audit log records: 0 nothing, 1 changes, 2 opens too.", float64(log.Mode))
	page.Gauge("ledgerline_cell_audit_log_lag_seconds", "How far its archiver is behind.", log.Lag(time.Now()).Seconds())
	page.Gauge("ledgerline_cell_audit_log_backlog_ratio", "How full its backlog is. At 1 users' writes are refused.", log.Fullness())
}
