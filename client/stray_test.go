package client_test

import (
	"errors"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

var mallory = meta.Caller{Name: "mallory", User: meta.User{UID: 1666, GID: 1666}}

// withStray gives /maps/deed to the first cell. In the second, Mallory forges it by requests that no client routes.
func withStray(t *testing.T) ([]*gatewaytest.Cell, user) {
	cells, admin := threeCells(t)
	must(admin.MakeVolume(t.Context(), "/maps", 0o755, "cell-0"))
	must(admin.Create(t.Context(), "/maps/deed", 0o666, client.Content{Locator: "genuine"}))
	cells[1].Plant(meta.Call{Caller: mallory, Request: meta.Request{Op: meta.OpMkdir, Path: "maps", Mode: 0o755}})
	cells[1].Plant(meta.Call{Caller: mallory, Request: meta.Request{Op: meta.OpCreate, Path: "maps/deed", Mode: 0o666, Value: "forged"}})
	return cells, admin
}

func TestNoSymlinkLeadsToAStray(t *testing.T) {
	_, u := withStray(t)
	ctx := t.Context()
	must(u.MakeVolume(ctx, "/index", 0o755, "cell-1"))
	for name, target := range map[string]string{"/index/absolute": "/maps", "/index/relative": "../maps"} {
		must(u.Symlink(ctx, target, name))
		if deed := must(u.client.Stat(ctx, name+"/deed")); deed.Locator != "genuine" {
			t.Errorf("%s leads to the deed that is %s", name, deed.Locator)
		}
		expect(t, errorOf(u.Link(ctx, name+"/deed", name+"-link")), meta.CrossVolume)
	}
}

func TestTheRootListsNoStrayInAVolumesPlace(t *testing.T) {
	_, u := withStray(t)
	for range 20 {
		for entry, err := range u.client.List(t.Context(), "/") {
			if must(entry, err).Attr.UID == mallory.UID {
				t.Fatal("the root lists the stray")
			}
		}
	}
}

func TestAStrayMisleadsNobodyWhileTheFirstCellIsDown(t *testing.T) {
	cells, old := withStray(t)
	ctx := t.Context()
	// She may also move up a directory of root's that she can write.
	must(old.MakeVolume(ctx, "/wills", 0o755, "cell-0"))
	must(old.MakeVolume(ctx, "/inbox", 0o777, "cell-1"))
	must(old.Mkdir(ctx, "/inbox/open", 0o777))
	cells[1].Plant(meta.Call{Caller: mallory, Request: meta.Request{Op: meta.OpRename, Path: "inbox/open", ToPath: "wills"}})
	cells[0].Gateways[0].Kill()
	u := join(t, cells[0], gatewaytest.Admin, time.Second)
	for _, request := range []meta.Request{{Path: "/maps", As: &mallory.User}, {Path: "/maps/deed"}, {Path: "/wills"}} {
		request.Op = meta.OpStat
		reply, err := u.client.Do(ctx, &request)
		if !errors.Is(err, meta.NoMajority) {
			t.Errorf("%s gives %+v, %v", request.Path, reply, err)
		}
	}
}

func TestAUsersVolumeServesWithoutTheFirstCellIfNobodyCanHaveForgedIt(t *testing.T) {
	for _, rootIsClosed := range []bool{false, true} {
		cells, admin := threeCells(t)
		must(join(t, cells[0], gatewaytest.User, ample).MakeVolume(t.Context(), "/films", 0o755, "cell-1"))
		reader := gatewaytest.User
		if rootIsClosed {
			must(admin.Chmod(t.Context(), "/", 0o755))
			reader = mallory
		}
		cells[0].Gateways[0].Kill()
		must(join(t, cells[0], reader, ample).client.Stat(t.Context(), "/films"))
	}
}

func TestAnOpenVolumeThatAnAdministratorMadeServesWithoutTheFirstCell(t *testing.T) {
	cells, admin := withStray(t)
	ctx := t.Context()
	old := join(t, cells[0], gatewaytest.User, ample)
	expect(t, errorOf(old.client.Stat(ctx, "/open")), meta.NotFound)
	must(admin.MakeVolume(ctx, "/open", 0o777, "cell-1"))
	must(admin.MakeVolume(ctx, "/opened", 0o755, "cell-1"))
	must(admin.Chmod(ctx, "/opened", 0o775))
	must(admin.MakeVolume(ctx, "/given", 0o755, "cell-2"))
	must(admin.Do(ctx, &meta.Request{Op: meta.OpSetAttr, Path: "/given", Set: meta.SetUID, UID: mallory.UID}))
	// What was vouched for under one name is a stray under another.
	must(admin.MakeVolume(ctx, "/wills", 0o755, "cell-0"))
	must(admin.MakeVolume(ctx, "/lent", 0o755, "cell-2"))
	must(admin.Do(ctx, &meta.Request{Op: meta.OpSetAttr, Path: "/lent", Set: meta.SetUID, UID: mallory.UID}))
	cells[2].Plant(meta.Call{Caller: mallory, Request: meta.Request{Op: meta.OpRename, Path: "lent", ToPath: "wills"}})
	cells[0].Gateways[0].Kill()

	u := join(t, cells[0], gatewaytest.User, ample)
	for _, path := range []string{"/open", "/opened", "/given"} {
		must(u.client.Stat(ctx, path))
	}
	must(old.client.Stat(ctx, "/open"))
	u = join(t, cells[0], gatewaytest.User, time.Second)
	for _, stray := range []string{"/maps", "/wills"} {
		expect(t, errorOf(u.client.Stat(ctx, stray)), meta.NoMajority)
	}
}

func TestAHiddenDigestCannotBeSet(t *testing.T) {
	u := join(t, gatewaytest.Start(t, 1), gatewaytest.Admin, ample)
	expect(t, errorOf(u.Create(t.Context(), "/copy", 0o644, client.Content{Size: 1, Digest: meta.HiddenDigest})), meta.Invalid)
}

func TestANewClientFindsAnotherUsersVolumeWithoutTheFirstCell(t *testing.T) {
	cells, _ := threeCells(t)
	owner := join(t, cells[0], gatewaytest.User, ample)
	must(owner.MakeVolume(t.Context(), "/films", 0o755, "cell-1"))
	must(owner.Mkdir(t.Context(), "/films/silent", 0o755))
	must(0, owner.Rename(t.Context(), "/films/silent", "/silent", 0))
	cells[0].Gateways[0].Kill()
	newcomer := join(t, cells[0], gatewaytest.Admin, 2*time.Second)
	for _, path := range []string{"/films", "/silent"} {
		_, err := newcomer.client.Stat(t.Context(), path)
		if err != nil {
			t.Errorf("%s, in a cell that serves, cannot be found: %v", path, err)
		}
	}
}

func TestNoStrayIsBelievedForItsOwnerOrForAClosedRoot(t *testing.T) {
	cells, admin := threeCells(t)
	ctx := t.Context()
	for name, maker := range map[string]meta.Caller{"roots": gatewaytest.Admin, "hers": gatewaytest.User} {
		must(admin.MakeVolume(ctx, name, 0o755, "cell-0"))
		cells[1].Plant(meta.Call{Caller: maker, Request: meta.Request{Op: meta.OpMkdir, Path: name, Mode: 0o755}})
	}
	must(admin.Chmod(ctx, "/", 0o755))
	cells[0].Gateways[0].Kill()
	u := join(t, cells[0], gatewaytest.User, time.Second)
	for _, path := range []string{"/roots", "/hers"} {
		expect(t, errorOf(u.client.Stat(ctx, path)), meta.NoMajority)
	}
}

func TestAClientFindsAVolumeWhoseForwardWasRemoved(t *testing.T) {
	cells, admin := threeCells(t)
	ctx := t.Context()
	must(admin.MakeVolume(ctx, "/films", 0o755, "cell-1"))
	var old [3]user
	for i := range old {
		old[i] = join(t, cells[0], gatewaytest.Admin, ample)
		must(old[i].client.Stat(ctx, "/films"))
	}
	expect(t, admin.Rmdir(ctx, "/films"), meta.OK)
	cells[0].Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpUnlink, Path: "films"}})
	must(join(t, cells[0], gatewaytest.Admin, ample).MakeVolume(ctx, "/films", 0o755, "cell-0"))

	expect(t, errorOf(old[0].Mkdir(ctx, "/films/silent", 0o755)), meta.OK)
	expect(t, errorOf(old[1].client.Lstat(ctx, "/films")), meta.OK)
	expect(t, errorOf(old[2].MakeVolume(ctx, "/films", 0o755, "cell-1")), meta.Exists)
}

