package main

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func expectAnchored(t *testing.T, s *client.Session, dirs ...string) {
	t.Helper()
	for _, dir := range dirs {
		err := s.Rename(t.Context(), dir, dir+"-gone", 0)
		if !errors.Is(err, meta.Retained) {
			t.Errorf("renaming %s gave %v", dir, err)
		}
	}
}

func TestRepeatingOlderLocksProtectsTheirPaths(t *testing.T) {
	cell, c, s := startWithSession(t)
	ctx, until := t.Context(), time.Now().Add(time.Hour)
	cell.Follow(meta.Rules4)
	for _, dir := range []string{"/held", "/retained", "/free", "/vault"} {
		must(s.Mkdir(ctx, dir, 0o755))
		if dir == "/vault" {
			must(s.MakeVault(ctx, dir, meta.Compliance, time.Hour, time.Hour))
		}
		must(s.Create(ctx, dir+"/f", 0o644, client.Content{}))
	}
	must(s.Mkdir(ctx, "/linked", 0o755))
	must(s.Link(ctx, "/retained/f", "/linked/f"))
	must(s.Link(ctx, "/retained/f", "/linked/g"))
	must(s.Hold(ctx, "/held/f", "case"))
	must(s.Retain(ctx, "/retained/f", meta.Compliance, until))
	vault := must(s.Hold(ctx, "/vault", "case"))
	cell.Follow(meta.Rules5)

	must(0, runLine(t, io.Discard, "retain --repeat /"))
	expectAnchored(t, s, "/held", "/retained", "/linked")
	must(0, s.Rename(ctx, "/free", "/moved", 0))
	held, retained := must(c.Stat(ctx, "/held/f")), must(c.Stat(ctx, "/retained/f"))
	if !slices.Equal(held.Holds, []string{"case"}) || retained.RetainUntil != until.UnixNano() || must(c.Stat(ctx, "/vault")).Version != vault.Version {
		t.Errorf("a lock has changed: %+v, %+v", held, retained)
	}
	must(s.Unhold(ctx, "/held/f", "case"))
	must(0, s.Rename(ctx, "/held", "/lifted", 0))
}

func TestARetentionProtectsThePathOfEveryLink(t *testing.T) {
	for _, target := range []string{"/a/f", "-r /a"} {
		_, _, s := startWithSession(t)
		must(s.Mkdir(t.Context(), "/a", 0o755))
		must(s.MkdirAll(t.Context(), "/b/c", 0o755))
		must(s.Create(t.Context(), "/a/f", 0o644, client.Content{}))
		must(s.Link(t.Context(), "/a/f", "/b/c/f"))
		must(0, runLine(t, io.Discard, "retain --until 2200-01-01T00:00:00Z "+target))
		expectAnchored(t, s, "/a", "/b/c", "/b")
	}
}

func TestADefaultReachesOlderSubdirectoriesAndWeakensNone(t *testing.T) {
	_, c, s := startWithSession(t)
	ctx := t.Context()
	must(s.MkdirAll(ctx, "/deeds/strong/old", 0o755))
	must(s.MkdirAll(ctx, "/deeds/plain/old", 0o755))
	must(s.Mkdir(ctx, "/deeds/vault", 0o755))
	must(s.MakeVault(ctx, "/deeds/vault", meta.Compliance, time.Hour, time.Hour))
	must(s.Mkdir(ctx, "/deeds/vault/member", 0o755))
	must(s.Do(ctx, &meta.Request{Op: meta.OpRetain, Path: "/deeds/strong", Flags: meta.Default, RetainMode: meta.Compliance, Period: 1}))
	must(0, runLine(t, io.Discard, "retain --default 1d /deeds"))
	for path, mode := range map[string]meta.RetainMode{"/deeds/plain/old": meta.Governance, "/deeds/strong": meta.Compliance, "/deeds/strong/old": meta.Governance} {
		if dir := must(c.Stat(ctx, path)); dir.DefaultMode != mode || dir.DefaultPeriod != 24*3600 {
			t.Errorf("%s has the default mode %d, for %d s", path, dir.DefaultMode, dir.DefaultPeriod)
		}
	}
}

func TestAHiddenDigestIsShownAsSuch(t *testing.T) {
	cell, _, s := startWithSession(t)
	must(s.Create(t.Context(), "/pin", 0o600, client.Content{Size: 1, Digest: meta.Digest{1}}))
	t.Setenv(configVariable, cell.Config(gatewaytest.User))
	var printed strings.Builder
	must(0, runLine(t, &printed, "stat /pin"))
	if !strings.Contains(printed.String(), "sha256    hidden") {
		t.Errorf("stat prints:\n%s", &printed)
	}
}
