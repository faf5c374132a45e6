package main

import (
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
