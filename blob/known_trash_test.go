//go:build known

package blob_test

import (
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestACollectionsWorkDoesNotFollowTheUnexpiredTrash(t *testing.T) {
	pagesBeside := func(unexpired int) int64 {
		a := newLargeArchive(t, t.TempDir())
		a.write("f", "garbage")
		a.unlink("f")
		a.cell.Skip(period + time.Minute)
		for range unexpired {
			for _, op := range []meta.Op{meta.OpCreate, meta.OpUnlink} {
				a.cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: op, Path: "g"}})
			}
		}
		var pages atomic.Int64
		a.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
			for _, call := range calls {
				if call.Op == meta.OpTrash {
					pages.Add(1)
				}
			}
			return gatewaytest.Answered
		})
		a.gives(blob.Collection{FromTrash: true, Examined: 1, Unreferenced: 1}, "after the period")
		return pages.Load()
	}
	if few, many := pagesBeside(1), pagesBeside(10_000); many > few+2 {
		t.Errorf("the same garbage took %d pages of trash, and not %d", many, few)
	}
}
