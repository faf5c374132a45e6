//go:build known

package client_test

import (
	"testing"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestACacheIsNotStaleAfterAPauseOfAllItsMachinesClocks(t *testing.T) {
	ctx, cell := t.Context(), gatewaytest.Start(t, 2)
	writer := must(client.Dial(ctx, must(client.LoadConfig(cell.Config(gatewaytest.Admin))), client.Options{Gateway: 1, Patience: ample}))
	defer writer.Close()
	must(writer.Do(ctx, &meta.Request{Op: meta.OpCreate, Path: "f"}))
	cache := dial(t, cell, ample).Cache()
	gatewaytest.Eventually(t, "it is cached", func() bool {
		must(cache.Stat(ctx, "f"))
		return cache.Counts().Hits > 0
	})

	// The holder hears no recall, and by its clock no time passes.
	cell.Gateways[0].Hung.Store(true)
	defer cell.Gateways[0].Hung.Store(false)
	client.Suspend(-ample)
	defer client.Suspend(ample)
	must(writer.Do(ctx, &meta.Request{Op: meta.OpUnlink, Path: "f"}))
	if errorOf(cache.Stat(ctx, "f")) == nil {
		t.Error("the cache shows a file that was removed")
	}
}
