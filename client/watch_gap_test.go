package client_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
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
	for i := range watcher.Cursor() - other.Cursor() + 2 {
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
