package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestARecursiveLockCoversAFileThatMovesToWhereItHasBeen(t *testing.T) {
	for line, covers := range map[string]func(*meta.Attr) bool{
		"hold -r c9 /case":                             func(a *meta.Attr) bool { return slices.Contains(a.Holds, "c9") },
		"hold --lift -r old /case":                     func(a *meta.Attr) bool { return len(a.Holds) == 0 },
		"retain -r --until 2200-01-01T00:00:00Z /case": func(a *meta.Attr) bool { return a.RetainMode == meta.Governance },
	} {
		t.Run(line, func(t *testing.T) {
			// Only a hold of rules 5, by another link, leaves the box free to move.
			cell, c, _ := startFrom(t, "held-by-another-link")
			listInOrder(t)
			ctx := t.Context()
			last := must(c.Stat(ctx, "/case/z"))
			cell.BeforeEach(func(call *meta.Call) {
				if call.Op == meta.OpList && call.At == last.Inode {
					cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpRename, Path: "/case/z/box", ToPath: "/case/a/box"}})
				}
			})
			if err := runLine(t, io.Discard, line); err != nil {
				t.Fatal(err)
			}
			if attr := must(c.Stat(ctx, "/case/a/box/evidence")); !covers(attr) {
				t.Errorf("the file was missed: %+v", attr)
			}
		})
	}
}

func TestARecursiveLockFailsIfAFileKeepsEscapingIt(t *testing.T) {
	cell, _, s := startWithSession(t)
	must(s.Mkdir(t.Context(), "/case", 0o755))
	file := must(s.Create(t.Context(), "/case/0", 0o644, client.Content{}))
	moves := 0
	cell.BeforeEach(func(call *meta.Call) {
		if call.IfInode == file.Inode {
			rename := meta.Request{Op: meta.OpRename, Path: fmt.Sprint("/case/", moves), ToPath: fmt.Sprint("/case/", moves+1)}
			cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: rename})
			moves++
		}
	})
	if err := runLine(t, io.Discard, "hold -r c9 /case"); !errors.Is(err, errUnsettled) {
		t.Errorf("got %v", err)
	}
}

// The first cell's root has a forward for the name already, so its version does not show the move.
func TestARecursiveLockOfTheRootCoversAFileThatMovesToTheTopOfAnotherCell(t *testing.T) {
	ctx, first := t.Context(), gatewaytest.Start(t, 1)
	second := first.Grow(1)[1]
	config := first.Config(gatewaytest.Admin)
	t.Setenv(configVariable, config)
	c := must(client.Dial(ctx, must(client.LoadConfig(config)), client.Options{Patience: time.Minute}))
	defer c.Close()
	s := must(c.OpenSession(ctx, time.Hour))
	must(s.MakeVolume(ctx, "/a", 0o755, "cell-1"))
	must(0, s.Rmdir(ctx, "/a"))
	must(s.MakeVolume(ctx, "/z", 0o755, "cell-1"))
	must(s.Create(ctx, "/z/evidence", 0o644, client.Content{}))
	second.BeforeEach(func(call *meta.Call) {
		if call.Op == meta.OpHold {
			second.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpRename, Path: "/z/evidence", ToPath: "/a"}})
		}
	})
	if err := runLine(t, io.Discard, "hold -r c9 /"); err != nil {
		t.Fatal(err)
	}
	if attr := must(c.Stat(ctx, "/a")); !slices.Contains(attr.Holds, "c9") {
		t.Errorf("the file was missed: %+v", attr)
	}
}

func TestARecursiveRetentionSucceedsInAVault(t *testing.T) {
	_, c, s := startWithSession(t)
	ctx := t.Context()
	must(s.Mkdir(ctx, "/v", 0o755))
	must(s.MakeVault(ctx, "/v", meta.Compliance, time.Hour, time.Hour))
	must(s.Mkdir(ctx, "/v/box", 0o755))
	must(s.Create(ctx, "/v/box/deed", 0o644, client.Content{Size: 1}))
	err := runLine(t, io.Discard, "retain -r --mode compliance --until 2200-01-01T00:00:00Z /v")
	if until := utc(must(c.Stat(ctx, "/v/box/deed")).RetainUntil); err != nil || until.Year() != 2200 {
		t.Errorf("it is retained until %v: %v", until, err)
	}
}

