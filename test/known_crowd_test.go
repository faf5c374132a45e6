//go:build known

package test

import (
	"fmt"
	"testing"
	"time"

	"ledgerline/internal/lab/drill"
	"ledgerline/meta"
)

// journal/bugs/J51-J52-what-users-can-hold.md explains this.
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

// journal/bugs/J86-a-starved-gateway.md explains this.
func TestAStarvedCellRefusesWhatItCannotDo(t *testing.T) {
	r := start(t, setup{load: drill.Load{OpsPerS: 200, Sessions: 20}})
	r.do(meta.Request{Op: meta.OpMkdir, Path: "offered", Mode: 0o777})
	connection := r.administrator("heavy")
	defer r.starve()()
	if sum := r.offer(connection, "heavy", 2*starvedLoad, 8*time.Second); sum.unknown > sum.refused/100 {
		t.Errorf("%d writes had an unknown outcome, and %d were refused", sum.unknown, sum.refused)
	}
}
