//go:build known

package test

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// Their quota is the same whatever memory the executors have.
func TestRetryRecordsWithinTheQuotaFitTheSmallestExecutor(t *testing.T) {
	const batch = 1000
	c := startCellOfUsers(t, slices.Concat(smallCell, []string{"--executor-memory", "256MiB"})...)
	status, err := c.Await(patientContext(t), cell.Status.Whole)
	setUp(t, err)
	c.admin.do(meta.Request{Op: meta.OpSymlink, Path: "l", Value: strings.Repeat("t", meta.MaxPath)})
	for records := batch; records*(2+meta.MaxPath/meta.RetryUnitBytes) < meta.MaxRetries; records += batch {
		session := c.admin.do(meta.Request{Op: meta.OpOpenSession, TTL: meta.MaxTTLMillis}).Session
		setUp(t, sendPipelined(patientContext(t), c.admin.Go, batch, 100, func(i int) meta.Request {
			return meta.Request{Op: meta.OpSetAttr, Session: session, ID: uint64(i + 1), Path: "l", Set: meta.SetAtimeNow}
		}))
		expectSmallestMemory(t, status, records, "retry records")
	}
}
