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
	_, c, s := startFrom(t, "older-locks")
	ctx, until := t.Context(), time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)
	vault := must(c.Stat(ctx, "/vault"))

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
	_, c, s := startFrom(t, "defaults")
	ctx := t.Context()
	err := runLine(t, io.Discard, "retain --default 1d /deeds")
	if !errors.Is(err, meta.Invalid) || !strings.Contains(err.Error(), "vault create") {
		t.Errorf("setting a default gave %v", err)
	}
	_, err = s.Create(ctx, "/deeds/f", 0o644, client.Content{})
	if !errors.Is(err, meta.Retained) {
		t.Errorf("a deposit beneath a default gave %v", err)
	}
	sealed := must(c.Stat(ctx, "/deeds/a/sealed"))

	must(0, runLine(t, io.Discard, "retain -r --default 0 --mode none /"))
	for _, cleared := range []string{"/deeds/a/b", "/deeds/a/empty"} {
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
	must(s.Create(t.Context(), "/f", 0o644, client.Content{}))
	linkTooWidely(t, s, "/f")
	cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(c meta.Call) bool { return c.Op == meta.OpPin }) {
			return gatewaytest.NoMajority
		}
		return gatewaytest.Answered
	})
	err := runLine(t, io.Discard, "hold --stepwise case /f")
	if !errors.Is(err, meta.OutcomeUnknown) || !strings.Contains(err.Error(), "again even if the lock shows") {
		t.Errorf("the hold gave %v", err)
	}
}
