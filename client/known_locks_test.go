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

// The gateway's Pin goes by the path, since the reply to a Rename does not say what has moved.
func TestARetentionThatAnOperatorMovesProtectsItsPathThoughItsParentMovesAtOnce(t *testing.T) {
	cell, ctx := gatewaytest.Start(t, 1), t.Context()
	admin, ada := join(t, cell, gatewaytest.Admin, ample), join(t, cell, gatewaytest.User, ample)
	must(ada.Mkdir(ctx, "/new", 0o755))
	must(ada.Mkdir(ctx, "/box", 0o755))
	must(ada.Create(ctx, "/box/f", 0o644, client.Content{}))
	must(ada.Retain(ctx, "/box/f", meta.Governance, time.Now().Add(time.Hour)))
	atNth(cell, meta.OpPin, 1, func() gatewaytest.Fate {
		cell.Interpose(meta.Call{Caller: gatewaytest.User, Request: meta.Request{Op: meta.OpRename, Path: "/new", ToPath: "/aside"}})
		return gatewaytest.Answered
	})
	expect(t, admin.Rename(ctx, "/box", "/new/box", meta.Override), meta.OK)
	if ada.Rename(ctx, "/aside", "/gone", 0) == nil {
		t.Error("the path of a retained file can still be freed")
	}
}
