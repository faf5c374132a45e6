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
	t.Parallel()
	expectAWideHoldToBeConfirmed(t, gatewaytest.Start(t, 1))
}

func TestAWideHoldIsConfirmedAmongSeveralCells(t *testing.T) {
	t.Parallel()
	expectAWideHoldToBeConfirmed(t, gatewaytest.Start(t, 1).Grow(1)...)
}

func expectAWideHoldToBeConfirmed(t *testing.T, cells ...*gatewaytest.Cell) {
	cell, ctx := cells[0], t.Context()
	admin := join(t, cell, gatewaytest.Admin, ample)
	must(admin.Mkdir(ctx, "/v", 0o755))
	must(admin.Create(ctx, "/v/f", 0o644, client.Content{}))
	for i := range 1000 {
		dir := fmt.Sprint("/v/", i)
		must(admin.Mkdir(ctx, dir, 0o755))
		must(admin.Link(ctx, "/v/f", dir+"/f"))
	}
	withUsualPatience := join(t, cell, gatewaytest.Admin, 0)
	for _, cell := range cells {
		cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
			time.Sleep(5 * time.Millisecond) // as a round of a real cell takes
			return gatewaytest.Answered
		})
	}
	_, err := withUsualPatience.Hold(ctx, "/v/f", "case")
	if err != nil {
		t.Errorf("a healthy cell did not confirm the hold: %v", err)
	}
}
