package client_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// whileOpening runs an action once, before the cell answers a request that opens a session.
func whileOpening(cell *gatewaytest.Cell, action func()) {
	action = sync.OnceFunc(action)
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, call := range calls {
			if call.Op == meta.OpOpenSession {
				action()
			}
		}
		return gatewaytest.Answered
	})
}

func TestNoFirstWriteFollowsTheClosingOfItsSession(t *testing.T) {
	cells, admin := threeCells(t)
	ctx, u := t.Context(), join(t, cells[0], gatewaytest.Admin, ample)
	must(admin.MakeVolume(ctx, "/films", 0o755, "cell-1"))
	whileOpening(cells[1], func() { must(0, u.Close(ctx)) })
	expect(t, errorOf(u.Acquire(ctx, "/films", meta.Exclusive, time.Hour)), meta.SessionEnded)
	expect(t, errorOf(admin.Acquire(ctx, "/films", meta.Exclusive, time.Hour)), meta.OK)
}

func TestACancelledFirstWriteFailsNoOther(t *testing.T) {
	cells, admin := threeCells(t)
	u := join(t, cells[0], gatewaytest.Admin, ample)
	films := must(admin.MakeVolume(t.Context(), "/films", 0o755, "cell-1"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	other := make(chan error, 1)
	whileOpening(cells[1], func() {
		u.Go(&meta.Request{Op: meta.OpMkdir, At: films.Inode, Path: "other"}, func(_ *meta.Reply, err error) { other <- err })
		time.Sleep(50 * time.Millisecond) // in which the other comes to wait for this opening
		cancel()
		time.Sleep(50 * time.Millisecond)
	})
	_, _ = u.Mkdir(ctx, "/films/cancelled", 0o755)
	expect(t, <-other, meta.OK)
}
