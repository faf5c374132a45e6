//go:build known

package client_test

import (
	"fmt"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestANewClientFindsAnotherUsersVolumeWithoutTheFirstCell(t *testing.T) {
	cells, _ := threeCells(t)
	must(join(t, cells[0], gatewaytest.User, ample).MakeVolume(t.Context(), "/films", 0o755, "cell-1"))
	cells[0].Gateways[0].Kill()
	_, err := join(t, cells[0], gatewaytest.Admin, 2*time.Second).client.Stat(t.Context(), "/films")
	if err != nil {
		t.Errorf("a volume in a cell that serves cannot be found: %v", err)
	}
}

func TestACursorAndAPathGiveNoOtherDirectorysChanges(t *testing.T) {
	c, watcher := swappedFeeds(t)
	event, err := must(c.Watch(t.Context(), "/a", watcher.Cursor())).Next(t.Context())
	if err == nil && event.Path != "unread" {
		t.Errorf("the watcher went on in another directory's feed, at %q", event.Path)
	}
}

func TestAHoldProtectsThePathOfEveryLink(t *testing.T) {
	u, ctx := join(t, gatewaytest.Start(t, 1), gatewaytest.Admin, ample), t.Context()
	must(u.Mkdir(ctx, "/other", 0o755))
	must(u.Create(ctx, "/deed", 0o644, client.Content{}))
	must(u.Link(ctx, "/deed", "/other/deed"))
	must(u.Hold(ctx, "/deed", "case"))
	if u.Rename(ctx, "/other", "/gone", 0) == nil {
		t.Error("the path of a held file's other link was freed")
	}
}

func TestASwitchOfRulesProtectsThePathsOfOlderLocks(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	cell.Follow(meta.Rules4)
	u, ctx := join(t, cell, gatewaytest.Admin, ample), t.Context()
	must(u.Mkdir(ctx, "/box", 0o755))
	must(u.Create(ctx, "/box/deed", 0o644, client.Content{}))
	must(u.Hold(ctx, "/box/deed", "case"))
	cell.Follow(meta.Rules5)
	if u.Rename(ctx, "/box", "/gone", 0) == nil {
		t.Error("the path of a file that was held before the switch was freed")
	}
}

func TestADefaultRetentionCannotBeRenamedAway(t *testing.T) {
	cell := gatewaytest.Start(t, 1)
	admin, ada, ctx := join(t, cell, gatewaytest.Admin, ample), join(t, cell, gatewaytest.User, ample), t.Context()
	must(ada.MkdirAll(ctx, "/home/deeds", 0o755))
	must(admin.Do(ctx, &meta.Request{Op: meta.OpRetain, Path: "/home/deeds", Flags: meta.Default, RetainMode: meta.Compliance, Period: 3600}))
	if ada.Rename(ctx, "/home/deeds", "/home/gone", 0) == nil && must(ada.Mkdir(ctx, "/home/deeds", 0o755)).DefaultMode == 0 {
		t.Error("a user made the directory anew, without its default")
	}
}

func TestAWideFilesChangeIsAboveEveryLinkOnceThatIsConfirmed(t *testing.T) {
	u, ctx := join(t, gatewaytest.Start(t, 1), gatewaytest.Admin, ample), t.Context()
	must(u.MkdirAll(ctx, "/a/b/c", 0o755))
	must(u.Mkdir(ctx, "/last", 0o755))
	must(u.Create(ctx, "/f", 0o644, client.Content{}))
	for i := range meta.MaxSpread {
		must(u.Link(ctx, "/f", fmt.Sprint("/a/b/c/", i)))
	}
	must(u.Link(ctx, "/f", "/last/f"))
	cursor := must(u.client.Watch(ctx, "/last", 0)).Cursor()
	must(u.Chmod(ctx, "/f", 0o600))
	if len(must(u.Do(ctx, &meta.Request{Op: meta.OpChanges, Path: "/last", Cursor: cursor})).Events) == 0 {
		t.Error("the change was confirmed, and is not yet in the feed above another link")
	}
}
