package client_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/core/forward"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestANameWithNoVoucherWaitsForAnAdministratorAfterALoss(t *testing.T) {
	cells := gatewaytest.Start(t, 1).Grow(2)
	plant := func(cell int, r meta.Request) { cells[cell].Plant(meta.Call{Caller: gatewaytest.User, Request: r}) }
	// A volume of an older release or of a backup may have no voucher. It needs none while it has its forward.
	plant(0, meta.Request{Op: meta.OpSymlink, Path: "old", Value: forward.Target("old", 1, 0)})
	for _, name := range []string{"old", "lost", "stray", "twice"} {
		plant(1, meta.Request{Op: meta.OpMkdir, Path: name, Mode: 0o755})
	}
	plant(2, meta.Request{Op: meta.OpMkdir, Path: "twice", Mode: 0o755})
	admin, user, ctx := join(t, cells[0], gatewaytest.Admin, ample), join(t, cells[0], gatewaytest.User, ample), t.Context()
	alarms := func() string { return strings.Join(must(admin.client.Status(ctx)).Cells[0].Alarms, "") }
	cellOf := func(path string) int { return meta.CellOf(must(user.client.Stat(ctx, path)).Inode) }
	cells[0].Leap()
	gatewaytest.Eventually(t, "the alarm", func() bool {
		now := alarms()
		return strings.Contains(now, `["lost" "stray" "twice"]`) && !strings.Contains(now, "compare its root")
	})

	for _, r := range []meta.Request{{Op: meta.OpStat, Path: "/lost"}, {Op: meta.OpStat, Path: "/lost/f"}, {Op: meta.OpMkdir, Path: "/stray"}, {Op: meta.OpCreate, Path: "/stray/f"}} {
		_, err := user.Do(ctx, &r)
		if !errors.Is(err, client.ErrUndecided) {
			t.Errorf("%v of %s gave %v", r.Op, r.Path, err)
		}
	}
	expect(t, codeIn(byGRPC(t, cells, 1, gatewaytest.User).Mkdir(ctx, &api.MkdirRequest{Path: "/stray"})), meta.NotPermitted)
	expect(t, codeOfDecision(user.client.AdoptVolume(ctx, "/lost", "")), meta.NotPermitted)
	expect(t, codeOfDecision(admin.client.DropVolume(ctx, "/old")), meta.Invalid)
	must(user.Mkdir(ctx, "/free", 0o755))
	var listed []string
	for entry, err := range user.client.List(ctx, "/") {
		listed = append(listed, must(entry, err).Name)
	}
	if !slices.Equal(listed, []string{"free", "lost", "old", "stray", "twice"}) {
		t.Errorf("the root lists %q", listed)
	}

	must(admin.client.AdoptVolume(ctx, "/lost", ""))
	expect(t, codeOfDecision(admin.client.AdoptVolume(ctx, "/twice", "")), meta.Invalid)
	must(admin.client.AdoptVolume(ctx, "/twice", "cell-2"))
	must(admin.client.DropVolume(ctx, "/stray"))
	if found := []int{cellOf("/old"), cellOf("/lost"), cellOf("/twice")}; !slices.Equal(found, []int{1, 1, 2}) {
		t.Errorf("the volumes are found in the cells %v", found)
	}
	_, err := user.client.Stat(ctx, "/stray")
	expect(t, err, meta.NotFound)
	gatewaytest.Eventually(t, "the end of the alarm", func() bool { return !strings.Contains(alarms(), "undecided") })
}

func codeOfDecision(_ []string, err error) error { return err }

func TestAClientThatKnewAnEntryFollowsTheDecisionAgainstIt(t *testing.T) {
	cells := gatewaytest.Start(t, 1).Grow(2)
	plant := func(cell int, r meta.Request) { cells[cell].Plant(meta.Call{Caller: gatewaytest.Admin, Request: r}) }
	admin, ctx := join(t, cells[0], gatewaytest.Admin, ample), t.Context()
	uses := map[string]meta.Op{"stat": meta.OpStat, "create": meta.OpCreate, "twice": meta.OpStat, "locked": meta.OpStat}
	veteran := join(t, cells[0], gatewaytest.Admin, ample)
	for name := range uses {
		plant(0, meta.Request{Op: meta.OpSymlink, Path: name, Value: forward.Target(name, 1, 0)})
		plant(1, meta.Request{Op: meta.OpCreate, Path: name, Mode: 0o644})
		must(veteran.client.Stat(ctx, name))
		plant(0, meta.Request{Op: meta.OpUnlink, Path: name})
	}
	plant(0, meta.Request{Op: meta.OpSymlink, Path: "dir", Value: forward.Target("dir", 1, 0)})
	plant(1, meta.Request{Op: meta.OpMkdir, Path: "dir", Mode: 0o755})
	must(veteran.client.Stat(ctx, "dir"))
	plant(0, meta.Request{Op: meta.OpUnlink, Path: "dir"})
	uses["dir/f"] = meta.OpCreate
	plant(1, meta.Request{Op: meta.OpHold, Path: "locked", Name: "case"})
	plant(2, meta.Request{Op: meta.OpCreate, Path: "twice", Mode: 0o644})
	for cell := range 2 {
		plant(1+cell, meta.Request{Op: meta.OpHold, Path: "twice", Name: "case"})
	}
	cells[0].Leap()
	gatewaytest.Eventually(t, "the mending", func() bool {
		alarms := strings.Join(must(admin.client.Status(ctx)).Cells[0].Alarms, "")
		return strings.Contains(alarms, "5 top-level names") && !strings.Contains(alarms, "compare its root")
	})

	expect(t, codeOfDecision(admin.client.DropVolume(ctx, "/locked")), meta.Retained)
	must(admin.client.AdoptVolume(ctx, "/locked", ""))
	renamed := must(admin.client.AdoptVolume(ctx, "/twice", "cell-2"))
	for _, name := range []string{"stat", "create", "dir"} {
		renamed = append(renamed, must(admin.client.DropVolume(ctx, name))...)
	}
	must(admin.Do(ctx, &meta.Request{Op: meta.OpCreate, Path: "stat"}))
	must(admin.MakeVolume(ctx, "/dir", 0o755, "cell-2"))
	for name, use := range uses {
		found := must(veteran.Do(ctx, &meta.Request{Op: use, Path: name})).Attr.Inode
		want := must(join(t, cells[0], gatewaytest.Admin, ample).client.Stat(ctx, name)).Inode
		if found != want {
			t.Errorf("/%s is inode %d to the client that knew it, and %d to a new one", name, found, want)
		}
	}
	for _, path := range renamed {
		if meta.CellOf(must(veteran.client.Stat(ctx, path)).Inode) != 1 {
			t.Errorf("%s is not the entry that lost its name", path)
		}
	}
	if len(renamed) != 4 {
		t.Errorf("the renamed entries are %q", renamed)
	}
}
