package client_test

import (
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// ownSession opens a session in the first cell, whose writes the test numbers itself.
func (u user) ownSession(t *testing.T) uint64 {
	return must(u.client.Do(t.Context(), &meta.Request{Op: meta.OpOpenSession, TTL: 600_000})).Session
}

func TestEveryChangeOfTheRootThroughAHandleReachesEveryCell(t *testing.T) {
	cells, admin := threeCells(t)
	ctx, ada := t.Context(), join(t, cells[0], gatewaytest.User, ample)
	must(admin.MakeVolume(ctx, "/deeds", 0o755, "cell-2"))
	must(admin.MakeVault(ctx, "/deeds", 0, 0, time.Hour))
	must(admin.Create(ctx, "/deeds/will", 0o644, client.Content{Size: 1}))
	root := must(admin.Open(ctx, "/", meta.Read)).ID
	must(admin.Do(ctx, &meta.Request{Op: meta.OpHold, Handle: root, Name: "case"}))
	expect(t, admin.Unlink(ctx, "/deeds/will"), meta.Retained)
	must(admin.Do(ctx, &meta.Request{Op: meta.OpUnhold, Handle: root, Name: "case"}))
	expect(t, admin.Unlink(ctx, "/deeds/will"), meta.OK)
	must(admin.Do(ctx, &meta.Request{Op: meta.OpClose, Flags: meta.AndSet, Handle: root, Set: meta.SetMode, Mode: 0o700}))
	for _, cell := range []string{"cell-0", "cell-1", "cell-2"} {
		expect(t, errorOf(must(ada.client.Admin(cell)).Do(ctx, &meta.Request{Op: meta.OpStat, Path: "deeds"})), meta.AccessDenied)
	}
}

func TestAWriteThatItsCallerNumbersAlwaysGetsItsFirstAnswer(t *testing.T) {
	u, ctx := inTwoCells(t), t.Context()
	must(u.Symlink(ctx, "/zero", "/one/link"))
	must(u.Symlink(ctx, "/zero", "/zero/link"))
	writes := []struct {
		meta.Request
		want meta.Code
	}{
		{meta.Request{Op: meta.OpRmdir, Path: "/kept"}, meta.NotFound},
		{meta.Request{Op: meta.OpMkdir, Path: "/kept"}, meta.OK},
		{meta.Request{Op: meta.OpMkdir, Path: "/a"}, meta.OK},
		{meta.Request{Op: meta.OpMkdir, Path: "/a"}, meta.Exists},
		{meta.Request{Op: meta.OpRename, Path: "/a", ToPath: "/b"}, meta.OK},
		{meta.Request{Op: meta.OpRmdir, Path: "/b"}, meta.OK},
		{meta.Request{Op: meta.OpCreate, Path: "/zero/link/g"}, meta.OK},
		{meta.Request{Op: meta.OpRename, Path: "/one/link/g", ToPath: "/zero/../g"}, meta.OK},
		{meta.Request{Op: meta.OpUnlink, Path: "/g"}, meta.OK},
		{meta.Request{Op: meta.OpUnlink, Path: "/zero/link"}, meta.OK},
		{meta.Request{Op: meta.OpUnlink, Path: "/one/f"}, meta.CrossVolume},
		{meta.Request{Op: meta.OpSetAttr, Path: "/", Set: meta.SetMode, Mode: 0o777}, meta.OK},
		{meta.Request{Op: meta.OpHold, Path: "/", Name: "case"}, meta.OK},
	}
	own := u.ownSession(t)
	for round := range 2 {
		for i, w := range writes {
			w.Session, w.ID = own, uint64(i+1)
			expect(t, errorOf(u.client.Do(ctx, &w.Request)), w.want)
		}
		if round == 0 {
			must(u.Unhold(ctx, "/", "case"))
			must(u.Chmod(ctx, "/", 0o755))
		}
	}
	if root := must(must(u.client.Admin("cell-1")).Do(ctx, &meta.Request{Op: meta.OpStat})).Attr; root.Mode != 0o755 || root.Holds != nil {
		t.Errorf("the retries have changed another cell's root to %+v", root)
	}
}

func TestASessionThatHasEndedInEveryCellIsNotOpenedAgain(t *testing.T) {
	u, ctx := inTwoCells(t), t.Context()
	must(0, u.client.EndSessions(ctx, gatewaytest.Admin.Name, meta.Override))
	for range 3 {
		expect(t, errorOf(u.Mkdir(ctx, "/zero/late", 0o755)), meta.SessionEnded)
	}
	if !hasClosed(u.Lost()) {
		t.Error("the session is not lost")
	}
}

func TestASessionThatWasOpenedAgainBesideASilentCellEndsIfItHadEndedThere(t *testing.T) {
	cells, _ := threeCells(t)
	ctx, u := t.Context(), join(t, cells[0], gatewaytest.Admin, 12*time.Second)
	must(u.MakeVolume(ctx, "/zero", 0o755, "cell-0"))
	must(u.MakeVolume(ctx, "/one", 0o755, "cell-1"))
	cells[1].Gateways[0].Kill()
	for _, cell := range cells {
		cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpRevoke, Name: gatewaytest.Admin.Name, Flags: meta.Override}})
	}
	gatewaytest.Eventually(t, "the healthy cell serves", func() bool { return errorOf(u.Mkdir(ctx, "/zero/d", 0o755)) == nil })
	cells[1].Gateways[0].Start()
	u.KeepAliveNow(1)
	gatewaytest.Eventually(t, "the session is lost", func() bool { return hasClosed(u.Lost()) })
}

