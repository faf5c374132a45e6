package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestASymlinkToTheRootLeadsToTheOneRoot(t *testing.T) {
	for _, target := range []string{"/", "..", "../.", "up", "/deeds/up"} {
		t.Run(target, func(t *testing.T) {
			cells, u := threeCells(t)
			ctx, ada := t.Context(), join(t, cells[0], gatewaytest.User, ample)
			must(u.MakeVolume(ctx, "/films", 0o755, "cell-1"))
			must(u.MakeVolume(ctx, "/deeds", 0o755, "cell-2"))
			must(u.Mkdir(ctx, "/deeds/vault", 0o755))
			must(u.MakeVault(ctx, "/deeds/vault", 0, 0, time.Hour))
			must(u.Create(ctx, "/deeds/vault/will", 0o644, client.Content{Size: 1}))
			must(u.Symlink(ctx, "/", "/films/up"))
			must(u.Symlink(ctx, "/", "/deeds/up"))
			const link = "/films/top"
			must(u.Symlink(ctx, target, link))

			must(u.Acquire(ctx, "/", meta.Exclusive, ample))
			rival := join(t, cells[0], gatewaytest.Admin, ample)
			expect(t, errorOf(rival.Acquire(ctx, link, meta.Exclusive, ample)), meta.Conflict)
			must(must(u.Open(ctx, "/", meta.Read)).Lock(ctx, meta.Flock, meta.Range{}, meta.Exclusive, ample))
			expect(t, errorOf(must(rival.Open(ctx, link, meta.Read)).Lock(ctx, meta.Flock, meta.Range{}, meta.Exclusive, ample)), meta.Conflict)

			must(u.SetXattr(ctx, link, "user.note", "x"))
			expect(t, errorOf(u.client.GetXattr(ctx, "/", "user.note")), meta.OK)
			expect(t, errorOf(u.client.GetXattr(ctx, link, "user.note")), meta.OK)
			expect(t, errorOf(u.client.Watch(ctx, link, 0)), meta.CrossVolume)
			if got, want := u.outcome(meta.Request{Op: meta.OpList, Path: link, Flags: meta.Follow}), u.outcome(meta.Request{Op: meta.OpList}); got != want {
				t.Errorf("the link lists as %s, and the root as %s", got, want)
			}
			must(u.Chmod(ctx, link, 0o755))
			expect(t, errorOf(ada.MakeVolume(ctx, "/hers", 0o755, "cell-0")), meta.AccessDenied)
			must(u.Hold(ctx, link, "inquiry"))
			expect(t, errorOf(u.Hold(ctx, "/", "inquiry")), meta.Exists)
			expect(t, u.Unlink(ctx, "/deeds/vault/will"), meta.Retained)
		})
	}
}

func TestAPathThatComesToLeadToTheRootGivesNoSecondLease(t *testing.T) {
	cells, u := threeCells(t)
	ctx, rival := t.Context(), join(t, cells[0], gatewaytest.Admin, ample)
	must(u.MakeVolume(ctx, "/films", 0o755, "cell-1"))
	must(u.Create(ctx, "/films/file", 0o644, client.Content{}))
	must(u.Acquire(ctx, "/", meta.Exclusive, ample))
	for _, path := range []string{"/films/file", "/films/missing"} {
		interposeOnce(cells[1], func(call meta.Call) bool { return call.Op == meta.OpAcquire },
			meta.Request{Op: meta.OpUnlink, Path: path}, meta.Request{Op: meta.OpSymlink, Path: path, Value: "/"})
		expect(t, errorOf(rival.Acquire(ctx, path, meta.Exclusive, ample)), meta.Conflict)
	}
}

// Hundreds of reads would outlast the patience of a distant client, which would then report an outage.
func TestALoopOfSymlinksIsFoundInFewReads(t *testing.T) {
	cells, u := threeCells(t)
	ctx := t.Context()
	must(u.MakeVolume(ctx, "/v", 0o755, "cell-1"))
	must(u.Symlink(ctx, "scans/1871", "/v/scans"))
	must(u.Symlink(ctx, "/v/self", "/v/self"))
	var asked atomic.Int64
	cells[1].Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, call := range calls {
			if call.Path != "" {
				asked.Add(1)
			}
		}
		return gatewaytest.Answered
	})
	for _, path := range []string{"/v/scans/x", "/v/self/x", "/v/scans/../x"} {
		for _, op := range []meta.Op{meta.OpStat, meta.OpMkdir, meta.OpRename} {
			asked.Store(0)
			_, err := u.Do(ctx, &meta.Request{Op: op, Path: path, ToPath: "/w"})
			if err != meta.Loop || asked.Load() > 4*meta.HeavySymlinks {
				t.Errorf("%v %s gave %v after %d requests", op, path, err, asked.Load())
			}
		}
	}
}
