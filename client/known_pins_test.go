//go:build known

package client_test

import (
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// TestALockThatShowsProtectsEveryPath is explained in journal/bugs/J46-a-lock-in-doubt.md.
func TestALockThatShowsProtectsEveryPath(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	u, ctx := join(t, cell, gatewaytest.Admin, ample), t.Context()
	linkEverywhere(t, u.Session)
	atNth(cell, meta.OpPin, 1, func() gatewaytest.Fate { return gatewaytest.Overloaded })
	_, _ = u.client.Do(ctx, &meta.Request{Op: meta.OpHold, Path: "/d0/f", Name: "case"}) // whatever it says
	if len(must(u.client.Stat(ctx, "/d0/f")).Holds) > 0 && u.Rename(ctx, "/d3", "/moved", 0) == nil {
		t.Error("the hold shows, and the directory of one of its links was moved")
	}
}
