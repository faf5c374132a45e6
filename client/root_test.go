package client_test

import (
	"slices"
	"testing"
	"time"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// interposeOnce runs an administrator's writes just before the first call that matches.
func interposeOnce(cell *gatewaytest.Cell, matches func(meta.Call) bool, writes ...meta.Request) {
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if matches(calls[0]) {
			for _, write := range writes {
				cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: write})
			}
			writes = nil
		}
		return gatewaytest.Answered
	})
}

// The file moves from the target to the source between the client's reads of the two.
func TestARenameToTheTopThatIsConfirmedHasHappened(t *testing.T) {
	cells, u := threeCells(t)
	ctx := t.Context()
	dir := must(u.MakeVolume(ctx, "/v", 0o755, "cell-0"))
	must(u.Create(ctx, "/file", 0o644, client.Content{}))
	readsSource := func(call meta.Call) bool { return call.At == dir.Inode || call.Path == "v/file" }
	interposeOnce(cells[0], readsSource, meta.Request{Op: meta.OpRename, Path: "/file", ToPath: "/v/file"})
	expect(t, u.Rename(ctx, "/v/file", "/file", 0), meta.OK)
	expect(t, errorOf(u.client.Stat(ctx, "/file")), meta.OK)
	expect(t, errorOf(u.client.Stat(ctx, "/v/file")), meta.NotFound)
}

func TestARenameOfAnInodeOntoItselfIsAnsweredByTheCell(t *testing.T) {
	cells, u := threeCells(t)
	ctx := t.Context()
	must(u.MakeVolume(ctx, "/v", 0o755, "cell-0"))
	must(u.Create(ctx, "/file", 0o644, client.Content{}))
	must(u.Link(ctx, "/file", "/v/file"))
	expect(t, u.Rename(ctx, "/v/.", "/v", 0), meta.Invalid)
	expect(t, u.Rename(ctx, "/v", "/v", 0), meta.OK)
	expect(t, u.Rename(ctx, "/v", "/v", meta.Exchange), meta.OK)
	expect(t, u.Rename(ctx, "/v/file", "/file", 0), meta.OK)
	rename := meta.Request{Op: meta.OpRename, Path: "/v/file", ToPath: "/file", Lease: 12345}
	expect(t, errorOf(u.Do(ctx, &rename)), meta.LeaseLost)

	// The name moves to another cell just before the rename runs, which must not replace the forward.
	interposeOnce(cells[0], func(call meta.Call) bool { return call.Op == meta.OpRename },
		meta.Request{Op: meta.OpUnlink, Path: "/file"},
		meta.Request{Op: meta.OpSymlink, Path: "/file", Value: "file/moved-to-cell-1/in-place-of-0"})
	cells[1].Decide(func(int, []meta.Call) gatewaytest.Fate {
		cells[1].Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpMkdir, Path: "/file"}})
		return gatewaytest.Answered
	})
	expect(t, u.Rename(ctx, "/v/file", "/file", 0), meta.CrossVolume)
}

func TestAConditionalWriteFindsItsCell(t *testing.T) {
	cells, maker := threeCells(t)
	ctx, stale := t.Context(), join(t, cells[0], gatewaytest.Admin, ample)
	expect(t, errorOf(stale.client.Stat(ctx, "/films")), meta.NotFound)
	must(maker.MakeVolume(ctx, "/films", 0o755, "cell-1"))
	must(maker.MakeVolume(ctx, "/index", 0o755, "cell-0"))
	must(maker.Symlink(ctx, "/films", "/index/films"))
	reel := must(maker.Create(ctx, "/films/reel", 0o644, client.Content{}))
	lease := must(maker.Acquire(ctx, "/films/reel", meta.Exclusive, time.Hour))
	for _, c := range []struct {
		by   user
		r    meta.Request
		want meta.Code
	}{
		{stale, meta.Request{Path: "/films/reel", IfVersion: reel.Version}, meta.OK},
		{maker, meta.Request{Path: "/index/films/reel", IfInode: reel.Inode}, meta.OK},
		{maker, meta.Request{Path: "/index/films/reel", Lease: lease.ID}, meta.OK},
		{maker, meta.Request{Path: "/index/films", Flags: meta.Follow, IfInode: reel.Parent}, meta.OK},
		{maker, meta.Request{Path: "/index/films", IfInode: reel.Parent}, meta.VersionMismatch},
		{maker, meta.Request{Path: "/index", IfInode: reel.Parent}, meta.VersionMismatch},
	} {
		c.r.Op = meta.OpSetAttr
		expect(t, errorOf(c.by.Do(ctx, &c.r)), c.want)
	}
}

func TestTheRootIsOneThroughAHandle(t *testing.T) {
	cells, admin := threeCells(t)
	ctx, ada := t.Context(), join(t, cells[0], gatewaytest.User, ample)
	must(admin.MakeVolume(ctx, "/films", 0o755, "cell-1"))
	expect(t, admin.Rename(ctx, "/films", "/reels", 0), meta.OK)
	must(admin.Create(ctx, "/reels/one", 0o644, client.Content{}))
	for _, path := range []string{"/", "/reels"} {
		handle := must(admin.Open(ctx, path, meta.Read))
		if got, want := admin.outcome(meta.Request{Op: meta.OpList, Handle: handle.ID}), admin.outcome(meta.Request{Op: meta.OpList, Path: path}); got != want {
			t.Errorf("%s lists as %s, and by its path as %s", path, got, want)
		}
		must(admin.Do(ctx, &meta.Request{Op: meta.OpSetAttr, Handle: handle.ID, Set: meta.SetMode, Mode: 0o755}))
	}
	expect(t, errorOf(ada.MakeVolume(ctx, "/films", 0o755, "cell-1")), meta.AccessDenied)
}