func TestASlowFirstCellGivesNoStaleRoot(t *testing.T) {
	cells, u := threeCells(t)
	set := must(u.SetXattr(t.Context(), "/", "user.note", "confirmed"))
	atNth(cells[0], meta.OpStat, 1, func() gatewaytest.Fate {
		time.Sleep(500 * time.Millisecond)
		return gatewaytest.Answered
	})
	if got := must(u.client.Stat(t.Context(), "/")); got.Version != set.Version {
		t.Errorf("got %+v after %+v", got, set)
	}
}

func TestACloseGivesUpALeaseOfAnotherCell(t *testing.T) {
	u, ctx := inTwoCells(t), t.Context()
	lease, file := must(u.Acquire(ctx, "/zero/f", meta.Exclusive, ample)), must(u.Open(ctx, "/one/f", meta.Write))
	fenced := meta.Request{Op: meta.OpClose, Flags: meta.AndSet, Set: meta.SetMode, Handle: file.ID, Lease: lease.ID}
	expect(t, errorOf(u.Do(ctx, &fenced)), meta.CrossVolume)
	expect(t, errorOf(u.Do(ctx, &meta.Request{Op: meta.OpClose, Handle: file.ID, Lease: lease.ID})), meta.OK)
	expect(t, lease.Err(), meta.LeaseLost)
	expect(t, errorOf(must(u.client.OpenSession(ctx, ample)).Acquire(ctx, "/zero/f", meta.Exclusive, ample)), meta.OK)
}

func TestNoRequestActsOnAPathThatIsGone(t *testing.T) {
	for _, r := range []meta.Request{
		{Op: meta.OpRename, Path: "/v/d/a...b", ToPath: "/w/out"},
		{Op: meta.OpRename, Path: "/v/d/a...b", ToPath: "/out"},
		{Op: meta.OpLink, Path: "/v/d/a...b", ToPath: "/out", Flags: meta.Follow},
		{Op: meta.OpSetAttr, Path: "/v", Set: meta.SetMode},
		{Op: meta.OpListXattr, Path: "/v"},
		{Op: meta.OpList, Path: "/v"},
	} {
		cells, u := threeCells(t)
		ctx := t.Context()
		must(u.MakeVolume(ctx, "/v", 0o755, "cell-1"))
		must(u.MakeVolume(ctx, "/w", 0o755, "cell-1"))
		must(u.Mkdir(ctx, "/v/d", 0o755))
		must(u.Create(ctx, "/v/d/a...b", 0o644, client.Content{}))
		interposeOnce(cells[1], func(call meta.Call) bool { return call.Op == r.Op }, meta.Request{Op: meta.OpRename, Path: "/v", ToPath: "/w/done"})
		expect(t, errorOf(u.Do(ctx, &r)), meta.NotFound)
	}
}

func TestAUserRenamesHerVolumeToAnyFreeName(t *testing.T) {
	cells, _ := threeCells(t)
	ctx, ada := t.Context(), join(t, cells[0], gatewaytest.User, ample)
	for _, cell := range []string{"cell-1", "cell-0", "cell-2", "cell-1", "cell-2", "cell-0"} {
		must(ada.MakeVolume(ctx, "/new-"+cell, 0o755, cell))
		must(0, ada.Rename(ctx, "/new-"+cell, "/data", 0))
		if found := join(t, cells[0], mallory, ample).cellOf(t, "/data"); found != cell {
			t.Errorf("the volume of %s is found in %s", cell, found)
		}
		must(0, ada.Rmdir(ctx, "/data"))
	}
}

func TestTheRootIsNotStaleWhileTheFirstCellIsDown(t *testing.T) {
	cells, u := threeCells(t)
	set := must(u.SetXattr(t.Context(), "/", "user.note", "confirmed"))
	cells[0].Gateways[0].Kill()
	if got, err := u.client.Stat(t.Context(), "/"); err == nil && got.Version != set.Version {
		t.Errorf("the root lacks a confirmed change: got %+v after %+v", got, set)
	}
	must(u.client.Stat(client.PassingRoot(t.Context()), "/"))
}

func TestAStepThatStaysAtTheRootNeedsTheRightToSearchIt(t *testing.T) {
	cells, admin := threeCells(t)
	must(admin.Chmod(t.Context(), "/", 0o700))
	u := join(t, cells[0], gatewaytest.User, ample)
	for _, path := range []string{"/..", "/.", "/../.."} {
		expect(t, errorOf(u.client.Stat(t.Context(), path)), meta.AccessDenied)
		must(admin.client.Stat(t.Context(), path))
	}
}
