//go:build known

package client_test

import (
	"errors"
	"fmt"
	"testing"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// Both feeds have reached the reader's cursor by the switch. The directories are exchanged only after it.
func TestACursorFromBeforeTheSwitchGivesNoOtherDirectorysChanges(t *testing.T) {
	cell := gatewaytest.StartUnder(t, 1, meta.Rules5)
	u, ctx := join(t, cell, gatewaytest.Admin, ample), t.Context()
	must(u.Mkdir(ctx, "/a", 0o755))
	must(u.Mkdir(ctx, "/b", 0o755))
	other := must(u.client.Watch(ctx, "/b", 0)).Cursor()
	cursor := must(u.client.Watch(ctx, "/a", 0)).Cursor()
	for i := range cursor - other + 1 {
		must(u.Create(ctx, fmt.Sprint("/b/", i), 0o644, client.Content{}))
	}
	cell.Follow(meta.Rules6)
	must(u.Create(ctx, "/a/unread", 0o644, client.Content{}))
	expect(t, u.Rename(ctx, "/a", "/b", meta.Exchange), meta.OK)
	event, err := must(u.client.Watch(ctx, "/a", cursor)).Next(ctx)
	if !errors.Is(err, meta.CursorExpired) && must(event, err).Path != "unread" {
		t.Errorf("the watcher went on in another directory's feed, at %q", event.Path)
	}
}
