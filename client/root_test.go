package client_test

import (
	"testing"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// interposeOnce runs an administrator's writes just before the first call that matches.
func interposeOnce(cell *gatewaytest.Cell, matches func(meta.Call) bool, writes ...meta.Request) {
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if matches(calls[0]) {
			for _, write := range writes {
				cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: write})
			}
			writes = nil
		}
		return gatewaytest.Answered
	})
}

// The file moves from the target to the source between the client's reads of the two.
func TestARenameToTheTopThatIsConfirmedHasHappened(t *testing.T) {
	cells, u := threeCells(t)
	ctx := t.Context()
	dir := must(u.MakeVolume(ctx, "/v", 0o755, "cell-0"))
	must(u.Create(ctx, "/file", 0o644, client.Content{}))
	readsSource := func(call meta.Call) bool { return call.At == dir.Inode }
	interposeOnce(cells[0], readsSource, meta.Request{Op: meta.OpRename, Path: "/file", ToPath: "/v/file"})
	expect(t, u.Rename(ctx, "/v/file", "/file", 0), meta.OK)
	expect(t, errorOf(u.client.Stat(ctx, "/file")), meta.OK)
	expect(t, errorOf(u.client.Stat(ctx, "/v/file")), meta.NotFound)
}

func TestARenameOfAnInodeOntoItselfIsAnsweredByTheCell(t *testing.T) {
	cells, u := threeCells(t)
	ctx := t.Context()
	must(u.MakeVolume(ctx, "/v", 0o755, "cell-0"))
	must(u.Create(ctx, "/file", 0o644, client.Content{}))
	must(u.Link(ctx, "/file", "/v/file"))
	expect(t, u.Rename(ctx, "/v/.", "/v", 0), meta.Invalid)
	expect(t, u.Rename(ctx, "/v", "/v", 0), meta.OK)
	expect(t, u.Rename(ctx, "/v", "/v", meta.Exchange), meta.OK)
	expect(t, u.Rename(ctx, "/v/file", "/file", 0), meta.OK)
	rename := meta.Request{Op: meta.OpRename, Path: "/v/file", ToPath: "/file", Lease: 12345}
	expect(t, errorOf(u.Do(ctx, &rename)), meta.LeaseLost)

	// The name moves to another cell just before the rename runs, which must not replace the forward.
	interposeOnce(cells[0], func(call meta.Call) bool { return call.Op == meta.OpRename },
		meta.Request{Op: meta.OpUnlink, Path: "/file"},
		meta.Request{Op: meta.OpSymlink, Path: "/file", Value: "file/moved-to-cell-1/in-place-of-0"})
	cells[1].Decide(func(int, []meta.Call) gatewaytest.Fate {
		cells[1].Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpMkdir, Path: "/file"}})
		return gatewaytest.Answered
	})
	expect(t, u.Rename(ctx, "/v/file", "/file", 0), meta.CrossVolume)
}
