package client_test

import (
	"context"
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
	linkWidely(t, admin)
	withUsualPatience := join(t, cell, gatewaytest.Admin, 0)
	for _, cell := range cells {
		cell.Decide(func(int, []meta.Call) gatewaytest.Fate {
			time.Sleep(5 * time.Millisecond) // as a round of a real cell takes
			return gatewaytest.Answered
		})
	}
	_, err := withUsualPatience.Do(ctx, holdInSteps())
	if err != nil {
		t.Errorf("a healthy cell did not confirm the hold: %v", err)
	}
}

func TestAWideHoldThatOutlastsItsCallersDeadlineIsNotCalledRefused(t *testing.T) {
	t.Parallel()
	cells, admin := threeCells(t)
	ctx := t.Context()
	must(admin.MakeVolume(ctx, "/v", 0o755, "cell-0"))
	linkWidely(t, admin)
	withUsualPatience := join(t, cells[0], gatewaytest.Admin, 0)
	must(withUsualPatience.Hold(ctx, "/v", "first")) // which opens its session in that cell
	cells[0].Decide(func(int, []meta.Call) gatewaytest.Fate {
		time.Sleep(20 * time.Millisecond)
		return gatewaytest.Answered
	})
	limited, cancel := context.WithTimeout(ctx, 6*time.Second)
	defer cancel()
	expect(t, errorOf(withUsualPatience.Do(limited, holdInSteps())), meta.OutcomeUnknown)
	cells[0].Decide(nil)
}

// linkWidely makes /v/f, with a link in each of a thousand directories.
func linkWidely(t *testing.T, u user) {
	must(u.Create(t.Context(), "/v/f", 0o644, client.Content{}))
	for i := range 1000 {
		dir := fmt.Sprint("/v/", i)
		must(u.Mkdir(t.Context(), dir, 0o755))
		must(u.Link(t.Context(), "/v/f", dir+"/f"))
	}
}

func holdInSteps() *meta.Request {
	return &meta.Request{Op: meta.OpHold, Flags: meta.Stepwise | meta.Follow, Path: "/v/f", Name: "case"}
}
