package blob_test

import (
	"context"
	"strings"
	"testing"

	"ledgerline/blob"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestAnAssignThatFailsAtItsLastWriteReopensTheFormerStore(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	a.write("f", "text")
	copied := copyOfStore(t, where)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	a.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, call := range calls {
			if call.Op == meta.OpSetXattr && strings.Contains(call.Value, copied) {
				a.cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpMkdir, Path: "spoils the guard"}})
				interrupt()
			}
		}
		return gatewaytest.Answered
	})
	if blob.Assign(ctx, a.client, copied, blob.RequireContents) == nil {
		t.Fatal("the last write did not fail")
	}
	a.fails(a.open(where), nil, "opening the former store")
}
