package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestAnEventSaysWhatHappened(t *testing.T) {
	ctx := t.Context()
	c, s := openSessionWith(t, gatewaytest.Start(t, 1).Config(gatewaytest.Admin))
	long := strings.Repeat("/"+strings.Repeat("n", 250), 5)
	must(s.MkdirAll(ctx, long, 0o755))
	must(s.Mkdir(ctx, "/v", 0o755))
	watcher := must(c.Watch(ctx, "/", 0))
	handle := must(s.CreateOpen(ctx, "/f", 0o644, meta.Write))
	must(handle.CloseWithContent(ctx, client.Content{Size: 1}))
	must(s.Chown(ctx, "/f", 1, 1))
	must(s.Hold(ctx, "/f", "case"))
	must(s.Unhold(ctx, "/f", "case"))
	must(s.Retain(ctx, "/f", meta.Governance, time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)))
	must(s.Do(ctx, &meta.Request{Op: meta.OpUnlink, Path: "/f", Flags: meta.Override}))
	must(s.MakeVault(ctx, "/v", meta.Compliance, 48*time.Hour, time.Second))
	must(s.Mkdir(ctx, long+"/last", 0o755))
	for _, want := range []string{
		"root  created     /f",
		"root  changed     /f  (contents set)",
		"root  changed     /f  (owner, group set)",
		"root  changed     /f  (hold case placed)",
		"root  changed     /f  (hold case lifted)",
		"root  changed     /f  (retained until 2200-01-01T00:00:00Z, mode governance)",
		"root  removed     /f  (with override)",
		"root  changed     /v  (vault made, mode compliance, period 2d)",
		"root  created     /.../last",
	} {
		got := eventOf("/", must(watcher.Next(ctx))).String()
		if !strings.HasSuffix(got, want) {
			t.Errorf("got %q, want it to end in %q", got, want)
		}
	}
}

// lineWriter hands each line of a command's output to the test.
type lineWriter chan string

func (w lineWriter) Write(line []byte) (int, error) {
	w <- strings.TrimSpace(string(line))
	return len(line), nil
}

func TestAWatchNamesTheUserAndThePresentPath(t *testing.T) {
	c, s := openSessionWith(t, gatewaytest.Start(t, 1).Config(gatewaytest.Admin))
	ctx, cancel := context.WithCancel(t.Context())
	must(s.MkdirAll(ctx, "/mail/inbox", 0o777))
	watcher := must(c.Watch(ctx, "/mail/inbox", 0))
	lines := make(lineWriter)
	go func() {
		defer close(lines)
		err := watchChanges(&invocation{Client: c, ctx: ctx, out: newPrinter(lines, false)}, io.Discard, "/mail/inbox", watcher)
		if err != nil {
			t.Error(err)
		}
	}()
	expectCreated := func(path string) {
		must(s.Do(ctx, &meta.Request{Op: meta.OpCreate, Path: path, As: &meta.User{UID: 1001}}))
		got := <-lines
		if !strings.HasSuffix(got, "uid=1001,via=root  created     "+path) {
			t.Errorf("%s was shown as %q", path, got)
		}
	}
	expectCreated("/mail/inbox/first")
	must(s.Do(ctx, &meta.Request{Op: meta.OpRename, Path: "/mail/inbox", ToPath: "/mail/done"}))
	must(s.Mkdir(ctx, "/mail/inbox", 0o777))
	expectCreated("/mail/done/second")
	must(s.Do(ctx, &meta.Request{Op: meta.OpRename, Path: "/mail", ToPath: "/post"}))
	expectCreated("/post/done/third")
	cancel()
	<-lines
}

func TestAResumedWatchKeepsAPathWithoutItsFirstSlash(t *testing.T) {
	c, s := openSessionWith(t, gatewaytest.Start(t, 1).Config(gatewaytest.Admin))
	ctx, cancel := context.WithCancel(t.Context())
	must(s.Mkdir(ctx, "/inbox", 0o777))
	first := must(c.Watch(ctx, "inbox", 0))
	must(s.Mkdir(ctx, "/inbox/new", 0o777))
	lines := make(lineWriter)
	var notes strings.Builder
	go func() {
		defer close(lines)
		err := watchChanges(&invocation{Client: c, ctx: ctx, out: newPrinter(lines, false)}, &notes, "inbox", c.Resume(first.Directory(), first.Cursor()))
		if err != nil {
			t.Error(err)
		}
	}()
	got := <-lines
	cancel()
	<-lines
	if !strings.HasSuffix(got, " inbox/new") || notes.Len() > 0 {
		t.Errorf("got %q, with the note %q", got, notes.String())
	}
}

func TestAWatchPrintsPathsThatLeadToWhatChanged(t *testing.T) {
	c, s := openSessionWith(t, gatewaytest.Start(t, 1).Config(gatewaytest.Admin))
	ctx, cancel := context.WithCancel(t.Context())
	must(s.MkdirAll(ctx, "/t/year/scans", 0o777))
	must(s.Symlink(ctx, "year/scans", "/t/current"))
	cursor := must(c.Watch(ctx, "/t/year/scans", 0)).Cursor()
	must(s.Mkdir(ctx, "/t/year/scans/new", 0o777))
	lines := make(lineWriter)
	go func() {
		defer close(lines)
		err := watchPath(&invocation{Client: c, ctx: ctx, out: newPrinter(lines, false)}, io.Discard, "/t/current/../scans", cursor)
		if err != nil {
			t.Error(err)
		}
	}()
	got := <-lines
	if !strings.HasSuffix(got, " /t/year/scans/new") {
		t.Errorf("the change was shown as %q", got)
	}
	cancel()
	<-lines
}

func TestStoppingByInodeEndsThatDirectorysFeed(t *testing.T) {
	_, c, s := startWithSession(t)
	ctx := t.Context()
	must(s.Mkdir(ctx, "/inbox", 0o755))
	done := must(s.Mkdir(ctx, "/done", 0o755))
	must(c.Watch(ctx, "/inbox", 0))
	must(c.Watch(ctx, "/done", 0))
	must(0, runLine(t, io.Discard, fmt.Sprint("watch /inbox --stop --inode ", done.Inode)))
	if !must(c.Stat(ctx, "/inbox")).Watched || must(c.Stat(ctx, "/done")).Watched {
		t.Error("the wrong feed has ended")
	}
}

func TestNoReaderOfJSONRoundsACursor(t *testing.T) {
	for sequence, want := range map[uint64]any{7: 8.0, 1 << 53: "9007199254740993"} {
		var read map[string]any
		must(0, json.Unmarshal(must(json.Marshal(eventOf("/", meta.Event{Sequence: sequence}))), &read))
		if read["cursor"] != want {
			t.Errorf("it read %v, want %v", read["cursor"], want)
		}
	}
}
