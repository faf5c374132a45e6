package client_test

import (
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestTwoRenamesGiveNoPathThatNeverWas(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	u, ctx := join(t, cell, gatewaytest.Admin, ample), t.Context()
	must(u.Mkdir(ctx, "/a", 0o755))
	dir := must(u.Mkdir(ctx, "/a/b", 0o755))
	atNth(cell, meta.OpStat, 2, func() gatewaytest.Fate {
		cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpRename, Path: "/a/b", ToPath: "/c"}})
		cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpRename, Path: "/a", ToPath: "/z"}})
		return gatewaytest.Answered
	})
	if path := must(u.client.PathOf(ctx, dir.Inode)); path != "/a/b" && path != "/c" {
		t.Errorf("the directory was never at %s", path)
	}
}
