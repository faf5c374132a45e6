package test

import (
	"path/filepath"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

func TestLocksAndFeedsSurviveARestore(t *testing.T) {
	a := &archive{rig: start(t, setup{})}
	ctx := a.patiently()
	check := func(_ *meta.Attr, err error) { t.Helper(); a.must(err) }
	session, err := a.client.OpenSession(ctx, time.Hour)
	a.must(err)
	for _, dir := range []string{"left", "held", "other", "sealed", "sparse"} {
		check(session.Mkdir(ctx, dir, 0o755))
	}
	a.must(session.SetQuota(ctx, "sparse", 10, 0))
	check(session.Create(ctx, "sparse/f", 0o644, client.Content{Size: meta.Uncounted}))
	check(session.Create(ctx, "held/f", 0o644, client.Content{}))
	check(session.Link(ctx, "held/f", "other/f"))
	cursor := a.do(meta.Request{Op: meta.OpWatch, Path: "other"}).Cursor
	check(session.Hold(ctx, "held/f", "inquiry"))
	check(session.Create(ctx, "sealed/f", 0o644, client.Content{Size: 1}))
	check(session.Link(ctx, "sealed/f", "sealed/again"))
	check(session.Retain(ctx, "sealed/f", meta.Compliance, time.Now().Add(time.Hour)))

	file := filepath.Join(t.TempDir(), "backup")
	a.mustCommand("export", file)
	a.mustCommand("fsck", file)
	a.restore(file)

	ctx = a.patiently()
	session, err = a.client.OpenSession(ctx, time.Hour)
	a.must(err)
	for _, dir := range []string{"held", "other", "sealed"} {
		err = session.Rename(ctx, dir, "moved", 0)
		if err != meta.Retained {
			t.Errorf("moving %s: %v", dir, err)
		}
	}
	usage, _, err := a.client.Usage(ctx, "sparse")
	if err != nil || usage.Bytes != meta.Uncounted {
		t.Errorf("the lost figure is now %+v, %v", usage, err)
	}
	old := a.do(meta.Request{Op: meta.OpChanges, Path: "other", Cursor: cursor})
	check(session.Unhold(ctx, "other/f", "inquiry"))
	later := a.do(meta.Request{Op: meta.OpChanges, Path: "other", Cursor: old.Cursor})
	// The old cell could have given out the next cursor.
	_, err = a.client.Do(ctx, &meta.Request{Op: meta.OpChanges, Path: "other", Cursor: old.Cursor + 1})
	if len(old.Events) != 1 || len(later.Events) != 1 || err != meta.CursorExpired {
		t.Errorf("the old feed has %+v and then %+v, and a cursor between them gives %v", old.Events, later.Events, err)
	}
	a.must(session.Rename(ctx, "held", "moved", 0))
	a.mustCommand("fsck")
	a.expectEjectedOnly()
}
