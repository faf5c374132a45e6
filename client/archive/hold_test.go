package archive

import (
	"slices"
	"sync"
	"testing"
	"time"

	"ledgerline/client/walk"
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

func TestARepeatedSealCutsOffNoLaterSave(t *testing.T) {
	r := newRig(t)
	r.makeVault(time.Hour)
	empty := &r.send(meta.Request{Op: meta.OpCreate, Path: "/vault/f", Mode: 0o644}).Attr
	e := &placing{Entry: new(walk.Entry), in: &destination{attr: must(r.client.Stat(t.Context(), "/vault"))}, name: "f"}
	e.seal = sealOf(e, empty)
	r.overwrite("/vault/f", "later")
	p := newPutter(&Deposit{Session: r.session, Store: r.store}, r)
	p.ctx = t.Context()
	r.equal("the outcome", p.finishSeal(e, empty), errOvertaken)
	r.equal("the size", must(r.client.Stat(t.Context(), "/vault/f")).Size, uint64(len("later")))
}
