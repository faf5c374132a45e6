package test

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// expectSmallestMemory holds the seats to 256 MiB and a quarter, while they have so many of something.
func expectSmallestMemory(t *testing.T, status cell.Status, count int, what string) {
	const memoryMiB = 256
	for _, n := range status.With("active") {
		process, err := procfs.NewProc(n.PID)
		setUp(t, err)
		held, err := process.NewStatus()
		setUp(t, err)
		if held.RssAnon>>20 > memoryMiB*5/4 {
			t.Fatalf("%d %s make %s hold %d MiB, and it has %d", count, what, n.Variant, held.RssAnon>>20, memoryMiB)
		}
	}
}

// The quotas of the live tables are the same whatever memory the executors have.
func TestHandlesWithinTheQuotasFitTheSmallestExecutor(t *testing.T) {
	const batch = 20_000
	c := startCellOfUsers(t, slices.Concat(smallCell, []string{"--executor-memory", "256MiB"})...)
	status, err := c.Await(patientContext(t), cell.Status.Whole)
	setUp(t, err)
	c.admin.do(meta.Request{Op: meta.OpCreate, Path: "f"})
	var sessions []uint64
	open := func(i int) meta.Request {
		return meta.Request{Op: meta.OpOpen, Session: sessions[len(sessions)-1], ID: uint64(i + 1), Path: "f", Access: meta.Read, LeaseMode: meta.Shared, TTL: meta.MaxTTLMillis}
	}
	var refused atomic.Bool
	untilRefused := func(r *meta.Request, done func(*meta.Reply, error)) {
		c.admin.Go(r, func(reply *meta.Reply, err error) {
			if refusal, is := errors.AsType[meta.Refusal](err); is && refusal.Cause == meta.MemoryFull {
				refused.Store(true)
				err = nil
			}
			done(reply, err)
		})
	}
	for handles := batch; handles < meta.MaxHandles && !refused.Load(); handles += batch {
		sessions = append(sessions, c.admin.do(meta.Request{Op: meta.OpOpenSession, TTL: meta.MaxTTLMillis}).Session)
		setUp(t, sendPipelined(patientContext(t), untilRefused, batch, 500, open))
		expectSmallestMemory(t, status, handles, "handles with leases")
	}
	isShort := func() bool { return strings.Contains(strings.Join(c.Status().Alarms, " "), "short of memory") }
	if !holdsWithin(time.Minute, isShort) {
		t.Fatalf("no alarm names the cause after %d sessions", len(sessions))
	}
	c.admin.do(meta.Request{Op: meta.OpCreate, Path: "g"})
	for _, session := range sessions[:len(sessions)-1] {
		c.admin.do(meta.Request{Op: meta.OpCloseSession, Session: session})
	}
	setUp(t, sendPipelined(patientContext(t), c.admin.Go, 1, 1, func(int) meta.Request { return open(batch) }))
}
