package blob_test

import (
	"fmt"
	"testing"

	"ledgerline/blob"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestTheStoreIsAssignedOnlyUnderAGuardHoweverBusyTheRootIs(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	made := 0
	a.cell.DecideWithCaches(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, call := range calls {
			if call.Op == meta.OpSetXattr && call.IfVersion == 0 {
				t.Error("the assignment was written with no guard, and so could undo a later one")
			}
		}
		made++
		if calls[0].Op == meta.OpSetXattr {
			a.cell.Interpose(meta.Call{Caller: gatewaytest.User, Request: meta.Request{Op: meta.OpMkdir, Path: fmt.Sprint(made)}})
		}
		return gatewaytest.Answered
	})
	moved := copyOfStore(t, where)
	a.fails(a.assign(moved), nil, "beside a writer in the root")
	a.fails(a.open(where), blob.ErrWrongStore, "the former store")
}
