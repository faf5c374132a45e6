package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestNoLockIsPlacedThroughAnotherUsersSymlink(t *testing.T) {
	for _, line := range []string{"vault create %s --mode compliance --period 1d", "hold case %s", "hold -r case %s", "retain --until 2200-01-01 %s"} {
		t.Run(line, func(t *testing.T) {
			_, c, s := startWithSession(t)
			ctx := t.Context()
			box := must(s.MkdirAll(ctx, "/ada/real/box", 0o755))
			must(s.Chmod(ctx, "/ada", 0o777))
			must(s.Do(ctx, &meta.Request{Op: meta.OpSymlink, Path: "/ada/hers", Value: "real", As: &gatewaytest.User.User}))
			must(s.Symlink(ctx, "/ada/hers/box", "/by-hers"))
			must(s.Symlink(ctx, "ada/real/box", "/own"))
			for _, path := range []string{"/ada/hers/box", "/by-hers"} {
				if err := runLine(t, io.Discard, fmt.Sprintf(line, path)); !errors.Is(err, meta.NotPermitted) {
					t.Errorf("%s gave %v", path, err)
				}
			}
			if now := must(c.Stat(ctx, "/own")); now.Version != box.Version {
				t.Errorf("the refused commands changed it: %+v", now)
			}
			if err := runLine(t, io.Discard, fmt.Sprintf(line, "/own")); err != nil {
				t.Errorf("the caller's own symlink gave %v", err)
			}
		})
	}
}

func TestLsFailsOnADirectoryBehindASymlinkThatItMayNotFollow(t *testing.T) {
	_, _, s := startWithSession(t)
	must(s.Mkdir(t.Context(), "/real", 0o755))
	must(s.Do(t.Context(), &meta.Request{Op: meta.OpSymlink, Path: "/hers", Value: "real", As: &gatewaytest.User.User}))
	if err := runLine(t, io.Discard, "ls -R /hers/"); !errors.Is(err, meta.AccessDenied) {
		t.Errorf("the directory gave %v", err)
	}
	if err := runLine(t, io.Discard, "ls /hers"); err != nil {
		t.Errorf("the symlink itself gave %v", err)
	}
}

func TestRootRemovesAndReplacesNothingThroughAUsersSymlink(t *testing.T) {
	_, c, s := startWithSession(t)
	ctx := t.Context()
	must(s.MkdirAll(ctx, "/deeds/box/empty", 0o700))
	must(s.Do(ctx, &meta.Request{Op: meta.OpCreate, Path: "/deeds/file"}))
	must(s.Mkdir(ctx, "/ada", 0o777))
	must(s.Do(ctx, &meta.Request{Op: meta.OpSymlink, Path: "/ada/hers", Value: "/deeds", As: &gatewaytest.User.User}))
	must(s.Symlink(ctx, "/deeds", "/own"))
	for _, line := range []string{"rm -rf /ada/hers/box", "rmdir /ada/hers/box/empty", "mv /ada/hers/box /deeds/other", "mv -T /deeds/box/empty /ada/hers/box/moved",
		fmt.Sprintf("point /ada/hers/file --external --size 1 --digest %064d --locator tape:1", 1)} {
		if err := runLine(t, io.Discard, line); err == nil {
			t.Errorf("%s succeeded", line)
		}
	}
	must(c.Stat(ctx, "/deeds/box/empty"))
	for _, line := range []string{"rm /ada/hers", "mv /own/box /own/other", "rm -r /own/other"} {
		if err := runLine(t, io.Discard, line); err != nil {
			t.Errorf("%s gave %v", line, err)
		}
	}
}

func TestRootUnlocksAndChangesNothingThroughAUsersSymlink(t *testing.T) {
	_, c, s := startWithSession(t)
	ctx := t.Context()
	runLines(t, "mkdir /deeds", "quota set /deeds --files 100", "touch /deeds/held /deeds/retained /deeds/plain", "xattr set /deeds/plain user.a 1",
		"hold case /deeds/held", "retain --until 2200-01-01 /deeds/retained", "ln -s /deeds /own")
	must(s.Mkdir(ctx, "/ada", 0o777))
	must(s.Do(ctx, &meta.Request{Op: meta.OpSymlink, Path: "/ada/hers", Value: "/deeds", As: &gatewaytest.User.User}))
	for _, line := range []string{"hold --lift -r case %s", "retain --mode none --override %s/retained", "chown 7 %s/plain", "chmod 666 %s/plain",
		"touch %s/plain", "xattr rm %s/plain user.a", "quota set %s --files 50", "trash limit %s 1M"} {
		if err := runLine(t, io.Discard, fmt.Sprintf(line, "/ada/hers")); !errors.Is(err, meta.NotPermitted) {
			t.Errorf("%s gave %v", line, err)
		}
		if err := runLine(t, io.Discard, fmt.Sprintf(line, "/own")); err != nil {
			t.Errorf("%s gave %v by root's own symlink", line, err)
		}
	}
	if plain := must(c.Stat(ctx, "/deeds/plain")); plain.UID != 7 || plain.Mode != 0o666 {
		t.Errorf("root's own symlink has left %+v", plain)
	}
}

func TestRootChangesAFileThatHasJustTakenItsPath(t *testing.T) {
	cell, c, _ := startWithSession(t)
	runLines(t, "mkdir /d", "touch /d/file /d/next")
	replace := sync.OnceFunc(func() {
		cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpRename, Path: "/d/next", ToPath: "/d/file"}})
	})
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Op == meta.OpSetAttr }) {
			replace()
		}
		return gatewaytest.Answered
	})
	runLines(t, "chmod 600 /d/file")
	if mode := must(c.Stat(t.Context(), "/d/file")).Mode; mode != 0o600 {
		t.Errorf("its mode is %o", mode)
	}
}