func TestAHoldOnTheRootCoversTheVaultsOfEveryCell(t *testing.T) {
	cells, u := threeCells(t)
	ctx := t.Context()
	must(u.MakeVolume(ctx, "/deeds", 0o755, "cell-2"))
	must(u.MakeVault(ctx, "/deeds", 0, 0, time.Hour))
	will := must(u.Create(ctx, "/deeds/will", 0o644, client.Content{Size: 1}))
	// An earlier try reached only the first cell.
	cells[0].Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpHold, Name: "inquiry"}})
	if holds := must(u.client.InheritedHolds(ctx, will)); len(holds) != 0 {
		t.Errorf("another cell's hold is shown: %v", holds)
	}
	must(u.Hold(ctx, "/", "inquiry"))
	if holds := must(u.client.InheritedHolds(ctx, will)); !slices.Equal(holds, []client.InheritedHold{{Name: "inquiry", From: "/"}}) {
		t.Errorf("it inherits %v", holds)
	}
	expect(t, u.Unlink(ctx, "/deeds/will"), meta.Retained)
	expect(t, errorOf(u.Hold(ctx, "/", "inquiry")), meta.Exists)
	must(u.Unhold(ctx, "/", "inquiry"))
	expect(t, errorOf(u.Unhold(ctx, "/", "inquiry")), meta.NotFound)
	expect(t, u.Unlink(ctx, "/deeds/will"), meta.OK)
}

func TestALinkWithinACellIsOneStep(t *testing.T) {
	cells, u := threeCells(t)
	ctx := t.Context()
	must(u.MakeVolume(ctx, "/v", 0o755, "cell-1"))
	must(u.Mkdir(ctx, "/v/d", 0o755))
	must(u.Create(ctx, "/v/d/file", 0o644, client.Content{}))
	newcomer := join(t, cells[0], gatewaytest.Admin, ample)
	expect(t, errorOf(newcomer.Link(ctx, "/v/d/missing", "/v/d/file/link")), meta.NotFound)

	// Once the directory has left its path, no link can be made by that path.
	interposeOnce(cells[1], func(call meta.Call) bool { return call.Op == meta.OpLink }, meta.Request{Op: meta.OpRename, Path: "/v/d", ToPath: "/v/e"})
	expect(t, errorOf(u.Link(ctx, "/v/d/file", "/v/d/link")), meta.NotFound)
}

// overtake has a write reach all three cells between the first and the second step of the next one with op.
func overtake(cells []*gatewaytest.Cell, op meta.Op, write meta.Request) {
	atNth(cells[1], op, 1, func() gatewaytest.Fate {
		call := meta.Call{Caller: gatewaytest.Admin, Request: write}
		cells[0].Plant(call)
		cells[1].Interpose(call)
		cells[2].Plant(call)
		return gatewaytest.Answered
	})
}

func TestOverlappingChangesLeaveEveryCellsRootAlike(t *testing.T) {
	hold, lift := meta.Request{Op: meta.OpHold, Name: "case"}, meta.Request{Op: meta.OpUnhold, Name: "case"}
	shut, open := meta.Request{Op: meta.OpSetAttr, Set: meta.SetMode, Mode: 0o700}, meta.Request{Op: meta.OpSetAttr, Set: meta.SetMode, Mode: 0o755}
	for _, writes := range [][2]meta.Request{{lift, hold}, {hold, lift}, {shut, open}} {
		slow, quick := writes[0], writes[1]
		cells, u := threeCells(t)
		u.outcome(quick)
		overtake(cells, slow.Op, quick)
		must(u.Do(t.Context(), &slow))
		first := must(u.client.Stat(t.Context(), "/"))
		for i := range cells {
			root := must(byGRPC(t, cells, i, gatewaytest.Admin).Stat(t.Context(), &api.PathRequest{Path: "/"}))
			if root.Mode != first.Mode || !slices.Equal(root.Holds, first.Holds) {
				t.Errorf("after a slow %v, cell %d has mode %o and the holds %v, and the first %o and %v", slow.Op, i, root.Mode, root.Holds, first.Mode, first.Holds)
			}
		}
	}
}

func TestAMissingSourceCountsBeforeATakenTopLevelName(t *testing.T) {
	_, several := threeCells(t)
	one := join(t, gatewaytest.Start(t, 1), gatewaytest.Admin, ample)
	for _, r := range []meta.Request{
		{Op: meta.OpMkdir, Path: "/v", Mode: 0o755},
		{Op: meta.OpCreate, Path: "/v/f", Mode: 0o644},
		{Op: meta.OpRename, Path: "/v/missing", ToPath: "/v", Flags: meta.NoReplace},
		{Op: meta.OpLink, Path: "/v/missing", ToPath: "/v"},
		{Op: meta.OpLink, Path: "/v/f", ToPath: "/v"},
		{Op: meta.OpLink, Path: "/v/f", ToPath: "/v", IfTarget: 1 << 50},
		{Op: meta.OpRename, Path: "/v/f", ToPath: "/v", Flags: meta.NoReplace},
		{Op: meta.OpRename, Path: "/v/f", ToPath: "/v", Flags: meta.NoReplace, IfVersion: 1 << 50},
		{Op: meta.OpRename, Path: "/v/f", ToPath: "/v", Flags: meta.NoReplace, IfTargetVersion: 1 << 50},
	} {
		if got, want := several.outcome(r), one.outcome(r); got != want {
			t.Errorf("%v of %s gives %s, and in one cell %s", r.Op, r.Path, got, want)
		}
	}
}