// The file is always on the page that is not being listed, and the first cell has forwards for both of its names.
func TestARecursiveLockOfTheRootNoticesAFileThatDodgesItsPages(t *testing.T) {
	ctx, first := t.Context(), gatewaytest.Start(t, 1)
	second := first.Grow(1)[1]
	config := first.Config(gatewaytest.Admin)
	t.Setenv(configVariable, config)
	_, s := openSessionWith(t, config)
	for _, name := range []string{"/a", "/z"} {
		must(s.MakeVolume(ctx, name, 0o755, "cell-1"))
		must(0, s.Rmdir(ctx, name))
	}
	second.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpCreate, Path: "/a"}})
	for i := range meta.MaxList + 1 {
		first.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpCreate, Path: fmt.Sprint("/m", i)}})
	}
	second.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, call := range calls {
			dodge := meta.Request{Op: meta.OpRename, Path: "/a", ToPath: "/z"}
			if call.Name != "" {
				dodge.Path, dodge.ToPath = dodge.ToPath, dodge.Path
			}
			if call.Op == meta.OpList {
				second.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: dodge})
			}
		}
		return gatewaytest.Answered
	})
	if err := runLine(t, io.Discard, "hold -r c9 /"); !errors.Is(err, errUnsettled) {
		t.Errorf("got %v", err)
	}
}

func TestALockOnADirectoryThatLeavesFilesFreeIsRefused(t *testing.T) {
	for _, lock := range []string{"hold c9", "retain --until 2200-01-01"} {
		_, c, s := startWithSession(t)
		ctx := t.Context()
		must(s.MkdirAll(ctx, "/empty/sub", 0o755))
		must(s.MkdirAll(ctx, "/case/sub", 0o755))
		must(s.Create(ctx, "/case/sub/deed", 0o644, client.Content{}))
		must(s.Symlink(ctx, "case", "/link"))
		before := must(c.Stat(ctx, "/case"))
		for _, path := range []string{"/case", "/link", "/"} {
			err := runLine(t, io.Discard, lock+" "+path)
			if !errors.Is(err, meta.IsDirectory) || !strings.Contains(err.Error(), "/sub/deed; add -r") {
				t.Errorf("%s %s gave %v", lock, path, err)
			}
		}
		if must(c.Stat(ctx, "/case")).Version != before.Version {
			t.Errorf("%s was refused, and changed the directory", lock)
		}
		must(0, runLine(t, io.Discard, lock+" /empty"))
		must(0, runLine(t, io.Discard, lock+" --directory-only /case"))
		expectAnchored(t, s, "/empty", "/case")
		must(s.Chmod(ctx, "/case/sub/deed", 0o600))
		must(0, runLine(t, io.Discard, lock+" /case/sub/deed /case/sub"))
	}
}

func TestALockOnADirectoryAloneNoticesAFreeFileThatMoves(t *testing.T) {
	cell, _, s := startWithSession(t)
	must(s.Mkdir(t.Context(), "/case", 0o755))
	sub := must(s.Mkdir(t.Context(), "/case/sub", 0o755))
	must(s.Create(t.Context(), "/case/sub/deed", 0o644, client.Content{}))
	cell.BeforeEach(func(call *meta.Call) {
		if call.Op == meta.OpList && call.At == sub.Inode {
			cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpRename, Path: "/case/sub/deed", ToPath: "/case/deed"}})
		}
	})
	err := runLine(t, io.Discard, "hold c9 /case")
	if !errors.Is(err, meta.IsDirectory) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyAHoldOnADirectoryCoversVaults(t *testing.T) {
	_, _, s := startWithSession(t)
	ctx := t.Context()
	must(s.MkdirAll(ctx, "/above/v", 0o755))
	must(s.MakeVault(ctx, "/above/v", meta.Compliance, time.Hour, time.Hour))
	must(s.Mkdir(ctx, "/above/v/box", 0o755))
	must(s.Create(ctx, "/above/v/box/deed", 0o644, client.Content{Size: 1}))
	for path, cause := range map[string]string{"/above": "leave its files free", "/above/v": "no retention of their own", "/above/v/box": "no retention of their own"} {
		must(0, runLine(t, io.Discard, "hold c9 "+path))
		err := runLine(t, io.Discard, "retain --until 2200-01-01 "+path)
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("retaining %s gave %v", path, err)
		}
	}
}
