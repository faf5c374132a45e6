//go:build known

package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestADepositThatWasSavedWithoutADigestSettles(t *testing.T) {
	for _, rules := range []meta.Rules{meta.Rules5, meta.Rules6} {
		cell, ctx := gatewaytest.StartUnder(t, 1, rules), t.Context()
		admin, ada := join(t, cell, gatewaytest.Admin, ample), join(t, cell, gatewaytest.User, ample)
		must(ada.Mkdir(ctx, "/vault", 0o755))
		must(admin.MakeVault(ctx, "/vault", meta.Compliance, time.Hour, time.Second))
		must(ada.CreateOpen(ctx, "/vault/deed", 0o644, meta.Write))
		must(ada.SetContent(ctx, "/vault/deed", client.Content{Size: 4096, Locator: "tape:17"}))
		saved := must(admin.client.Stat(ctx, "/vault/deed")).Version
		expect(t, ada.Close(ctx), meta.OK)
		awaitAttr(t, admin, "/vault/deed", func(a *meta.Attr) bool { return a.Version != saved })
		// The purge has closed the handle, so the deed is due before any later file.
		must(admin.Create(ctx, "/vault/later", 0o644, client.Content{}))
		awaitAttr(t, admin, "/vault/later", func(a *meta.Attr) bool { return a.RetainMode != 0 })

		_, err := admin.Do(ctx, &meta.Request{Op: meta.OpUnlink, Path: "/vault/deed"})
		if !errors.Is(err, meta.Retained) {
			t.Errorf("under rules %d the saved deposit was never locked: removing it gave %v", rules, err)
		}
	}
}

func awaitAttr(t *testing.T, u user, path string, holds func(*meta.Attr) bool) {
	t.Helper()
	deadline := time.Now().Add(ample)
	for !holds(must(u.client.Stat(t.Context(), path))) {
		if time.Now().After(deadline) {
			t.Fatalf("%s did not change in time", path)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestAnOwnerCannotKeepAHoldFromBeingLifted(t *testing.T) {
	cell, ctx := gatewaytest.Start(t, 1), t.Context()
	admin, ada := join(t, cell, gatewaytest.Admin, ample), join(t, cell, gatewaytest.User, ample)
	linkEverywhere(t, ada.Session)
	must(admin.Hold(ctx, "/d0/f", "case"))
	atNth(cell, meta.OpUnhold, 2, func() gatewaytest.Fate {
		cell.Interpose(meta.Call{Caller: gatewaytest.User, Request: meta.Request{Op: meta.OpRetain, Path: "/d0/f"}})
		return gatewaytest.Answered
	})
	_, err := admin.client.Do(ctx, &meta.Request{Op: meta.OpUnhold, Path: "/d0/f", Name: "case"})
	if holds := must(admin.client.Stat(ctx, "/d0/f")).Holds; len(holds) > 0 {
		t.Errorf("the owner has kept the holds %q in place: lifting gave %v", holds, err)
	}
}

func TestAHoldOnAFileInAThousandDirectoriesIsConfirmed(t *testing.T) {
	cell, ctx := gatewaytest.Start(t, 1), t.Context()
	admin := join(t, cell, gatewaytest.Admin, ample)
	must(admin.Create(ctx, "/f", 0o644, client.Content{}))
	for i := range 1000 {
		dir := fmt.Sprint("/", i)
		must(admin.Mkdir(ctx, dir, 0o755))
		must(admin.Link(ctx, "/f", dir+"/f"))
	}
	withUsualPatience := join(t, cell, gatewaytest.Admin, 0)
	cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
		time.Sleep(5 * time.Millisecond) // as a round of a real cell takes
		return gatewaytest.Answered
	})
	_, err := withUsualPatience.Hold(ctx, "/f", "case")
	if err != nil {
		t.Errorf("a healthy cell did not confirm the hold: %v", err)
	}
}

func TestARetentionBeneathADirectoryThatAnOperatorMovesProtectsItsNewPath(t *testing.T) {
	u, ctx := join(t, gatewaytest.Start(t, 1), gatewaytest.Admin, ample), t.Context()
	must(u.Mkdir(ctx, "/new", 0o755))
	must(u.Mkdir(ctx, "/box", 0o755))
	must(u.Create(ctx, "/box/f", 0o644, client.Content{}))
	must(u.Retain(ctx, "/box/f", meta.Governance, time.Now().Add(time.Hour)))
	expect(t, u.Rename(ctx, "/box", "/new/box", meta.Override), meta.OK)
	if u.Rename(ctx, "/new", "/gone", 0) == nil {
		t.Error("the new path of a retained file was freed")
	}
}
