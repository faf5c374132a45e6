package archive

import (
	"slices"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func renames(calls []meta.Call) bool {
	return slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == meta.OpRename })
}

func TestAHoldDuringADepositLocksNoPartialFile(t *testing.T) {
	r := newRig(t)
	r.shell("echo deed > f")
	r.makeVault(time.Hour)
	hold := sync.OnceFunc(func() {
		r.cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpHold, Path: "/vault", Name: "case"}})
	})
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if renames(calls) {
			hold()
		}
		return gatewaytest.Answered
	})
	r.put("f", "/vault/f")
	r.equal("the deposits", r.find("/vault", Query{}, "type", "f", "size", "+0"), []string{"/vault/f"})
	r.equal("the holds", must(r.client.Stat(t.Context(), "/vault")).Holds, []string{"case"})
	if left := r.find("/vault", Query{}, "name", PartialPrefix+"*", "size", "+0"); left != nil {
		t.Errorf("a whole file is kept under its partial name: %q", left)
	}
}
