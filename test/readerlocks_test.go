package test

import (
	"fmt"
	"testing"
	"time"

	"ledgerline/meta"
)

func TestSixReadersLeaveASeventhALock(t *testing.T) {
	c := startCellOfUsers(t, smallCell...)
	c.user("ada", 1001).do(fileRequest("ledger", 1))
	ctx := patientContext(t)
	for i := range 6 {
		reader := dialAs(t, c.issue(fmt.Sprint("reader", i), "--uid", fmt.Sprint(2000+i), "--gid", "2000"), 0).session(time.Hour)
		opened, err := reader.Do(ctx, &meta.Request{Op: meta.OpOpen, Path: "ledger", Access: meta.Read})
		setUp(t, err)
		sendPipelined(ctx, reader.Go, meta.MaxLocks, 64, func(int) meta.Request {
			return meta.Request{Op: meta.OpAcquire, Handle: opened.Handle, Space: meta.Fcntl, Start: 1 << 62, Length: 1, LeaseMode: meta.Shared, TTL: meta.MaxTTLMillis}
		})
	}
	handle, err := c.user("bob", 1002).session(time.Minute).Open(ctx, "ledger", meta.Read)
	setUp(t, err)
	if _, err := handle.Lock(ctx, meta.Flock, meta.Range{}, meta.Shared, time.Minute); err != nil {
		t.Errorf("the seventh reader's shared flock: %v", err)
	}
}
