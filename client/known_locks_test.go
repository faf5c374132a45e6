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

func TestAHoldOnAFileInAThousandDirectoriesIsConfirmed(t *testing.T) {
	cell, ctx := gatewaytest.Start(t, 1), t.Context()
	admin := join(t, cell, gatewaytest.Admin, ample)
	must(admin.Create(ctx, "/f", 0o644, client.Content{}))
	for i := range 1000 {
		dir := fmt.Sprint("/", i)
		must(admin.Mkdir(ctx, dir, 0o755))
		must(admin.Link(ctx, "/f", dir+"/f"))
	}
	withUsualPatience := join(t, cell, gatewaytest.Admin, 0)
	cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
		time.Sleep(5 * time.Millisecond) // as a round of a real cell takes
		return gatewaytest.Answered
	})
	_, err := withUsualPatience.Hold(ctx, "/f", "case")
	if err != nil {
		t.Errorf("a healthy cell did not confirm the hold: %v", err)
	}
}
