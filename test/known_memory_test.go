//go:build known

package test

import (
	"slices"
	"testing"

	"github.com/prometheus/procfs"

	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// The quotas of the live tables are the same whatever memory the executors have.
func TestHandlesWithinTheQuotasFitTheSmallestExecutor(t *testing.T) {
	const memoryMiB, batch = 256, 20_000
	c := startCellOfUsers(t, slices.Concat(smallCell, []string{"--executor-memory", "256MiB"})...)
	status, err := c.Await(patientContext(t), cell.Status.Whole)
	setUp(t, err)
	c.admin.do(meta.Request{Op: meta.OpCreate, Path: "f"})
	for handles := batch; handles < meta.MaxHandles; handles += batch {
		session := c.admin.do(meta.Request{Op: meta.OpOpenSession, TTL: meta.MaxTTLMillis}).Session
		setUp(t, sendPipelined(patientContext(t), c.admin.Go, batch, 500, func(i int) meta.Request {
			return meta.Request{Op: meta.OpOpen, Session: session, ID: uint64(i + 1), Path: "f", Access: meta.Read, LeaseMode: meta.Shared, TTL: meta.MaxTTLMillis}
		}))
		for _, n := range status.With("active") {
			process, err := procfs.NewProc(n.PID)
			setUp(t, err)
			held, err := process.NewStatus()
			setUp(t, err)
			if held.RssAnon>>20 > memoryMiB*5/4 {
				t.Fatalf("%d handles with leases make %s hold %d MiB, and it has %d", handles, n.Variant, held.RssAnon>>20, memoryMiB)
			}
		}
	}
}
