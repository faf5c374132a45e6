package client_test

import (
	"errors"
	"testing"

	"ledgerline/client"
	"ledgerline/meta"
)

func TestANumberedWriteThatTheClientRefusedGetsTheSameRefusalAgain(t *testing.T) {
	u, ctx := inTwoCells(t), t.Context()
	must(u.Symlink(ctx, "/one", "/zero/link"))
	create := meta.Request{Op: meta.OpCreate, Path: "/zero/link/g", Session: u.ownSession(t), ID: 1}
	expect(t, errorOf(u.client.Do(ctx, &create)), meta.CrossVolume)
	must(0, u.Unlink(ctx, "/zero/link"))
	must(u.Mkdir(ctx, "/zero/link", 0o755))
	if _, err := u.client.Do(ctx, &create); !errors.Is(err, meta.CrossVolume) {
		t.Errorf("the retry got another refusal: %v", err)
	}
}

func TestEachRefusalOfANumberedWriteOutlastsItsCause(t *testing.T) {
	for _, c := range []struct {
		target string
		write  meta.Request
		want   meta.Code
	}{
		{"/one", meta.Request{Op: meta.OpRename, Path: "/zero/f", ToPath: "/zero/link/g"}, meta.CrossVolume},
		{"/one", meta.Request{Op: meta.OpLink, Handle: 1, ToPath: "/zero/link/g"}, meta.CrossVolume},
		{"/zero/link", meta.Request{Op: meta.OpCreate, Path: "/zero/link/g"}, meta.Loop},
		{"f", meta.Request{Op: meta.OpCreate, Path: "/zero/link/../g"}, meta.NotDirectory},
		{"f", meta.Request{Op: meta.OpRename, Path: "/zero/link/x", ToPath: "/g"}, meta.NotDirectory},
		{"/one/f", meta.Request{Op: meta.OpRename, Path: "/zero/f", ToPath: "/zero/link/g"}, meta.CrossVolume},
	} {
		u, ctx := inTwoCells(t), t.Context()
		must(u.Symlink(ctx, c.target, "/zero/link"))
		c.write.Session, c.write.ID = u.ownSession(t), 2
		if c.write.Handle != 0 {
			c.write.Handle = must(u.client.Do(ctx, &meta.Request{Op: meta.OpOpen, Path: "/zero/f", Session: c.write.Session, ID: 1})).Handle
		}
		_, first := u.client.Do(ctx, &c.write)
		must(0, u.Unlink(ctx, "/zero/link"))
		must(u.Mkdir(ctx, "/zero/link", 0o755))
		must(u.Create(ctx, "/zero/link/x", 0o644, client.Content{}))
		if _, again := u.client.Do(ctx, &c.write); !errors.Is(first, c.want) || !errors.Is(again, c.want) {
			t.Errorf("%v of %q by way of %s got %v, and then %v", c.write.Op, c.write.Path, c.target, first, again)
		}
	}
}

func TestANumberedWriteStillFindsThatANameOfAnotherCellExisted(t *testing.T) {
	u, ctx := inTwoCells(t), t.Context()
	session := must(must(u.client.Admin("cell-1")).Do(ctx, &meta.Request{Op: meta.OpOpenSession, TTL: 600_000})).Session
	mkdir := meta.Request{Op: meta.OpMkdir, Path: "/zero", Session: session, ID: 1}
	expect(t, errorOf(u.client.Do(ctx, &mkdir)), meta.Exists)
	must(0, u.Rename(ctx, "/zero", "/moved", 0))
	expect(t, errorOf(u.client.Do(ctx, &mkdir)), meta.Exists)
}
