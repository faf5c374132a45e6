package client_test

import (
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

const withTheSession = meta.MaxTTLMillis * time.Millisecond

// inTwoCells has the file /zero/f in the first cell, and /one/f in the second.
func inTwoCells(t *testing.T) user {
	_, u := threeCells(t)
	must(u.MakeVolume(t.Context(), "/zero", 0o755, "cell-0"))
	must(u.MakeVolume(t.Context(), "/one", 0o755, "cell-1"))
	must(u.Create(t.Context(), "/zero/f", 0o644, client.Content{}))
	must(u.Create(t.Context(), "/one/f", 0o644, client.Content{}))
	return u
}

// endSessionOf has a lease's cell end the session behind its back, and waits until the client has heard.
func (u user) endSessionOf(t *testing.T, l *client.Lease) {
	holder := must(u.client.Do(t.Context(), &meta.Request{Op: meta.OpGetLease, Lease: l.ID})).Session
	must(u.client.Do(t.Context(), &meta.Request{Op: meta.OpCloseSession, Session: holder}))
	u.KeepAliveNow(meta.CellOf(l.ID))
	<-l.Lost()
}

func hasClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func TestASessionThatIsLostInOneCellLivesOnInTheOthers(t *testing.T) {
	u, ctx := inTwoCells(t), t.Context()
	lost, kept := must(u.Acquire(ctx, "/zero/f", meta.Exclusive, ample)), must(u.Acquire(ctx, "/one/f", meta.Exclusive, ample))
	closed, open := must(u.Open(ctx, "/zero/f", meta.Read)), must(u.Open(ctx, "/one/f", meta.Read))

	u.endSessionOf(t, lost)
	if hasClosed(u.Lost()) || hasClosed(open.Lost()) || kept.Err() != nil || !u.KeptAlive(1) {
		t.Fatal("the session was lost in the healthy cell too")
	}
	if !hasClosed(u.LostAnywhere()) || !hasClosed(closed.Lost()) || u.KeptAlive(0) {
		t.Error("the loss was not reported")
	}
	must(open.Stat(ctx))
	must(u.Do(ctx, &meta.Request{Op: meta.OpMkdir, Path: "/one/fenced", Lease: kept.ID}))

	// The first cell serves it again, but gives nothing back.
	again := must(u.Acquire(ctx, "/zero/f", meta.Exclusive, ample))
	expect(t, lost.Err(), meta.LeaseLost)
	expect(t, errorOf(u.Do(ctx, &meta.Request{Op: meta.OpMkdir, Path: "/zero/fenced", Lease: lost.ID})), meta.LeaseLost)
	expect(t, errorOf(closed.Stat(ctx)), meta.SessionEnded)
	expect(t, closed.Close(ctx), meta.SessionEnded)
	expect(t, lost.Release(ctx), meta.SessionEnded)
	expect(t, again.Err(), meta.OK)

	u.endSessionOf(t, kept)
	u.endSessionOf(t, again)
	if !hasClosed(u.Lost()) {
		t.Error("the session has ended in every cell, and is not lost")
	}
}

func TestALostLockStopsItsHoldersWritesUntilItIsReleased(t *testing.T) {
	u, ctx := inTwoCells(t), t.Context()
	lock := func() *client.Lease {
		return must(must(u.Open(ctx, "/one/f", meta.Write)).Lock(ctx, meta.Flock, meta.Range{}, meta.Exclusive, withTheSession))
	}
	under := func(l *client.Lease, path string) error {
		held := []client.HeldLock{{Session: u.Session, ID: l.ID}}
		return errorOf(u.Mkdir(client.UnderLocks(ctx, held, held), path, 0o755))
	}
	lost := lock()
	u.endSessionOf(t, lost)
	expect(t, errorOf(u.Mkdir(ctx, "/one/unaware", 0o755)), meta.SessionEnded)
	must(u.Mkdir(ctx, "/zero/unguarded", 0o755))

	expect(t, lost.Release(ctx), meta.SessionEnded)
	next := lock()
	for _, path := range []string{"/one/guarded", "/zero/guarded"} {
		expect(t, under(lost, path), meta.SessionEnded)
		expect(t, under(next, path), meta.OK)
	}
}
