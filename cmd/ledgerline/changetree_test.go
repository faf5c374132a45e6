package main

import (
	"errors"
	"io"
	"regexp"
	"strings"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestChmodAndChownGoThroughATreePastLocksAndFollowNoSymlink(t *testing.T) {
	t.Setenv(configVariable, gatewaytest.Start(t, 1).Config(gatewaytest.Admin))
	for _, line := range []string{
		"mkdir -p /t/d", "touch /outside /t/d/held /t/d/z", "ln -s /outside /t/link", "chmod 600 /outside /t/d/held", "hold case /t/d/held",
	} {
		if err := runLine(t, io.Discard, line); err != nil {
			t.Fatalf("%s: %v", line, err)
		}
	}
	for line, want := range map[string]error{
		"chmod -r 750 /t": meta.Retained, "chown -r 7:8 /t": meta.Retained, "chown no-such-user /t": meta.Invalid, "chown :no-such-group /t": meta.Invalid,
	} {
		if err := runLine(t, io.Discard, line); !errors.Is(err, want) {
			t.Errorf("%s: %v", line, err)
		}
	}
	if err := runLine(t, io.Discard, "chown root /t/d"); err != nil {
		t.Error(err)
	}
	for path, want := range map[string]string{"/t": "0750 7 8", "/t/d": "0750 0 8", "/t/d/z": "0750 7 8", "/t/d/held": "0600 0 0", "/outside": "0600 0 0"} {
		var shown strings.Builder
		err := runLine(t, &shown, "stat --json "+path)
		got := regexp.MustCompile(`(?s).*"mode":"(\d+)".*"uid":(\d+),"gid":(\d+).*`).ReplaceAllString(shown.String(), "$1 $2 $3")
		if err != nil || got != want {
			t.Errorf("%s has %s, want %s: %v", path, got, want, err)
		}
	}
}

func TestChownOfATreeIsNotLedAwayByASymlinkInItsPath(t *testing.T) {
	cell, c, s := startWithSession(t)
	must(s.MkdirAll(t.Context(), "/bob/private", 0o700))
	must(0, runLine(t, io.Discard, "ln -s /bob /own"))
	must(0, runLine(t, io.Discard, "ln -s /bob /planted"))
	cell.Plant(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpSetAttr, Path: "/planted", Set: meta.SetUID, UID: 7}})
	for path, want := range map[string]error{"/own": meta.Invalid, "/planted": meta.NotPermitted, "/planted/private": meta.NotPermitted} {
		err := runLine(t, io.Discard, "chown -r 7 "+path)
		if owner := must(c.Stat(t.Context(), "/bob/private")).UID; !errors.Is(err, want) || owner != 0 {
			t.Errorf("%s: the owner is %d: %v", path, owner, err)
		}
	}
}

func TestChmodOfATreeGoesBackForWhatMovesBehindIt(t *testing.T) {
	cell, c, s := startWithSession(t)
	listInOrder(t)
	must(s.MkdirAll(t.Context(), "/t/a", 0o755))
	must(s.MkdirAll(t.Context(), "/t/z/box/inner", 0o755))
	last := must(c.Stat(t.Context(), "/t/z"))
	cell.BeforeEach(func(call *meta.Call) {
		if call.Op == meta.OpList && call.At == last.Inode {
			cell.Interpose(meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpRename, Path: "/t/z/box", ToPath: "/t/a/box"}})
		}
	})
	must(0, runLine(t, io.Discard, "chmod -r 700 /t"))
	if mode := must(c.Stat(t.Context(), "/t/a/box/inner")).Mode; mode != 0o700 {
		t.Errorf("it has kept the mode %o", mode)
	}
}
