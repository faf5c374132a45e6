package client_test

import (
	"errors"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestADepositThatWasSavedWithoutADigestSettles(t *testing.T) {
	cell, ctx := gatewaytest.Start(t, 1), t.Context()
	admin, ada := join(t, cell, gatewaytest.Admin, ample), join(t, cell, gatewaytest.User, ample)
	must(ada.Mkdir(ctx, "/vault", 0o755))
	must(admin.MakeVault(ctx, "/vault", meta.Compliance, time.Hour, time.Second))
	must(ada.CreateOpen(ctx, "/vault/deed", 0o644, meta.Write))
	must(ada.SetContent(ctx, "/vault/deed", client.Content{Size: 4096, Locator: "tape:17"}))
	saved := must(admin.client.Stat(ctx, "/vault/deed")).Version
	expect(t, ada.Close(ctx), meta.OK)
	awaitAttr(t, admin, "/vault/deed", func(a *meta.Attr) bool { return a.Version != saved })
	// The purge has closed the handle, so the deed is due before any later file.
	must(admin.Create(ctx, "/vault/later", 0o644, client.Content{}))
	awaitAttr(t, admin, "/vault/later", func(a *meta.Attr) bool { return a.RetainMode != 0 })

	_, err := admin.Do(ctx, &meta.Request{Op: meta.OpUnlink, Path: "/vault/deed"})
	if !errors.Is(err, meta.Retained) {
		t.Errorf("the saved deposit was never locked: removing it gave %v", err)
	}
}

func awaitAttr(t *testing.T, u user, path string, holds func(*meta.Attr) bool) {
	t.Helper()
	deadline := time.Now().Add(ample)
	for !holds(must(u.client.Stat(t.Context(), path))) {
		if time.Now().After(deadline) {
			t.Fatalf("%s did not change in time", path)
		}
		time.Sleep(20 * time.Millisecond)
	}
}
