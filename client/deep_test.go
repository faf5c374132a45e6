package client_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// Forty tries would outlast the patience of a client whose cell is slow, which would then say OVERLOADED.
func TestAPathThatIsTooDeepIsNotTriedAgain(t *testing.T) {
	ctx := t.Context()
	cells := gatewaytest.Start(t, 1).Grow(1)
	config := gatewaytest.Must(client.LoadConfig(cells[0].Config(meta.Caller{Name: "root", Admin: true})))
	c := gatewaytest.Must(client.Dial(ctx, config, client.Options{Patience: time.Minute}))
	t.Cleanup(c.Close)
	s := gatewaytest.Must(c.OpenSession(ctx, time.Hour))
	dir := gatewaytest.Must(s.MakeVolume(ctx, "/v", 0o755, "cell-1"))
	for range meta.MaxSteps - 1 {
		dir = &gatewaytest.Must(s.Do(ctx, &meta.Request{Op: meta.OpMkdir, At: dir.Inode, Path: "d", Mode: 0o755})).Attr
	}
	var asked atomic.Int64
	cells[1].Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, call := range calls {
			if strings.HasSuffix(call.Path, "/below") {
				asked.Add(1)
			}
		}
		return gatewaytest.Answered
	})
	_, err := c.Lstat(ctx, "/v"+strings.Repeat("/d", meta.MaxSteps-1)+"/below")
	if err != meta.Loop || asked.Load() > meta.MaxSymlinks/4 {
		t.Errorf("after %d tries: %v", asked.Load(), err)
	}
}

// Forty tries outlast the patience of a client whose cell is slow, which then says OVERLOADED.
func TestNoRequestThatIsTooDeepIsTriedAgain(t *testing.T) {
	ctx := t.Context()
	cells := gatewaytest.Start(t, 1).Grow(1)
	config := gatewaytest.Must(client.LoadConfig(cells[0].Config(meta.Caller{Name: "root", Admin: true})))
	c := gatewaytest.Must(client.Dial(ctx, config, client.Options{Patience: time.Minute}))
	t.Cleanup(c.Close)
	s := gatewaytest.Must(c.OpenSession(ctx, time.Hour))
	dir := gatewaytest.Must(s.MakeVolume(ctx, "/v", 0o755, "cell-1"))
	gatewaytest.Must(s.Create(ctx, "/v/f", 0o644, client.Content{}))
	for range meta.MaxSteps - 1 {
		dir = &gatewaytest.Must(s.Do(ctx, &meta.Request{Op: meta.OpMkdir, At: dir.Inode, Path: "d", Mode: 0o755})).Attr
	}
	var asked atomic.Int64
	cells[1].Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		for _, call := range calls {
			if strings.HasSuffix(call.Path, "below") || strings.HasSuffix(call.ToPath, "below") {
				asked.Add(1)
			}
		}
		return gatewaytest.Answered
	})
	tooDeep := "/v" + strings.Repeat("/d", meta.MaxSteps-1) + "/below"
	for what, request := range map[string]*meta.Request{
		"a rename":                  {Op: meta.OpRename, Path: "/v/f", ToPath: tooDeep},
		"a link":                    {Op: meta.OpLink, Path: "/v/f", ToPath: tooDeep},
		"a path from a deep folder": {Op: meta.OpMkdir, At: dir.Inode, Path: "below", Mode: 0o755},
	} {
		asked.Store(0)
		_, err := s.Do(ctx, request)
		switch {
		case asked.Load() > meta.MaxSymlinks/4:
			t.Errorf("%s was tried %d times: %v", what, asked.Load(), err)
		case err != meta.Loop:
			t.Errorf("%s gave %v", what, err)
		}
	}
}
