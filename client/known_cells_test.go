//go:build known

package client_test

import (
	"errors"
	"testing"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestANumberedWriteThatTheClientRefusedGetsTheSameRefusalAgain(t *testing.T) {
	u, ctx := inTwoCells(t), t.Context()
	must(u.Symlink(ctx, "/one", "/zero/link"))
	create := meta.Request{Op: meta.OpCreate, Path: "/zero/link/g", Session: u.ownSession(t), ID: 1}
	expect(t, errorOf(u.client.Do(ctx, &create)), meta.CrossVolume)
	must(0, u.Unlink(ctx, "/zero/link"))
	must(u.Mkdir(ctx, "/zero/link", 0o755))
	if _, err := u.client.Do(ctx, &create); !errors.Is(err, meta.CrossVolume) {
		t.Errorf("the retry got another refusal: %v", err)
	}
}

func TestTheRootIsNotStaleWhileTheFirstCellIsDown(t *testing.T) {
	cells, u := threeCells(t)
	set := must(u.SetXattr(t.Context(), "/", "user.note", "confirmed"))
	cells[0].Gateways[0].Kill()
	if got, err := u.client.Stat(t.Context(), "/"); err == nil && got.Version != set.Version {
		t.Errorf("the root lacks a confirmed change: got %+v after %+v", got, set)
	}
}

func TestAPipelineGivesALaterHolderAHigherToken(t *testing.T) {
	cells, u := threeCells(t)
	ctx, second := t.Context(), byGRPC(t, cells, 1, gatewaytest.Admin)
	must(u.MakeVolume(ctx, "/films", 0o755, "cell-1"))
	earlier := must(u.Acquire(ctx, "/films", meta.Exclusive, ample))
	must(0, earlier.Release(ctx))
	session := inOneFrame(t, second, meta.Request{Op: meta.OpOpenSession, TTL: 600_000}).Session
	later := inOneFrame(t, second, meta.Request{Op: meta.OpAcquire, Path: "films", LeaseMode: meta.Exclusive, TTL: 600_000, Session: session, ID: 1})
	if later.Code != meta.OK {
		t.Fatal(later.Code)
	}
	if later.Lease.ID <= earlier.ID {
		t.Errorf("the lower token %d was granted after %d", later.Lease.ID, earlier.ID)
	}
}

func TestARenameInASessionNeverFailsAGuardThatItDidNotGive(t *testing.T) {
	cells, u := threeCells(t)
	must(u.Create(t.Context(), "/current", 0o644, client.Content{}))
	must(u.Create(t.Context(), "/new", 0o644, client.Content{}))
	rename := &api.RenameRequest{Path: "/new", ToPath: "/current", Session: u.ownSession(t), RequestId: 1}
	justBefore(cells[0], meta.OpRename, meta.Request{Op: meta.OpUnlink, Path: "current"}, meta.Request{Op: meta.OpCreate, Path: "current"})
	if err := codeIn(byGRPC(t, cells, 0, gatewaytest.Admin).Rename(t.Context(), rename)); err != nil {
		t.Errorf("a rename with no guard got %v", err)
	}
}

func TestNoUserMakesAStrayThroughASymlinkOfTheSameFrame(t *testing.T) {
	cells, admin := threeCells(t)
	must(admin.MakeVolume(t.Context(), "/deeds", 0o755, "cell-0"))
	must(join(t, cells[0], gatewaytest.User, ample).MakeVolume(t.Context(), "/hers", 0o755, "cell-1"))
	made := inOneFrame(t, byGRPC(t, cells, 1, gatewaytest.User),
		meta.Request{Op: meta.OpSymlink, Path: "hers/up", Value: "/"}, meta.Request{Op: meta.OpMkdir, Path: "hers/up/deeds"})
	if made.Code == meta.OK {
		t.Error("a user has made a stray")
	}
}

func TestARetriedUnholdGetsItsFirstAnswerThoughTheHoldIsBack(t *testing.T) {
	cells := []*gatewaytest.Cell{gatewaytest.Start(t, 1)}
	u, ctx := join(t, cells[0], gatewaytest.Admin, ample), t.Context()
	linkEverywhere(t, u.Session)
	must(u.Hold(ctx, "/d0/f", "case"))
	unhold := meta.Request{Op: meta.OpUnhold, Path: "/d0/f", Name: "case", Session: u.ownSession(t), ID: 1}
	must(u.client.Do(ctx, &unhold))
	must(u.Hold(ctx, "/d0/f", "case"))
	if again := inOneFrame(t, byGRPC(t, cells, 0, gatewaytest.Admin), unhold); again.Code != meta.OK {
		t.Errorf("the retry of a confirmed Unhold got %v", again.Code)
	}
}
