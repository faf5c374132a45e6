package client_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"ledgerline/api"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/lab/frozen"
	"ledgerline/meta"
)

func TestAWatcherIsToldThatAnEndedFeedLostItsLastEvents(t *testing.T) {
	ctx := t.Context()
	c := dial(t, gatewaytest.Start(t, 1), ample)
	s := must(c.OpenSession(ctx, ample))
	for op, code := range map[meta.Op]meta.Code{meta.OpRmdir: meta.NotFound, meta.OpUnwatch: meta.Invalid} {
		dir := "/" + op.String()
		must(s.MkdirAll(ctx, dir+"/evidence", 0o755))
		watcher := must(c.Watch(ctx, dir, 0))
		expect(t, s.Rmdir(ctx, dir+"/evidence"), meta.OK)
		must(s.Do(ctx, &meta.Request{Op: op, Path: dir}))
		_, err := watcher.Next(ctx)
		if !errors.Is(err, meta.CursorExpired) || !errors.Is(err, code) {
			t.Errorf("after %v the watcher got %v, and not %v with a word of what it missed", op, err, code)
		}
	}
}

func TestAWatcherIsToldOfMissedChangesOfAWideFile(t *testing.T) {
	ctx := t.Context()
	cell := gatewaytest.Start(t, 1)
	c := dial(t, cell, ample)
	s := must(c.OpenSession(ctx, ample))
	must(s.MkdirAll(ctx, "/a/b/c", 0o755))
	must(s.Create(ctx, "/f", 0o644, client.Content{}))
	// Of these many links the purge visits only a few in each round, so the second change meets the first one's job.
	for i := range meta.MaxSpread {
		must(s.Do(ctx, &meta.Request{Op: meta.OpLink, Path: "/f", ToPath: fmt.Sprint("/a/b/c/", i)}))
	}
	watcher := must(c.Watch(ctx, "/", 0))
	var once sync.Once
	cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
		once.Do(func() {
			for _, name := range []string{"user.first", "user.second"} {
				cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpSetXattr, Path: "/f", Name: name, Flags: meta.Heavy}})
			}
		})
		return gatewaytest.Answered
	})
	event, err := watcher.Next(ctx)
	for err == nil && event.Detail.Text == "user.first" {
		event, err = watcher.Next(ctx)
	}
	if !errors.Is(err, client.ErrMissed) || !errors.Is(err, meta.CursorExpired) {
		t.Fatalf("the watcher got %+v, %v", event, err)
	}
	event = must(watcher.Next(ctx))
	if event.Detail.Text != "user.second" {
		t.Errorf("after the error the watcher went on at %+v", event)
	}
}

// swappedFeeds reads one change of /a, and puts another watched directory at that path, whose feed has the reader's cursor too.
func swappedFeeds(t *testing.T) (*client.Client, *client.Watcher) {
	ctx := t.Context()
	c := dial(t, gatewaytest.Start(t, 1), ample)
	s := must(c.OpenSession(ctx, ample))
	must(s.Mkdir(ctx, "/a", 0o755))
	must(s.Mkdir(ctx, "/b", 0o755))
	other := must(c.Watch(ctx, "/b", 0))
	watcher := must(c.Watch(ctx, "/a", 0))
	for i := range (watcher.Cursor()-other.Cursor())%meta.SlotCursors + 2 {
		must(s.Create(ctx, fmt.Sprint("/b/", i), 0o644, client.Content{}))
	}
	must(s.Create(ctx, "/a/read", 0o644, client.Content{}))
	must(s.Create(ctx, "/a/unread", 0o644, client.Content{}))
	must(watcher.Next(ctx))
	expect(t, s.Rename(ctx, "/a", "/b", meta.Exchange), meta.OK)
	return c, watcher
}

func TestAResumedWatcherKeepsToItsDirectory(t *testing.T) {
	c, watcher := swappedFeeds(t)
	event := must(c.Resume(watcher.Directory(), watcher.Cursor()).Next(t.Context()))
	if event.Path != "unread" {
		t.Errorf("the watcher went on at %q", event.Path)
	}
}

func TestACursorAndAPathGiveNoOtherDirectorysChanges(t *testing.T) {
	c, watcher := swappedFeeds(t)
	_, err := must(c.Watch(t.Context(), "/a", watcher.Cursor())).Next(t.Context())
	expect(t, err, meta.CursorExpired)
}

func TestAWideFilesChangeIsAboveEveryLinkOnceThatIsConfirmed(t *testing.T) {
	u, ctx := join(t, gatewaytest.Start(t, 1), gatewaytest.Admin, ample), t.Context()
	must(u.MkdirAll(ctx, "/a/b/c", 0o755))
	must(u.Mkdir(ctx, "/last", 0o755))
	must(u.Create(ctx, "/f", 0o644, client.Content{}))
	for i := range meta.MaxSpread {
		must(u.Link(ctx, "/f", fmt.Sprint("/a/b/c/", i)))
	}
	must(u.Link(ctx, "/f", "/last/f"))
	watcher := must(u.client.Watch(ctx, "/last", 0))
	must(u.Chmod(ctx, "/f", 0o600))
	changes := must(u.Do(ctx, &meta.Request{Op: meta.OpChanges, Path: "/last", Cursor: watcher.Cursor()}))
	if len(changes.Events) == 0 && !changes.More {
		t.Error("the change was confirmed, and the feed above another link neither has it nor says that it is pending")
	}
	if event := must(watcher.Next(ctx)); event.Path != "f" {
		t.Errorf("the watcher got %+v", event)
	}
}

