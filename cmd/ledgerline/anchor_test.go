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
	cell.Follow(meta.Rules5)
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
	must(s.Mkdir(ctx, "/other", 0o755))
	must(s.Link(ctx, "/held/f", "/other/f"))
	must(s.Hold(ctx, "/held/f", "case"))
	must(s.Retain(ctx, "/retained/f", meta.Compliance, until))
	vault := must(s.Hold(ctx, "/vault", "case"))
	cell.Follow(meta.Rules6)

	must(0, runLine(t, io.Discard, "retain --repeat /"))
	expectAnchored(t, s, "/held", "/other", "/retained", "/linked")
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

func TestDefaultsAreClearedButNeverSet(t *testing.T) {
	cell, c, s := startWithSession(t)
	ctx := t.Context()
	cell.Follow(meta.Rules5)
	must(s.Mkdir(ctx, "/deeds", 0o755))
	err := runLine(t, io.Discard, "retain --default 1d /deeds")
	if !errors.Is(err, meta.Invalid) || !strings.Contains(err.Error(), "vault create") {
		t.Errorf("setting a default gave %v", err)
	}
	must(s.Do(ctx, &meta.Request{Op: meta.OpRetain, Path: "/deeds", Flags: meta.Default, RetainMode: meta.Compliance, Period: 3600}))
	must(s.MkdirAll(ctx, "/deeds/a/b", 0o755))
	must(s.Create(ctx, "/deeds/a/empty", 0o644, client.Content{}))
	sealed := must(s.Create(ctx, "/deeds/a/sealed", 0o644, client.Content{Size: 1, Digest: meta.Digest{1}}))

	// Only rules 6 can clear a file's.
	for i, cleared := range []string{"/deeds/a/b", "/deeds/a/empty"} {
		cell.Follow(meta.Rules5 + meta.Rules(i))
		must(0, runLine(t, io.Discard, "retain -r --default 0 --mode none /"))
		if must(c.Stat(ctx, cleared)).DefaultMode != 0 {
			t.Errorf("%s keeps its default", cleared)
		}
	}
	if must(c.Stat(ctx, "/deeds/a/sealed")).Version != sealed.Version {
		t.Error("a file that its default had locked has changed")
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

func TestAHoldThatBreaksOffAsksToBeRepeated(t *testing.T) {
	cell, _, s := startWithSession(t)
	cell.Follow(meta.Rules7) // later ones protect a few links in the hold's own write
	must(s.Create(t.Context(), "/f", 0o644, client.Content{}))
	must(s.Link(t.Context(), "/f", "/g"))
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == meta.OpPin }) {
			return gatewaytest.NoMajority
		}
		return gatewaytest.Answered
	})
	err := runLine(t, io.Discard, "hold case /f")
	if !errors.Is(err, meta.OutcomeUnknown) || !strings.Contains(err.Error(), "again even if the lock shows") {
		t.Errorf("the hold gave %v", err)
	}
}
