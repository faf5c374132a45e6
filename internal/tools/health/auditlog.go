package health

import (
	"context"
	"sync"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// These are the bounds of the alerts in monitoring/alerts.yml too.
const (
	auditLagAlarm      = 2 * time.Minute
	auditFullnessAlarm = 0.5
)

// AuditLog is the state of a cell's audit log.
type AuditLog struct {
	Recording bool `json:"recording"`
	Opens     bool `json:"opens"`
	// LagSeconds is how far the archiver is behind. Users' writes are refused once Pages, which it has yet to take, reach Limit.
	LagSeconds int64  `json:"lag_s"`
	Pages      uint64 `json:"pages"`
	Limit      uint64 `json:"limit"`
}

// readAuditLogs returns them by the cell's index, with nil for one that never had a log or does not answer.
func readAuditLogs(ctx context.Context, c *client.Client, status *client.Status) []*AuditLog {
	logs := make([]*AuditLog, len(status.Cells))
	var asking sync.WaitGroup
	for index, cell := range status.Cells {
		if !Answers(cell) || cell.Rules < meta.Rules9 {
			continue
		}
		asking.Go(func() {
			a, err := c.Audit(ctx, index)
			if err == nil && a.Next != 0 {
				logs[index] = &AuditLog{a.Mode != meta.AuditOff, a.Mode == meta.AuditOpens, int64(a.Lag(time.Now()).Seconds()), a.Next - a.First, a.Limit}
			}
		})
	}
	asking.Wait()
	return logs
}

func (c *Cell) addAuditLog(log *AuditLog) {
	const advice = "see that `ledgerline audit archiver` runs, and what it prints"
	c.AuditLog = log
	switch {
	case log == nil:
	case log.Recording && log.Pages >= log.Limit:
		c.alarm("the audit log is full, so users' writes and opens are refused; %s, or raise the limit with `ledgerline audit start --limit`", advice)
	case time.Duration(log.LagSeconds)*time.Second > auditLagAlarm || float64(log.Pages) > auditFullnessAlarm*float64(log.Limit):
		c.alarm("the audit log's archiver is %d s and %d pages behind; %s", log.LagSeconds, log.Pages, advice)
	case !log.Recording:
		c.notice("the audit log is stopped; `ledgerline audit start` has it go on")
	}
}