func TestACursorAndAPathGiveNoChangesOfAnotherCell(t *testing.T) {
	cells, _ := threeCells(t)
	expectNoChangesOfAnotherCell(t, cells)
}

func expectNoChangesOfAnotherCell(t *testing.T, cells []*gatewaytest.Cell) {
	u, ctx := join(t, cells[0], gatewaytest.Admin, ample), t.Context()
	must(u.MakeVolume(ctx, "/one", 0o755, "cell-1"))
	must(u.MakeVolume(ctx, "/two", 0o755, "cell-2"))
	low, high := "/one", "/two"
	cursors := map[string]uint64{low: must(u.client.Watch(ctx, low, 0)).Cursor(), high: must(u.client.Watch(ctx, high, 0)).Cursor()}
	if cursors[low] > cursors[high] {
		low, high = high, low
	}
	for i := range min(cursors[high]-cursors[low], 1000) + 2 {
		must(u.Create(ctx, fmt.Sprint(low, "/", i), 0o644, client.Content{}))
	}
	expect(t, u.Rename(ctx, high, "/former", 0), meta.OK)
	expect(t, u.Rename(ctx, low, high, 0), meta.OK)
	event, err := must(u.client.Watch(ctx, high, cursors[high])).Next(ctx)
	if !errors.Is(err, meta.CursorExpired) {
		t.Errorf("the watcher went on in another directory's feed, at %q (%v)", event.Path, err)
	}

	// Its own feed takes the cursor, and so it does one more than an event's.
	cursor := cursors[high]
	for _, name := range []string{"a", "b"} {
		must(u.Create(ctx, "/former/"+name, 0o644, client.Content{}))
		event = must(must(u.client.Watch(ctx, "/former", cursor)).Next(ctx))
		if event.Path != name {
			t.Errorf("the watcher went on at %q; want %q", event.Path, name)
		}
		cursor = event.Sequence + 1
	}
}

// A cursor of rules 5 has no slot, and several feeds may have given it out.
func TestACursorOfRules5GivesNoOtherDirectorysChanges(t *testing.T) {
	u, ctx := join(t, gatewaytest.Start(t, 1), gatewaytest.Admin, ample), t.Context()
	must(u.Mkdir(ctx, "/a", 0o755))
	must(u.client.Watch(ctx, "/a", 0))
	must(u.Create(ctx, "/a/unread", 0o644, client.Content{}))
	const withoutSlot = 1
	_, err := must(u.client.Watch(ctx, "/a", withoutSlot)).Next(ctx)
	if !errors.Is(err, meta.CursorExpired) {
		t.Errorf("the watcher gave %v", err)
	}
	_, err = u.Do(ctx, &meta.Request{Op: meta.OpChanges, Path: "/a", Cursor: withoutSlot})
	expect(t, err, meta.CursorExpired)
}

func TestACursorOfRules5GoesOnByItsDirectorysNumber(t *testing.T) {
	const a, cursor = 2, 41 // the end of its feed
	alice := meta.Caller{Name: "alice", User: meta.User{UID: 1, GID: 10}}
	cell, ctx := gatewaytest.Start(t, 1), t.Context()
	cell.Restore(frozen.Records(t, "feeds-of-rules-5"))
	u := join(t, cell, alice, ample)
	must(u.Create(ctx, "/a/unread", 0o644, client.Content{}))
	expect(t, u.Rename(ctx, "/a", "/b", meta.Exchange), meta.OK)
	_, err := u.Do(ctx, &meta.Request{Op: meta.OpChanges, Path: "/b", Cursor: cursor})
	expect(t, err, meta.CursorExpired)

	program, byInode := byGRPC(t, []*gatewaytest.Cell{cell}, 0, alice), &api.ChangesRequest{At: a, Cursor: cursor}
	if events := must(program.Changes(ctx, byInode)).Events; len(events) == 0 || events[0].Path != "unread" {
		t.Errorf("over gRPC it went on with %v", events)
	}
	must(must(program.Watch(ctx, byInode)).Recv())

	// The cursors from there on go with a path.
	watcher := u.client.Resume(a, cursor)
	if event := must(watcher.Next(ctx)); event.Path != "unread" {
		t.Errorf("by number it went on at %q", event.Path)
	}
	must(u.Do(ctx, &meta.Request{Op: meta.OpChanges, Path: "/b", Cursor: watcher.Cursor()}))
}