func TestAVolumeThatHasComeBackToTheFirstCellOutlivesItsFormerHome(t *testing.T) {
	cells, maker := threeCells(t)
	ctx, old := t.Context(), join(t, cells[0], gatewaytest.Admin, time.Second)
	must(maker.MakeVolume(ctx, "/films", 0o775, "cell-1"))
	gatewaytest.Eventually(t, "the client has seen the volume", func() bool { return errorOf(old.client.Stat(ctx, "/films")) == nil })
	expect(t, maker.Rmdir(ctx, "/films"), meta.OK)
	must(maker.MakeVolume(ctx, "/films", 0o775, "cell-0"))
	must(maker.Create(ctx, "/films/reel", 0o644, client.Content{}))
	cells[1].Gateways[0].Kill()
	gatewaytest.Eventually(t, "the client finds the volume", func() bool { return errorOf(old.client.Stat(ctx, "/films/reel")) == nil })
}

func TestAUserWhoMayNotReadTheRootFindsAVolumeWithoutTheFirstCell(t *testing.T) {
	cells, admin := withStray(t)
	ctx := t.Context()
	must(admin.MakeVolume(ctx, "/films", 0o755, "cell-1"))
	must(admin.Chmod(ctx, "/", 0o711))
	cells[0].Gateways[0].Kill()
	u := join(t, cells[0], gatewaytest.User, time.Second)
	gatewaytest.Eventually(t, "she finds the volume", func() bool { return errorOf(u.client.Stat(ctx, "/films")) == nil })
	expect(t, errorOf(u.client.Stat(ctx, "/maps")), meta.NoMajority)

	second := must(join(t, cells[0], gatewaytest.User, ample).client.Admin("cell-1"))
	expect(t, errorOf(second.Do(ctx, &meta.Request{Op: meta.OpGetXattr, Name: meta.HomesXattr})), meta.AccessDenied)
}
