//go:build known

package main

import (
	"io"
	"testing"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestAFileThatMovesBehindACountIsCounted(t *testing.T) {
	cell, c, s := startWithSession(t)
	ctx := t.Context()
	must(s.MkdirAll(ctx, "/v/z", 0o755))
	last := must(c.Stat(ctx, "/v/z"))
	must(s.Create(ctx, "/v/z/large", 0o644, client.Content{Size: 1 << 40}))
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if calls[0].Op == meta.OpList && calls[0].At == last.Inode {
			cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpRename, Path: "/v/z/large", ToPath: "/v/large"}})
		}
		return gatewaytest.Answered
	})
	err := runLine(t, io.Discard, "quota set /v --bytes 1M")
	usage := must(s.Do(ctx, &meta.Request{Op: meta.OpUsage, Path: "/v"})).Usage
	if err == nil && usage.Bytes < 1<<40 {
		t.Errorf("a file of 1 TiB was not counted: %+v", usage)
	}
}
