package client_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// replaceBeforeEach removes a path just before each call of an operation, and makes it anew by the next of some writes, or by the last.
func replaceBeforeEach(cell *gatewaytest.Cell, op meta.Op, path string, makers ...meta.Request) {
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, call := range calls {
			if call.Op != op || call.Path == "" {
				continue
			}
			maker := makers[0]
			maker.Path, maker.Mode = path, 0o644
			makers = makers[min(1, len(makers)-1):]
			for _, write := range []meta.Request{{Op: meta.OpUnlink, Path: path}, maker} {
				cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: write})
			}
		}
		return gatewaytest.Answered
	})
}

func TestAFileThatKeepsBeingReplacedCanBeOpenedLeasedAndChanged(t *testing.T) {
	cells, u := threeCells(t)
	ctx := t.Context()
	const path = "/site/index"
	must(u.MakeVolume(ctx, "/site", 0o755, "cell-1"))
	must(u.Create(ctx, path, 0o644, client.Content{}))
	for i, r := range []meta.Request{
		{Op: meta.OpOpen, Access: meta.Read},
		{Op: meta.OpAcquire, LeaseMode: meta.Exclusive, TTL: 60_000},
		{Op: meta.OpSetAttr, Set: meta.SetMode, Mode: 0o600},
	} {
		r.Path, r.Flags = path, meta.Follow
		replaceBeforeEach(cells[1], r.Op, path, meta.Request{Op: meta.OpCreate})
		expect(t, errorOf(u.Do(ctx, &r)), meta.OK)

		// A cell keeps its refusal of a request that the caller has numbered, so that has only one try.
		r.Session, r.ID = u.ID(), uint64(1000*meta.RetrySlots+500+i)
		expect(t, errorOf(u.client.Do(ctx, &r)), meta.OK)
	}
}

func TestAPathThatKeepsChangingAndEndsAtTheRootReachesTheOneRoot(t *testing.T) {
	for home, name := range []string{"cell-0", "cell-1"} {
		cells, u := threeCells(t)
		ctx, rival := t.Context(), join(t, cells[0], gatewaytest.Admin, ample)
		must(u.MakeVolume(ctx, "/site", 0o755, name))
		changing := func(op meta.Op) string {
			path := "/site/" + op.String()
			must(u.Create(ctx, path, 0o644, client.Content{}))
			replaceBeforeEach(cells[home], op, path, meta.Request{Op: meta.OpCreate}, meta.Request{Op: meta.OpSymlink, Value: "/"})
			return path
		}
		must(u.Acquire(ctx, changing(meta.OpAcquire), meta.Exclusive, ample))
		expect(t, errorOf(rival.Acquire(ctx, "/", meta.Exclusive, ample)), meta.Conflict)
		must(must(u.Open(ctx, changing(meta.OpOpen), meta.Read)).Lock(ctx, meta.Flock, meta.Range{}, meta.Exclusive, ample))
		expect(t, errorOf(must(rival.Open(ctx, "/", meta.Read)).Lock(ctx, meta.Flock, meta.Range{}, meta.Exclusive, ample)), meta.Conflict)
		must(u.SetXattr(ctx, changing(meta.OpSetXattr), "user.note", "x"))
		expect(t, errorOf(u.client.GetXattr(ctx, "/", "user.note")), meta.OK)
		must(u.Hold(ctx, changing(meta.OpHold), "inquiry"))
		for _, cell := range []string{"cell-0", "cell-1", "cell-2"} {
			root := must(must(u.client.Admin(cell)).Do(ctx, &meta.Request{Op: meta.OpStat}))
			if len(root.Attr.Holds) != 1 {
				t.Errorf("through a link in %s, the root of %s has the holds %q", name, cell, root.Attr.Holds)
			}
		}
	}
}

// A round trip for each name would outlast the patience of a distant client.
func TestTheNamesInASymlinksTargetAreReadTogether(t *testing.T) {
	cells, u := threeCells(t)
	ctx := t.Context()
	deep := "/v" + strings.Repeat("/d", 20)
	must(u.MakeVolume(ctx, "/v", 0o755, "cell-1"))
	must(u.MkdirAll(ctx, deep, 0o755))
	must(u.Symlink(ctx, deep, "/v/link"))
	var lastAsked atomic.Bool
	var firstRead atomic.Int64
	cells[1].Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		var firsts int64
		for _, call := range calls {
			switch "/" + call.Path {
			case deep:
				lastAsked.Store(true)
			case "/v/d":
				firsts++
			}
		}
		if firsts > 0 && !lastAsked.Load() {
			return gatewaytest.NoMajority
		}
		firstRead.Add(firsts)
		return gatewaytest.Answered
	})
	expect(t, errorOf(u.Chmod(ctx, "/v/link", 0o700)), meta.OK)
	if firstRead.Load() == 0 {
		t.Error("the first name was never read, so nothing was held back")
	}
}
