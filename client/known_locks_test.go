//go:build known

package client_test

import (
	"fmt"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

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
